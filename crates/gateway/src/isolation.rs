//! Ends the streams of a gateway that is cut off from their shards, so that their clients move.

use std::sync::Arc;

use futures_util::{FutureExt, Stream, StreamExt, stream};
use tailfold_protocol::{Error, GroupId, kafka::HEARTBEAT_INTERVAL};

use crate::{error::ApiError, node::Gateway, status::probe_gateways};

/// The shards that one stream reads.
pub(crate) struct IsolationWatch {
    pub gateway: Arc<Gateway>,
    pub shards: Vec<GroupId>,
}

impl IsolationWatch {
    /// Fails if the client should move to another gateway before `work` completes.
    pub(crate) async fn run_until_isolated<T>(
        &self,
        work: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        tokio::select! {
            biased;
            result = work => result,
            error = self.wait_for_isolation() => Err(error),
        }
    }

    /// Adds an error to `chunks` when the client should move to another gateway.
    pub(crate) fn watch_stream<T: Send + 'static>(
        self,
        chunks: impl Stream<Item = Result<T, ApiError>> + Send + 'static,
    ) -> impl Stream<Item = Result<T, ApiError>> + Send + 'static {
        let isolation = stream::once(async move { Some(Err(self.wait_for_isolation().await)) });
        let chunks = chunks.map(Some).chain(stream::iter([None]));
        stream::select(chunks, isolation).scan((), |(), item| std::future::ready(item))
    }

    async fn wait_for_isolation(&self) -> ApiError {
        let gateway = &self.gateway;
        loop {
            gateway.presence.wait_for_isolation(&self.shards).await;
            let is_shared = gateway.peer_probe.run_shared(is_outage_shared(gateway)).await;
            // A peer is also ready at the end of a shared outage, which only a later round shows.
            tokio::time::sleep(2 * HEARTBEAT_INTERVAL).await;
            let is_isolated = gateway.presence.wait_for_isolation(&self.shards).now_or_never();
            if !is_shared && is_isolated.is_some() {
                let cause = "the gateway is cut off from a shard; reconnect to another gateway";
                return Error::Unavailable(cause.into()).into();
            }
        }
    }
}

/// Returns whether other gateways answer and none of them is ready, so that moving gains nothing.
async fn is_outage_shared(gateway: &Gateway) -> bool {
    let reports = probe_gateways(&gateway.client).await;
    let peers = reports.iter().filter(|report| report.id != gateway.node);
    let running = peers.filter(|report| report.error.is_none());
    let answers = Vec::from_iter(running.map(|report| report.is_ready));
    !answers.is_empty() && !answers.contains(&Some(true))
}
