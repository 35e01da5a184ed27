//! Exhaustive model checks. Each model has broken variants that the checker must refute.

mod early_dispatch;
mod fencing;

use std::{fmt::Debug, hash::Hash};

use stateright::{Checker, Expectation, Model};

trait CheckableModel:
    Model<State: Clone + Debug + Hash + PartialEq + Send + Sync, Action: Clone + Debug + PartialEq>
    + Debug
    + Send
    + Sync
    + 'static
{
}

impl CheckableModel for early_dispatch::EarlyDispatchModel {}
impl CheckableModel for fencing::FencingModel {}

fn count_threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Explores every state. Each `always` property must hold and each `sometimes` one be reached.
fn assert_correct(model: impl CheckableModel) {
    let checker = model
        .checker()
        .threads(count_threads())
        .finish_when(stateright::HasDiscoveries::AnyFailures)
        .spawn_dfs()
        .join();
    println!("{} states: {:?}", checker.unique_state_count(), checker.model());
    checker.assert_properties();
}

/// Requires a counterexample to some `always` property.
fn assert_refuted(model: impl CheckableModel) {
    let invariants = model
        .properties()
        .into_iter()
        .filter(|property| property.expectation == Expectation::Always);
    let names: Vec<_> = invariants.map(|property| property.name).collect();
    let checker = model
        .checker()
        .threads(count_threads())
        .finish_when(stateright::HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join();
    let counterexample =
        names.into_iter().find_map(|name| Some((name, checker.discovery(name)?.into_actions())));
    println!("{:?}: {counterexample:?}", checker.model());
    assert!(counterexample.is_some(), "no invariant fails in {:?}", checker.model());
}
