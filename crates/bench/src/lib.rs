//! The load generator, fault injection and the output checker.
