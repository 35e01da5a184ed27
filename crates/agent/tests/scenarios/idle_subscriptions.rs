//! Subscriptions that select no output, beside a busy one.

use crate::cluster::Cluster;

#[test]
fn idle_subscriptions_share_one_response_a_second() {
    let mut cluster = Cluster::start(2, Default::default(), Default::default());
    (0..4000).for_each(|index| cluster.subscribe_to_prefix(format!("idle-{index}"), 1 << 20));
    cluster.subscribe_to_prefix("without-credit".into(), 0);
    cluster.run_idle(50);
    cluster.empty_batch_count = 0;
    cluster.run_load(3000);
    cluster.finish_outputs();
    assert_eq!(cluster.empty_batch_count, 0);
    assert_eq!(cluster.idle_exclusion_counts.len(), 3);
    // The busy subscription is excluded too while its outputs are queued.
    let counts = &cluster.idle_exclusion_counts;
    assert!(counts.iter().all(|count| (1..=2).contains(count)), "{counts:?}");
}
