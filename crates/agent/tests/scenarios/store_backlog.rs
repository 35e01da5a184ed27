//! Steps wait for the disk, so outputs cannot accumulate in a leader's memory.

use crate::{cluster::Cluster, model::InputKind};

/// Leaves `sealed_count` unflushed memtables and a backlog of 24 inputs with large outputs.
fn start_with_sealed_memtables(sealed_count: u64, has_neighbor: bool) -> Cluster {
    let mut cluster = Cluster::start(1, Default::default(), Default::default());
    if has_neighbor {
        cluster.deploy_neighbor();
        cluster.append_inputs([("neighbor".into(), InputKind::Plain)]);
        cluster.finish_outputs();
    }
    cluster.append_inputs((0..24).map(|_| ("merchant".into(), InputKind::EmitLargeOutput)));
    for output_count in 1..=sealed_count {
        cluster.wait_until(|cluster| cluster.model.count_outputs("merchant") >= output_count);
        cluster.log.seal_without_flush();
    }
    cluster
}

#[test]
fn steps_wait_while_three_memtables_are_unflushed() {
    let mut cluster = start_with_sealed_memtables(3, false);
    cluster.run_idle(20);
    let output_count = cluster.model.count_outputs("merchant");
    cluster.run_idle(3000);
    assert_eq!(cluster.model.count_outputs("merchant"), output_count);
    cluster.log.resume_flushes();
    cluster.finish_outputs();
}

#[test]
fn only_the_dominant_writers_steps_wait_while_two_memtables_are_unflushed() {
    let mut cluster = start_with_sealed_memtables(2, true);
    cluster.run_idle(20);
    let output_count = cluster.model.count_outputs("merchant");
    for _ in 0..100 {
        cluster.append_inputs([("neighbor".into(), InputKind::Plain)]);
        cluster.run_idle(3);
    }
    cluster.run_idle(20);
    assert_eq!(cluster.model.count_outputs("merchant"), output_count);
    assert_eq!(cluster.model.count_outputs("neighbor"), 101);
    cluster.log.resume_flushes();
    cluster.finish_outputs();
}

#[test]
fn steps_continue_while_a_full_disk_prevents_every_flush() {
    for (sealed_count, has_neighbor) in [(3, false), (2, true)] {
        let mut cluster = start_with_sealed_memtables(sealed_count, has_neighbor);
        cluster.log.fill_disk();
        cluster.finish_outputs();
        assert_eq!(cluster.model.count_outputs("merchant"), 24);
    }
}

#[test]
fn steps_wait_while_the_wal_has_only_its_reserve() {
    let mut cluster = start_with_sealed_memtables(1, false);
    cluster.log.fill_disk();
    cluster.log.set_wal_exhausted(true);
    cluster.run_idle(20);
    let output_count = cluster.model.count_outputs("merchant");
    cluster.run_idle(3000);
    assert_eq!(cluster.model.count_outputs("merchant"), output_count);
    cluster.log.set_wal_exhausted(false);
    cluster.finish_outputs();
    assert_eq!(cluster.model.count_outputs("merchant"), 24);
}
