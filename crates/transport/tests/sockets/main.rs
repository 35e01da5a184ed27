//! Event loops connected over loopback.

mod certificates;
mod connections;
mod fixture;
mod streams;
