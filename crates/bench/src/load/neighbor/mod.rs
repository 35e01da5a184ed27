//! Noisy neighbors: loads that another application, with its own token, runs beside the measured
//! traffic.

mod clients;
mod guest;
mod loads;
mod probes;
pub mod report;

use std::{ops::Range, sync::Arc};

use tokio::runtime::{Builder, Runtime};

pub use self::loads::NeighborLoad;
use self::{clients::NeighborClients, probes::Probes, report::NeighborReport};
use crate::{clock::RunClock, cluster::ClusterAccess};

/// A load whose application and data exist.
pub struct Neighbor {
    load: NeighborLoad,
    scale: f64,
    clients: Arc<NeighborClients>,
    probes: Probes,
    /// Separate threads, so that the load does not delay the tasks that time the outputs.
    runtime: Option<Runtime>,
}

impl Neighbor {
    /// Deploys the applications, and creates the records and states that `load` reads.
    pub async fn prepare(
        access: &ClusterAccess,
        load: NeighborLoad,
        scale: f64,
    ) -> anyhow::Result<Self> {
        let clients = Arc::new(NeighborClients::connect(access).await?);
        let probes = Probes::prepare(access).await?;
        load.prepare_data(&clients, scale).await?;
        let mut builder = Builder::new_multi_thread();
        let runtime = Some(builder.worker_threads(4).thread_name("neighbor").enable_all().build()?);
        Ok(Self { load, scale, clients, probes, runtime })
    }

    /// Runs the probes from `start_us`, and the load during `interval_us`.
    pub async fn run_load(
        &self,
        clock: RunClock,
        start_us: u64,
        interval_us: Range<u64>,
    ) -> anyhow::Result<NeighborReport> {
        let (load, scale, clients) = (self.load, self.scale, self.clients.clone());
        let task = self.runtime.as_ref().expect("only `drop` takes it").spawn(async move {
            clock.sleep_until(interval_us.start).await;
            tokio::select! {
                result = load.send_requests(&clients, scale) => result,
                () = clock.sleep_until(interval_us.end) => Ok(()),
            }
        });
        clock.sleep_until(start_us).await;
        let (probes, throttles) = tokio::join!(
            self.probes.measure_latencies(clock, interval_us.clone()),
            self.probes.collect_throttles(clock, interval_us.clone()),
        );
        task.await??;
        let outcomes = self.clients.take_outcomes();
        Ok(NeighborReport { load, scale, outcomes, probes, throttles })
    }
}

impl Drop for Neighbor {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
