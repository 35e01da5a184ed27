//! Validates and instruments guest modules. Nothing in this crate compiles or runs one.
//!
//! A deployer calls [`instrument_module`]. The metadata leader accepts the result only after
//! [`verify_deployment`], so no client can install code that evades the limits. The runtime
//! compiles the result of [`optimize_module`].

mod compile_memory;
mod constructors;
mod error;
pub mod format;
mod function;
mod generated;
mod instrument;
mod limits;
mod optimize;
pub mod undo;
mod validate;
mod verify;

pub use crate::{
    error::ValidationError,
    instrument::instrument_module,
    limits::{MAX_STACK_SIZE, WASM_PAGE_BYTES, check_limits},
    optimize::optimize_module,
    verify::{check_sandbox_version, list_guest_imports, verify_deployment},
};
