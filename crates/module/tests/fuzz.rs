//! Mutates modules before and after their instrumentation.

use tailfold_fuzz::fuzz_parser;
use tailfold_module::{instrument_module, verify_deployment};
use tailfold_protocol::deployment::GuestLimits;
use wasmparser::{Validator, WasmFeatures};

const CORPUS: [&[u8]; 4] = [
    tailfold_example_modules::COUNTER,
    include_bytes!("../../runtime/tests/fixtures/constructor-command.wasm"),
    include_bytes!("../../runtime/tests/fixtures/constructor-reactor.wasm"),
    include_bytes!("../../runtime/tests/fixtures/constructor-stripped.wasm"),
];

#[test]
fn fuzz_instrumenter() {
    fuzz_parser(&CORPUS, |module| {
        let Ok(instrumented) = instrument_module(module) else { return false };
        Validator::new_with_features(WasmFeatures::default() | WasmFeatures::CUSTOM_PAGE_SIZES)
            .validate_all(&instrumented)
            .expect("an instrumented module is valid");
        true
    });
}

#[test]
fn fuzz_deployment_verifier() {
    let corpus = CORPUS.map(|module| instrument_module(module).unwrap());
    fuzz_parser(&corpus, |module| verify_deployment(module, &GuestLimits::default()).is_ok());
}
