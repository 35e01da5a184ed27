//! Workloads that receive an input after many deployments.

use super::*;

/// A known issue: each workload stores one boundary for each deployment, and no budget counts them.
#[test]
#[should_panic(expected = "the boundaries exceed the accounted memory")]
fn the_memory_of_a_woken_workload_is_accounted() {
    let mut shard = TestShard::new();
    shard.append_inputs(1);
    (0..1000).for_each(|_| shard.deploy_module());
    shard.append_inputs(1);
    let accounted_bytes: usize = shard.state.list_table_sizes().map(|(_, bytes)| bytes).sum();
    let boundary_bytes = size_of_val(shard.state.workloads[WORKLOAD].boundaries.as_slice());
    assert!(boundary_bytes <= accounted_bytes, "the boundaries exceed the accounted memory");
}

/// A known issue: a checkpoint holds every deployment, and the lane encodes it at each seal.
#[test]
#[should_panic(expected = "the checkpoint grows with the deployments")]
fn a_checkpoint_has_no_bytes_of_unchanged_deployments() {
    let mut shard = TestShard::new();
    (0..1000).for_each(|_| shard.deploy_module());
    shard.write_checkpoint();
    let size_bytes = shard.state.encode_checkpoint(&mut shard.store).len();
    assert!(
        size_bytes < 16 << 10,
        "the checkpoint grows with the deployments: size_bytes={size_bytes}"
    );
}
