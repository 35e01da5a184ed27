//! The deterministic WebAssembly sandbox.
