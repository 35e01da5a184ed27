//! One application's burst of large messages, on slow links of all log nodes and agents.

use tailfold_client::core::ShardAppend;
use tailfold_protocol::{
    AppId,
    deployment::GuestLimits,
    records::{AppendBatch, AppendRecord},
    release::ReleaseOptions,
    shard::{ShardRequest, ShardResponse, WorkloadQuery, WorkloadRef},
    version::FormatVersion,
};

use super::{open_load::start_loaded_cluster, *};
use crate::world::Device;

const BURST_APP: AppId = AppId(1);
const MESSAGE_COUNT: usize = 150;
/// A short input sends 200 KB of pseudorandom bytes to the workload that it names. The state stays empty.
const GUEST: &str = r#"(module
  (import "tailfold" "read" (func $read (param i32)))
  (import "tailfold" "send" (func $send (param i32 i32 i32 i32 i32 i32)))
  (memory (export "memory") 4) (data (i32.const 0) "burst")
  (func (export "apply") (param $length i32) (param i64 i64) (local $address i32) (local $value i64)
    (if (i32.gt_u (local.get $length) (i32.const 32)) (then (return)))
    (call $read (i32.const 32))
    (local.set $value (i64.load (i32.const 32)))
    (loop $next
      (local.set $value
        (i64.add (i64.mul (local.get $value) (i64.const 6364136223846793005)) (i64.const 1)))
      (i64.store offset=64 (local.get $address) (local.get $value))
      (local.set $address (i32.add (local.get $address) (i32.const 8)))
      (br_if $next (i32.lt_u (local.get $address) (i32.const 200000))))
    (call $send (i32.const 0) (i32.const 5) (i32.const 32) (local.get $length) (i32.const 64) (i32.const 200000))
    (memory.fill (i32.const 64) (i32.const 0) (i32.const 200000))))"#;

impl Simulation {
    fn deploy_burst_guest(&mut self) -> Result<(), Violation> {
        let limits = GuestLimits { sandbox_version: FormatVersion::V3, ..GuestLimits::default() };
        let module = self.world.config.runtime.prepare_module(GUEST.as_bytes(), &limits).unwrap();
        let (source_hash, module) = (module.source_hash, module.bytes);
        let send_to = Some(["burst".into()].into());
        let options = ReleaseOptions { send_to, ..ReleaseOptions::default() }.into();
        self.apply_change(Change::Deploy {
            app: "burst".into(),
            module,
            source_hash,
            limits,
            options,
        })
    }

    fn send_large_message(&mut self, index: usize) {
        let (app, key, data) = (BURST_APP, &format!("sender-{index}"), format!("to-{index}"));
        let mut records = AppendBatch::default();
        records.push(&AppendRecord { app, key, idempotency_key: &[], data: data.as_bytes() });
        let shard = self.world.config.initial_map.locate_shard(app, key);
        let (core, now) = self.world.access_client(Traffic::CLIENTS[1]).expect("the client runs");
        let callback = Box::new(drop);
        let append = ShardAppend {
            author: None,
            app,
            records,
            record_count: 1,
            failure_flag: None,
            callback,
        };
        core.submit_append(now, shard, append);
    }

    fn has_processed_message(&mut self, index: usize) -> Result<bool, Violation> {
        let key = format!("to-{index}");
        let shard = self.world.config.initial_map.locate_shard(BURST_APP, &key);
        let workload = WorkloadRef::Key { app: BURST_APP, key };
        let request = ShardRequest::Read { workload, query: WorkloadQuery::Describe };
        let response = self.require_response(shard, Request::Shard(request))?;
        Ok(matches!(response, Response::Shard(ShardResponse::Workload(Some(info)))
            if info.position.next_input_offset.0 == 1))
    }

    /// Returns the time until one input for each of 8 workloads of the other application has its output.
    fn measure_outputs(&mut self) -> Result<Duration, Violation> {
        let start = self.world.scheduler.now;
        let ids = [0, 1, 2, 3, 4, 5, 6, 7].map(|workload| {
            (workload, self.append_inputs(Traffic::CLIENTS[0], workload, &[Behavior::EmitOnce])[0])
        });
        self.run_until(MAX_STALL, |simulation| {
            ids.iter().all(|(workload, id)| {
                let offset = simulation.history.find_output_of_input(*id);
                offset.is_some_and(|offset| simulation.traffic.has_delivered(*workload, offset + 1))
            })
        })?;
        Ok(self.world.scheduler.now.duration_since(start))
    }
}

#[test]
fn a_burst_of_large_messages_delays_another_application_by_under_a_second() -> Result<(), Violation>
{
    let mut simulation = start_loaded_cluster(0, 3)?;
    simulation.deploy_burst_guest()?;
    simulation.run_for(5 * SECOND)?;
    let links =
        simulation.list_servers().into_iter().map(|node| (node, Device::new_link(6_250_000)));
    simulation.world.network.links.extend(links);
    let (start, election_count) =
        (simulation.world.scheduler.now, simulation.world.monitor.count_elections());
    (0..MESSAGE_COUNT).for_each(|index| simulation.send_large_message(index));
    let (mut processed_count, mut max_latency) = (0, Duration::ZERO);
    while processed_count < MESSAGE_COUNT {
        max_latency = max_latency.max(simulation.measure_outputs()?);
        processed_count += usize::from(simulation.has_processed_message(processed_count)?);
        assert!(simulation.world.scheduler.now < start + 60 * SECOND, "the burst does not end");
    }
    assert_eq!(simulation.world.monitor.count_elections(), election_count);
    assert!(max_latency < SECOND, "max_latency={max_latency:?}");
    Ok(())
}
