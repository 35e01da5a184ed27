//! The compiled example guests. `scripts/build-guests.sh` rebuilds them.

/// The double-entry ledger in `examples/ledger`.
pub const LEDGER: &[u8] = include_bytes!("../ledger.wasm");
/// The fraud scorer in `examples/fraud-scorer`.
pub const FRAUD_SCORER: &[u8] = include_bytes!("../fraud-scorer.wasm");
/// The same example's scorer with the tables `blocklist`, `rates` and `model`.
pub const FOREST_SCORER: &[u8] = include_bytes!("../forest-scorer.wasm");
/// The C guest in `examples/counter`. It emits its input and byte counts as JSON for each input,
/// and rejects an empty input.
pub const COUNTER: &[u8] = include_bytes!("../counter.wasm");
/// The accounts with timers and messages in `examples/marketplace`.
pub const MARKETPLACE: &[u8] = include_bytes!("../marketplace.wasm");
