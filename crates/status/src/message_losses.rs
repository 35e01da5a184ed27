//! Reports the messages that a rewound shard lacks and cannot get again.

use tailfold_client::ClusterStatus;
use tailfold_protocol::relay::{EffectStatus, MessageLoss};

use super::Problem;

pub(super) fn diagnose_message_losses(status: &ClusterStatus) -> impl Iterator<Item = Problem> {
    status.cluster_map.applications.iter().enumerate().filter_map(|(index, application)| {
        let (name, mut total) = (&application.name, EffectStatus::default());
        let parts = status.shards.iter().flatten().filter_map(|shard| shard.applications.get(index));
        parts.for_each(|part| total.add_shard(&part.effects));
        let MessageLoss { first_sent_at, last_sent_at, .. } = total.loss?;
        Some(Problem::new(
            format!(
                "An override has lost messages to {name} that were sent between {first_sent_at} and \
                 {last_sent_at}, and their senders no longer have them."
            ),
            format!(
                "Reconcile {name} with its senders. Then run `tailfold resume {name}`, which clears \
                 this problem and also ends the application's pauses."
            ),
        ))
    })
}
