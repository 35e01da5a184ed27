//! A trim overtakes reads that wait for the store.

use std::sync::mpsc;

use tailfold_protocol::{
    InputOffset,
    cluster::Retention,
    shard::{ShardResponse, WorkloadQuery},
};

use super::*;
use crate::simulation::OBSERVER;

#[test]
fn a_read_that_a_trim_overtakes_is_refused_instead_of_returning_no_outputs() {
    const READ_COUNT: usize = 4_000;
    let mut simulation = start_simulation(0, 1, 1).unwrap();
    let node = simulation.list_log_nodes()[0];
    simulation.append_one_input(MAX_STALL).unwrap();
    simulation.disable_log_tails(&[node]).unwrap();
    let (offset, wait) = (InputOffset(0), Duration::ZERO);
    let (_, timestamp) = *simulation.history.workloads[0].inputs.values().next().unwrap();
    let query = WorkloadQuery::OutputsOfInput { offset, timestamp, wait };
    let (_, request) = simulation.prepare_read(0, query);

    simulation.world.get_host(node).added_write_latency = SECOND / 20;
    let (sender, receiver) = mpsc::channel();
    let (client, now) = simulation.world.access_client(OBSERVER).unwrap();
    for _ in 0..READ_COUNT {
        let sender = sender.clone();
        let callback = Box::new(move |result| sender.send(result).unwrap());
        client.submit_request(
            now,
            Recipient::Leader(SHARD),
            request.clone(),
            60 * SECOND,
            callback,
        );
    }
    simulation.run_for(SECOND).unwrap();
    let retention = Retention { audit_horizon: 2 * SECOND, ..Retention::default() };
    simulation.apply_change(Change::SetRetention { retention, confirm_deletion: true }).unwrap();
    simulation.measure_append_latency(20 * SECOND).unwrap();

    let (mut answered_count, mut refused_count) = (0, 0);
    for result in receiver.try_iter() {
        match result {
            Ok(Response::Shard(ShardResponse::Outputs(outputs))) => {
                assert_eq!(outputs.iter().count(), 1, "after answered_count={answered_count}");
                answered_count += 1;
            }
            Err(Error::BeforeHorizon { .. }) => refused_count += 1,
            other => panic!("{other:?}"),
        }
    }
    assert!(answered_count > 0 && refused_count > 0, "answered_count={answered_count}");
    assert_eq!(answered_count + refused_count, READ_COUNT);
}
