//! Measures one agent's time per input without sockets: it decodes feed batches, folds the
//! example ledger, and encodes steps and snapshots.
//!
//!     cargo run --release -p tailfold-agent --example measure_feed

#![expect(clippy::disallowed_methods, reason = "it measures real time")]

use std::time::{Duration, Instant};

use tailfold_agent::{Agent, AgentConfig};
use tailfold_protocol::{
    AppId, ConnectionId, DeploymentId, GroupId, InputOffset, LaneId, NodeId, Now, Role, Term,
    Timestamp, WorkloadIndex,
    agent::{AgentMessage, Assignment, AssignmentRole, FeedBatch, FeedItem},
    deployment::{Deployment, GuestLimits},
    machine::{Event, Network, StateMachine, Target},
    message::{Message, Response},
    records::InputRecord,
    shard::ShardResponse,
    step::{Position, SnapshotPart},
    version::FormatVersion,
};
use tailfold_runtime::{Runtime, RuntimeConfig};
use tailfold_storage::ManualExecutor;

const MAIN: ConnectionId = ConnectionId(1);
const BULK: ConnectionId = ConnectionId(2);
const INPUTS_PER_BATCH: u64 = 100;
const INPUT_COUNT: u64 = 1_000_000;

/// Keeps what the agent sends.
#[derive(Default)]
struct Outbox(Vec<Message>);

impl Network for Outbox {
    fn connect(&mut self, _target: &Target) -> ConnectionId {
        BULK
    }

    fn send(&mut self, _connection: ConnectionId, message: &Message) {
        self.0.push(message.clone());
    }

    fn flush(&mut self) {}

    fn close(&mut self, _connection: ConnectionId) {}

    fn is_established(&self, _connection: ConnectionId) -> bool {
        true
    }

    fn get_wire_version(&self, _connection: ConnectionId) -> FormatVersion {
        FormatVersion::LATEST
    }

    fn get_queued_bytes(&self, _connection: ConnectionId) -> usize {
        0
    }
}

fn deliver_message(
    agent: &mut Agent,
    outbox: &mut Outbox,
    connection: ConnectionId,
    message: Message,
) {
    let (now, peer) = (Now::default(), NodeId::new(Role::Log, 0));
    agent.handle_event(now, Event::Message { connection, peer, message }, outbox);
    while agent.poll(now, outbox) == Some(now.monotonic) {}
}

fn wrap_message(message: AgentMessage) -> Message {
    Message::Agent { shard: GroupId(0), message }
}

/// Returns an agent that has compiled the ledger and owns `workload_count` workloads.
fn start_agent(runtime: &Runtime, outbox: &mut Outbox, workload_count: u32) -> Agent {
    let limits = GuestLimits::default();
    let module = runtime
        .prepare_module(tailfold_example_modules::LEDGER, &limits)
        .expect("the ledger is valid");
    let (id, module_hash, source_hash) = (DeploymentId(1), module.module_hash, module.source_hash);
    let deployment = Deployment { id, module_hash, source_hash, limits, ..Deployment::default() };
    let mut assignments = FeedBatch::default();
    for workload in (0..workload_count).map(WorkloadIndex) {
        assignments.push(&FeedItem::Assign(Box::new(Assignment {
            snapshot_offset: Default::default(),
            key: String::new(),
            revision: Default::default(),
            skips: Vec::new(),
            workload,
            role: AssignmentRole { is_owner: true, takes_snapshots: true },
            app: AppId(0),
            initial_deployment: id,
            boundaries: Vec::new(),
            position: Position::new_initial(&deployment),
            input_tail: InputOffset(0),
        })));
    }
    let executor = ManualExecutor::new();
    let mut agent = Agent::new(AgentConfig::default(), runtime.clone(), executor.clone(), 0);
    let hello = AgentMessage::Hello {
        term: Term(1),
        address: String::new(),
        lane: LaneId(0),
        override_count: 0,
    };
    for message in [hello, AgentMessage::Deployments(vec![(AppId(0), deployment)])] {
        deliver_message(&mut agent, outbox, MAIN, wrap_message(message));
    }
    let Some(Message::Request { id, .. }) = outbox.0.pop() else {
        panic!("expected a request for the module")
    };
    let result = Ok(Response::Shard(ShardResponse::Bytes(module.bytes)));
    deliver_message(&mut agent, outbox, BULK, Message::Response { id, result });
    executor.run_all_jobs();
    deliver_message(&mut agent, outbox, MAIN, wrap_message(AgentMessage::Feed(assignments)));
    agent
}

