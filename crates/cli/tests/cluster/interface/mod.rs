//! The HTTP API and the command line, used as a user would use them.

mod access;
mod audit;
mod commands;
mod fixture;
mod operations;
mod records;
