//! The bounds within which the restart model is checked.

use crate::{
    assert_correct, assert_refuted,
    restart::{Defect, RestartModel},
};

const THREE_REPLICAS: RestartModel = RestartModel {
    voter_count: 3,
    spare_count: 0,
    unreliable_count: 1,
    max_term: 2,
    max_restarts: 2,
    max_membership_changes: 0,
    defect: None,
};
const FIVE_REPLICAS: RestartModel =
    RestartModel { voter_count: 5, max_restarts: 1, ..THREE_REPLICAS };
const MEMBERSHIP_CHANGES: RestartModel =
    RestartModel { spare_count: 1, max_restarts: 1, max_membership_changes: 1, ..THREE_REPLICAS };

#[test]
fn holds_for_three_replicas() {
    assert_correct(RestartModel { max_restarts: 3, ..THREE_REPLICAS });
}

#[test]
fn holds_for_five_replicas() {
    assert_correct(FIVE_REPLICAS);
}

#[test]
fn holds_across_membership_changes() {
    assert_correct(MEMBERSHIP_CHANGES);
}

#[test]
#[ignore = "explores many millions of states"]
fn holds_for_five_replicas_with_a_move_to_another_host_and_back() {
    assert_correct(RestartModel { max_restarts: 2, ..FIVE_REPLICAS });
}

#[test]
#[ignore = "explores many millions of states"]
fn holds_across_the_replacement_of_a_voter() {
    let model = RestartModel { max_membership_changes: 2, ..MEMBERSHIP_CHANGES };
    assert_refuted(RestartModel { defect: Some(Defect::KeepForgottenVotes), ..model });
    assert_correct(model);
}

#[test]
#[ignore = "explores many millions of states"]
fn holds_across_two_membership_changes_and_a_move_to_another_host_and_back() {
    assert_correct(RestartModel {
        max_restarts: 2,
        max_membership_changes: 2,
        ..MEMBERSHIP_CHANGES
    });
}

#[test]
fn fails_without_any_one_part_of_the_rule() {
    use Defect::*;
    for defect in [
        TrustEveryDisk,
        CompareWithMajorityOnly,
        KeepVotes,
        VoteBelowFloor,
        IgnoreGenerations,
        TrustWritesDuringComparison,
    ] {
        assert_refuted(RestartModel { defect: Some(defect), max_restarts: 3, ..THREE_REPLICAS });
    }
}