/// Adds the verdicts for everything in `outbox` to `batch`, and returns the committed inputs.
fn commit_steps(outbox: &mut Outbox, batch: &mut FeedBatch) -> u64 {
    let mut committed_count = 0;
    for message in outbox.0.drain(..) {
        match message {
            Message::Agent { message: AgentMessage::Report(report), .. } => {
                for step in report.steps.iter().map(|step| step.expect("the step is well-formed")) {
                    let next_input_offset =
                        step.expected.next_input_offset + step.input_count.into();
                    batch.push(&FeedItem::StepCommitted {
                        timer_count: 0,
                        workload: step.workload,
                        next_input_offset,
                    });
                    committed_count += u64::from(step.input_count);
                }
            }
            Message::Agent {
                message: AgentMessage::Upload { part: SnapshotPart::Chunk(chunk), .. },
                ..
            } => {
                batch.push(&FeedItem::ChunkStored { size_bytes: chunk.len() as u32, app: None });
            }
            _ => {}
        }
    }
    committed_count
}

fn measure_agent(runtime: &Runtime, workload_count: u32, is_zipf: bool) -> Duration {
    let mut outbox = Outbox::default();
    let mut agent = start_agent(runtime, &mut outbox, workload_count);
    let mut tails = vec![0; workload_count as usize];
    let (mut elapsed, mut committed_count) = (Duration::ZERO, 0);
    // The first half is a warm-up.
    for first in (0..2 * INPUT_COUNT).step_by(INPUTS_PER_BATCH as usize) {
        let mut batch = FeedBatch::default();
        committed_count += commit_steps(&mut outbox, &mut batch);
        for sequence in first..first + INPUTS_PER_BATCH {
            let fraction = (xxhash_rust::xxh3::xxh3_64(&sequence.to_le_bytes()) >> 11) as f64
                / (1u64 << 53) as f64;
            let count = f64::from(workload_count);
            let index = if is_zipf { (count + 1.0).powf(fraction) - 1.0 } else { count * fraction }
                as usize;
            let data = &tailfold_ledger::generate_record(index as u64, tails[index]);
            let input = InputRecord {
                offset: InputOffset(tails[index]),
                timestamp: Timestamp(0),
                data,
                cause: Default::default(),
            };
            batch.push(&FeedItem::Input { workload: WorkloadIndex(index as u32), input });
            tails[index] += 1;
        }
        let started_at = Instant::now();
        deliver_message(&mut agent, &mut outbox, MAIN, wrap_message(AgentMessage::Feed(batch)));
        elapsed += started_at.elapsed() * u32::from(first >= INPUT_COUNT);
    }
    assert_eq!(
        committed_count + commit_steps(&mut outbox, &mut FeedBatch::default()),
        2 * INPUT_COUNT
    );
    elapsed / INPUT_COUNT as u32
}

fn main() {
    let runtime = Runtime::new(RuntimeConfig::default()).expect("the runtime starts");
    for (workload_count, is_zipf) in [(1, false), (40_000, true), (40_000, false)] {
        let duration = measure_agent(&runtime, workload_count, is_zipf);
        println!("workload_count={workload_count} is_zipf={is_zipf}: {duration:?} per input");
    }
}
