//! Random paths through the model, for bounds whose states are too many to enumerate.

use std::ops::Range;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use stateright::{Expectation, Model};

use crate::{
    format::{format_status, take_trace_lines},
    model::{Action, GroupModel, State},
};

const STEP_COUNT: usize = 150;

fn find_violation(model: &GroupModel, state: &State) -> Option<&'static str> {
    let mut invariants = model.properties();
    invariants.retain(|property| property.expectation == Expectation::Always);
    Some(invariants.iter().find(|invariant| !(invariant.condition)(model, state))?.name)
}

fn list_actions(model: &GroupModel, state: &State) -> Vec<Action> {
    let mut actions = Vec::new();
    model.actions(state, &mut actions);
    actions
}

/// Returns the enabled actions of `path` up to a violation, if they reach one.
fn replay_path(model: &GroupModel, mut state: State, path: &[Action]) -> Option<Vec<Action>> {
    let mut taken = Vec::new();
    for action in path {
        if list_actions(model, &state).contains(action)
            && let Some(next_state) = model.next_state(&state, *action)
        {
            state = next_state;
            taken.push(*action);
            if find_violation(model, &state).is_some() {
                return Some(taken);
            }
        }
    }
    None
}

/// Returns the trace of `path` without the actions that its violation does not need.
fn describe_counterexample(model: &GroupModel, mut state: State, mut path: Vec<Action>) -> String {
    while let Some(shorter) = (0..path.len()).rev().find_map(|index| {
        replay_path(model, state.clone(), &[&path[..index], &path[index + 1..]].concat())
    }) {
        path = shorter;
    }
    let mut lines = take_trace_lines(&mut state.group);
    for action in path {
        state = model.next_state(&state, action).expect("the path was replayed");
        lines.push(format!("{action:?}"));
        lines.extend(take_trace_lines(&mut state.group).iter().map(|line| format!("    {line}")));
    }
    lines.extend(state.group.hosts.iter().map(|host| format_status(&host.raft)));
    lines.join("\n")
}

/// Requires the model's invariants on one path for each of `seeds`.
pub fn sample_paths(model: GroupModel, seeds: Range<u64>) {
    let initial_states = model.init_states();
    for seed in seeds {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let progress_weight = *[4, 12, 36].choose(&mut random).unwrap();
        // Each path favors other faults, and each of its periods has another lagging node.
        let [restart_weight, stop_weight, image_weight] =
            [(); 3].map(|()| *[1, 2, 8].choose(&mut random).unwrap());
        let get_weight = |action: &Action, lagging_node: usize| match action {
            Action::Exchange { recipient, .. } if *recipient == lagging_node => 1,
            Action::Exchange { delays_reply: false, .. } => 3 * progress_weight,
            Action::Exchange { .. } | Action::ChangeMembership { .. } | Action::Propose(_) => {
                progress_weight
            }
            Action::Restart { .. } => restart_weight,
            Action::StopCleanly { .. } => stop_weight,
            Action::CaptureImage(_) => image_weight,
            _ => 5,
        };
        let initial_state = initial_states.choose(&mut random).unwrap();
        let (mut state, mut path) = (initial_state.clone(), Vec::new());
        let mut lagging_node = 0;
        for _ in 0..STEP_COUNT {
            if random.random_ratio(1, 8) {
                lagging_node = random.random_range(0..=model.voter_count);
            }
            let actions = list_actions(&model, &state);
            let Ok(&action) =
                actions.choose_weighted(&mut random, |action| get_weight(action, lagging_node))
            else {
                break;
            };
            let Some(next_state) = model.next_state(&state, action) else { continue };
            state = next_state;
            path.push(action);
            if let Some(name) = find_violation(&model, &state) {
                let trace = describe_counterexample(&model, initial_state.clone(), path);
                panic!("seed {seed} violates {name:?}:\n{trace}");
            }
        }
    }
}
