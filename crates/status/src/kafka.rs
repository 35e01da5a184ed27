//! Warnings about Kafka producers, which a `Produce` response cannot carry.

use std::collections::BTreeMap;

use tailfold_client::ClusterStatus;
use tailfold_protocol::{AppId, kafka::warnings::KeyConflicts};

use super::Problem;

pub(super) fn diagnose_producers(status: &ClusterStatus) -> Vec<Problem> {
    let map = &status.cluster_map;
    let warnings = || status.shards.iter().flatten().map(|shard| &shard.producer_warnings);
    // Only administrators and gateways receive the tokens.
    let may_have_right = |name: &str, is_allowed: bool| {
        let mut grants = map.tokens.values();
        map.tokens.is_empty()
            || grants.any(|grant| grant.name == name && grant.allows_non_idempotent() == is_allowed)
    };
    let mut problems = Vec::new();
    let appends = warnings().flat_map(|warnings| &warnings.non_idempotent_appends);
    for (name, time) in appends.filter(|(name, _)| may_have_right(name, true)) {
        problems.push(Problem::new(
            format!("A Kafka producer without idempotence appended with the token {name} at {time}. Its retries can save records twice."),
            format!("Set enable.idempotence=true in its producers, then run `tailfold token update {name} --allow-non-idempotent=false`."),
        ));
    }
    let refusals = warnings().flat_map(|warnings| &warnings.non_idempotent_refusals);
    for (name, time) in refusals.filter(|(name, _)| may_have_right(name, false)) {
        problems.push(Problem::new(
            format!("A Kafka producer with the token {name} was refused at {time}, because it is not idempotent."),
            "Set enable.idempotence=true in the producer.",
        ));
    }
    let mut conflicts = BTreeMap::<AppId, Vec<&KeyConflicts>>::new();
    for (app, shard_conflicts) in warnings().flat_map(|warnings| &warnings.key_conflicts) {
        conflicts.entry(*app).or_default().push(shard_conflicts);
    }
    for (application, (_, shards)) in
        conflicts.iter().filter_map(|item| Some((map.applications.get(item.0.0 as usize)?, item)))
    {
        let count: u64 = shards.iter().map(|shard| shard.count).sum();
        let latest = shards.iter().max_by_key(|shard| shard.last_at).expect("it has a shard");
        let inputs = (latest.latest.iter().rev())
            .map(|conflict| format!("input {} of {:?}", conflict.offset, conflict.key));
        problems.push(Problem::new(
            format!(
                "Kafka records of {} were not saved in {count} attempts, the last at {}, because they reused the idempotency key of another payload: {}.",
                application.name,
                latest.last_at,
                Vec::from_iter(inputs).join(", "),
            ),
            "Give each distinct record its own idempotency-key header, and send those records again.",
        ));
    }
    problems
}
