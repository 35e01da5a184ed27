//! The bounds within which the model is checked.

use std::{fmt::Debug, hash::Hash};

use stateright::{Checker, HasDiscoveries, Model};

use crate::{
    model::{Budget, Defect, GroupModel},
    sampling::sample_paths,
};

const BUDGET: Budget = Budget {
    elections: 2,
    proposals: 0,
    membership_changes: 0,
    restarts: 2,
    images: 1,
    clean_stops: 0,
    delays: 0,
    disk_stalls: 0,
};
const THREE_REPLICAS: GroupModel = GroupModel {
    voter_count: 3,
    spare_count: 0,
    has_learners: false,
    changes_several_voters: false,
    unreliable_count: 1,
    restarting_count: 1,
    lagging_count: 0,
    has_paired_nodes: false,
    budget: BUDGET,
    checks_liveness: false,
    defect: None,
};
const FIVE_REPLICAS: GroupModel = GroupModel {
    voter_count: 5,
    lagging_count: 2,
    has_paired_nodes: true,
    budget: Budget { elections: 1, restarts: 1, images: 0, ..BUDGET },
    ..THREE_REPLICAS
};
const MEMBERSHIP_CHANGES: GroupModel = GroupModel {
    spare_count: 1,
    has_learners: true,
    budget: Budget { membership_changes: 1, ..FIVE_REPLICAS.budget },
    ..THREE_REPLICAS
};

/// Explores every state, or up to the first counterexample.
pub fn explore_states<M>(model: M) -> impl Checker<M>
where
    M: Model<State: Clone + PartialEq + Hash + Send + Sync, Action: Clone + PartialEq>
        + Copy
        + Debug
        + Send
        + Sync
        + 'static,
{
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
    let checker = model.checker().threads(thread_count).finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.spawn_dfs().join();
    println!("{} states: {model:?}", checker.unique_state_count());
    checker
}

fn assert_correct(budget: Budget) {
    explore_states(GroupModel { budget, ..THREE_REPLICAS }).assert_properties();
}

#[test]
fn holds_for_a_recovery_and_a_return_to_an_earlier_host() {
    assert_correct(Budget { images: 0, ..BUDGET });
}

#[test]
fn holds_while_the_leaders_disk_stalls() {
    assert_correct(Budget {
        elections: 1,
        proposals: 1,
        restarts: 1,
        images: 0,
        disk_stalls: 1,
        ..BUDGET
    });
}

#[test]
fn holds_for_a_clean_stop() {
    assert_correct(Budget { elections: 1, proposals: 1, images: 0, clean_stops: 1, ..BUDGET });
}

#[test]
fn resumes_from_every_state() {
    let budget = Budget { elections: 1, ..BUDGET };
    explore_states(GroupModel { budget, checks_liveness: true, ..THREE_REPLICAS })
        .assert_properties();
}

#[test]
fn holds_for_five_replicas() {
    explore_states(FIVE_REPLICAS).assert_properties();
}

#[test]
fn holds_across_membership_changes() {
    explore_states(MEMBERSHIP_CHANGES).assert_properties();
}

#[test]
#[ignore = "explores 17 million states; CI runs it"]
fn holds_across_the_replacement_of_a_voter() {
    let budget = Budget { membership_changes: 2, ..MEMBERSHIP_CHANGES.budget };
    explore_states(GroupModel { budget, ..MEMBERSHIP_CHANGES }).assert_properties();
}

#[test]
#[ignore = "explores 14 million states; CI runs it"]
fn holds_for_five_independent_replicas() {
    explore_states(GroupModel { has_paired_nodes: false, ..FIVE_REPLICAS }).assert_properties();
}

#[test]
#[ignore = "explores tens of millions of states"]
fn holds_within_larger_bounds() {
    assert_correct(Budget { proposals: 1, ..BUDGET });
    let budget = Budget { elections: 1, proposals: 1, delays: 1, ..BUDGET };
    explore_states(GroupModel { restarting_count: 3, budget, ..THREE_REPLICAS })
        .assert_properties();
}

#[test]
fn holds_on_random_paths_with_faults_of_every_node() {
    let path_count =
        std::env::var("TAILFOLD_MODEL_PATHS").map_or(1_000, |count| count.parse().unwrap());
    for voter_count in [3, 5] {
        let budget = Budget {
            elections: 12,
            proposals: 6,
            membership_changes: 8,
            restarts: 10,
            images: 4,
            clean_stops: 3,
            delays: 4,
            disk_stalls: 0,
        };
        let model = GroupModel {
            voter_count,
            spare_count: 1,
            unreliable_count: voter_count,
            restarting_count: voter_count + 1,
            budget,
            ..THREE_REPLICAS
        };
        sample_paths(model, 0..path_count);
        sample_paths(GroupModel { checks_liveness: true, ..model }, 0..path_count / 10);
        if voter_count == 3 {
            let model = GroupModel {
                spare_count: 2,
                has_learners: true,
                changes_several_voters: true,
                unreliable_count: 5,
                restarting_count: 5,
                ..model
            };
            sample_paths(model, 0..path_count);
            sample_paths(GroupModel { checks_liveness: true, ..model }, 0..path_count / 10);
        }
    }
}

#[test]
fn fails_without_any_one_assumption() {
    let budget = Budget { elections: 1, proposals: 1, ..BUDGET };
    for (defect, unreliable_count, budget) in [
        (Defect::RestoreMarkWithImage, 1, Budget { restarts: 1, ..budget }),
        (Defect::KeepMarkWithToken, 1, Budget { clean_stops: 1, ..budget }),
        (Defect::LoseMajority, 2, Budget { images: 0, ..budget }),
    ] {
        let (defect, restarting_count) = (Some(defect), unreliable_count);
        let checker = explore_states(GroupModel {
            defect,
            unreliable_count,
            restarting_count,
            budget,
            ..THREE_REPLICAS
        });
        let names = ["each term has at most one leader", "no committed entry is lost"];
        assert!(
            names.iter().any(|name| checker.discovery(name).is_some()),
            "{defect:?} breaks no invariant"
        );
    }
}
