//! Open-loop live queries beside the load. Their answers are checked after the run.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use anyhow::Context;
use futures_util::{StreamExt, TryStreamExt, stream};
use rand::{RngExt, SeedableRng, distr::weighted::WeightedIndex, rngs::Xoshiro256PlusPlus};
use serde_json::value::RawValue;
use tailfold_protocol::InputOffset;
use tokio::{sync::mpsc, task::JoinSet};

use super::{readers::Readers, statistics::Latencies};
use crate::{
    gateway_client::LiveStateBody, guests::hash_state, http_connection::HttpConnection,
    violation::Promise,
};

/// The distinct answers by rank and offset, and the latencies from each scheduled send.
#[derive(Default)]
pub struct QueryResults {
    answers: BTreeMap<usize, BTreeMap<u64, Vec<Box<str>>>>,
    pub latencies: Latencies,
}

struct Answer {
    rank: usize,
    latency_us: u64,
    body: LiveStateBody<Box<RawValue>>,
}

/// Queries workloads by their popularity during `interval_us`, on each of `http_connections` in turn.
pub async fn run_queries(
    readers: &Readers,
    http_connections: Vec<HttpConnection>,
    queries_per_s: u32,
    interval_us: Range<u64>,
    seed: u64,
) -> anyhow::Result<QueryResults> {
    let (mut connections, mut senders) = (JoinSet::new(), Vec::new());
    for connection in http_connections {
        let (sender, queries) = mpsc::unbounded_channel();
        senders.push(sender);
        connections.spawn(serve_connection(readers.clone(), connection, queries));
    }
    let ranks = WeightedIndex::new(readers.verifier.workloads.iter().map(|spec| spec.weight))?;
    let clock = readers.clock;
    // The runtime's timers have a resolution of 1 ms, which would count as latency.
    tokio::task::spawn_blocking(move || {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        for (index, sender) in (0..).zip(senders.iter().cycle()) {
            let scheduled_us = interval_us.start + index * 1_000_000 / u64::from(queries_per_s);
            if let Some(delay_us) = scheduled_us.checked_sub(clock.read_us()) {
                std::thread::sleep(Duration::from_micros(delay_us));
            }
            if scheduled_us >= interval_us.end
                || sender.send((random.sample(&ranks), scheduled_us)).is_err()
            {
                break;
            }
        }
    });
    let mut results = QueryResults::default();
    while let Some(answers) = connections.join_next().await {
        for Answer { rank, latency_us, body } in answers?? {
            results.latencies.record(latency_us);
            let states = results.answers.entry(rank).or_default().entry(body.offset).or_default();
            states.push(body.state.into());
            states.dedup();
        }
    }
    Ok(results)
}

async fn serve_connection(
    Readers { apps, verifier, clock, .. }: Readers,
    mut connection: HttpConnection,
    mut queries: mpsc::UnboundedReceiver<(usize, u64)>,
) -> anyhow::Result<Vec<Answer>> {
    let mut fetch_state = async |rank: usize| -> anyhow::Result<LiveStateBody<_>> {
        let workload = &verifier.workloads[rank];
        let query = connection.query_state(&apps[workload.app_index].plan.name, &workload.key);
        query.await.context("a live query failed")
    };
    // Opens the connection before the measured time.
    fetch_state(0).await?;
    let mut answers = Vec::new();
    while let Some((rank, scheduled_us)) = queries.recv().await {
        let min_offset = verifier.lock_checker(rank).acknowledged_inputs.length;
        let body = fetch_state(rank).await?;
        if body.offset < min_offset {
            let description =
                format!("a live query returned offset={}, min_offset={min_offset}", body.offset);
            verifier.report_violation(rank, Promise::Linearizability, description);
        }
        answers.push(Answer { rank, latency_us: clock.read_us() - scheduled_us, body });
    }
    Ok(answers)
}

impl QueryResults {
    /// Compares each answer with a reference fold of its workload's input log.
    pub async fn check_answers(self, readers: &Readers) -> anyhow::Result<()> {
        let Readers { client, verifier, .. } = readers;
        let checks = stream::iter(self.answers).map(async |(rank, mut answers)| {
            let spec = &verifier.workloads[rank];
            let report =
                |description| verifier.report_violation(rank, Promise::ExactReplay, description);
            let (mut fold, mut offset) = (spec.traffic.guest.create_reference_fold(), 0);
            if answers.remove(&0).is_some_and(|states| states != ["null".into()]) {
                report("a live state at offset=0 is not null".into());
            }
            while !answers.is_empty() {
                let inputs = client
                    .read_inputs(
                        readers.find_app(rank).id,
                        &spec.key,
                        InputOffset(offset),
                        u32::MAX,
                    )
                    .await?;
                if inputs.is_empty() {
                    report(format!("live queries returned {answers:?}, input_tail={offset}"));
                    break;
                }
                for input in inputs.iter() {
                    fold.apply(&input?, &mut |_| {});
                    offset += 1;
                    for state in answers.remove(&offset).into_iter().flatten() {
                        let expected = fold.query_state();
                        if hash_state(&serde_json::from_str(&state)?) != hash_state(&expected) {
                            report(format!(
                                "the live state at offset={offset} is {state}, expected {expected}"
                            ));
                        }
                    }
                }
            }
            anyhow::Ok(())
        });
        checks.buffer_unordered(32).try_collect().await
    }
}
