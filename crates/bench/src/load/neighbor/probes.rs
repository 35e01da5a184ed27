//! Light requests of a third application, which cover the paths that the measured traffic does not
//! use: the gateway, the audit pool and an agent's pool for expensive inputs.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use serde::{Deserialize, de::IgnoredAny};

use super::{
    clients::Outcomes,
    guest::{self, Operation},
    report::ProbeReport,
};
use crate::{
    clock::{RunClock, SECOND_US},
    cluster::{CLIENT_TIMEOUT, ClusterAccess, deploy_module},
    gateway_client::{GatewayClient, HttpError},
    load::statistics::Latencies,
};

const APP_NAME: &str = "bench-probe";
const PROBE_INTERVAL: Duration = Duration::from_millis(20);
const PROBE_TIMEOUT: Duration = Duration::from_secs(15);
const CHEAP_INPUT: Operation = Operation::Emit { size_bytes: 8 };
const EXPENSIVE_INPUT: Operation = Operation::Compute { iteration_count: 1_500_000 };

#[derive(Deserialize)]
struct Status {
    throttles: Vec<Throttle>,
}

#[derive(Deserialize)]
struct Throttle {
    description: String,
}

pub struct Probes {
    gateway: GatewayClient,
}

impl Probes {
    pub async fn prepare(access: &ClusterAccess) -> anyhow::Result<Self> {
        let client = access.connect_client(1, CLIENT_TIMEOUT).await?;
        deploy_module(&client, APP_NAME, guest::MODULE, Default::default()).await?;
        let probes = Self { gateway: access.connect_gateway(0, APP_NAME, PROBE_TIMEOUT)? };
        probes.process_input("state", CHEAP_INPUT).await?;
        probes.query_state().await?;
        Ok(probes)
    }

    /// Appends an input and waits for its one output.
    async fn process_input(&self, key: &str, operation: Operation) -> Result<(), HttpError> {
        let offset = self
            .gateway
            .append_record(key, None, operation.encode_input(), None)
            .await?
            .saved
            .offset;
        let path = format!("workloads/{key}/outputs?follow=true&limit=1&from={offset}");
        self.gateway.get_json::<IgnoredAny>(&path).await.map(drop)
    }

    async fn query_state(&self) -> Result<(), HttpError> {
        self.gateway.get_json::<IgnoredAny>("workloads/state/state").await.map(drop)
    }

    /// Runs each probe until the end of `disturbed_us`.
    pub async fn measure_latencies(
        &self,
        clock: RunClock,
        disturbed_us: Range<u64>,
    ) -> BTreeMap<&'static str, ProbeReport> {
        let (append, expensive, state) = tokio::join!(
            run_probe(clock, &disturbed_us, || self.process_input("append", CHEAP_INPUT)),
            run_probe(clock, &disturbed_us, || self.process_input("expensive", EXPENSIVE_INPUT)),
            run_probe(clock, &disturbed_us, || self.query_state()),
        );
        [("append", append), ("expensive", expensive), ("state", state)].into()
    }

    /// Reads the status every two seconds of `interval_us`.
    pub async fn collect_throttles(
        &self,
        clock: RunClock,
        interval_us: Range<u64>,
    ) -> BTreeSet<String> {
        let mut descriptions = BTreeSet::new();
        for time_us in interval_us.step_by(2 * SECOND_US as usize).skip(1) {
            clock.sleep_until(time_us).await;
            if let Ok(Status { throttles }) = self.gateway.get_json("../../status").await {
                descriptions.extend(throttles.into_iter().map(|throttle| throttle.description));
            }
        }
        descriptions
    }
}

async fn run_probe<Request: Future<Output = Result<(), HttpError>>>(
    clock: RunClock,
    disturbed_us: &Range<u64>,
    send_request: impl Fn() -> Request,
) -> ProbeReport {
    let (mut latencies, mut outcomes) = <([Latencies; 2], Outcomes)>::default();
    while clock.read_us() < disturbed_us.end {
        let start_us = clock.read_us();
        outcomes.record_result(&send_request().await);
        let end_us = clock.read_us();
        latencies[usize::from(end_us >= disturbed_us.start)].record(end_us - start_us);
        tokio::time::sleep(PROBE_INTERVAL).await;
    }
    let [normal_ms, disturbed_ms] = latencies.map(|latencies| latencies.summarize());
    ProbeReport { normal_ms, disturbed_ms, outcomes }
}
