//! Lists and searches the workloads of an application, in pages.

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use tailfold_protocol::{
    AppId, Error, GroupId, WorkloadIndex,
    shard::{ShardRequest, ShardResponse, WorkloadInfo},
};

use crate::Client;

/// Below the limit of a shard, so a shorter page is the last one unless it has reached its size.
const WORKLOADS_PER_PAGE: usize = 512;

/// Selects workloads of one application. An empty string selects all.
#[derive(Clone, Copy, Debug)]
pub struct WorkloadFilter<'a> {
    pub app: AppId,
    pub key_prefix: &'a str,
    /// Text that the key contains, in any letter case.
    pub search: &'a str,
}

impl Client {
    /// Returns the workloads of `app` whose key starts with `key_prefix`, in no particular order.
    pub async fn list_workloads(
        &self,
        app: AppId,
        key_prefix: &str,
    ) -> Result<Vec<WorkloadInfo>, Error> {
        self.stream_workloads(app, key_prefix).try_collect().await
    }

    pub async fn count_workloads(&self, app: AppId, key_prefix: &str) -> Result<u64, Error> {
        self.stream_workloads(app, key_prefix)
            .try_fold(0, |count, _| async move { Ok(count + 1) })
            .await
    }

    /// Like [`Self::list_workloads`], but holds one page of each shard and alternates between them.
    pub fn stream_workloads<'a>(
        &'a self,
        app: AppId,
        key_prefix: &'a str,
    ) -> impl Stream<Item = Result<WorkloadInfo, Error>> + Send + Unpin + 'a {
        let filter = WorkloadFilter { app, key_prefix, search: "" };
        let shards = self.shared.layout.list_shards();
        stream::select_all(shards.map(|shard| self.scan_shard(filter, shard, WorkloadIndex(0))))
    }

    /// Returns up to `limit` workloads from `start`, ordered by shard and then by index.
    pub async fn search_workloads(
        &self,
        filter: WorkloadFilter<'_>,
        start: (GroupId, WorkloadIndex),
        limit: usize,
    ) -> Result<Vec<WorkloadInfo>, Error> {
        let mut found = Vec::new();
        for shard in self.shared.layout.list_shards().skip(start.0.0 as usize) {
            let index = if shard == start.0 { start.1 } else { WorkloadIndex(0) };
            let mut workloads = self.scan_shard(filter, shard, index).take(limit - found.len());
            while let Some(info) = workloads.try_next().await? {
                found.push(info);
            }
        }
        Ok(found)
    }

    fn scan_shard<'a>(
        &'a self,
        WorkloadFilter { app, key_prefix, search }: WorkloadFilter<'a>,
        shard: GroupId,
        start: WorkloadIndex,
    ) -> stream::BoxStream<'a, Result<WorkloadInfo, Error>> {
        let read_page = move |start: Option<WorkloadIndex>| async move {
            let Some(start) = start else { return Ok::<_, Error>(None) };
            let request = ShardRequest::ListWorkloads {
                app,
                key_prefix: key_prefix.into(),
                start,
                limit: WORKLOADS_PER_PAGE as u32,
                search: search.into(),
                max_bytes: Some(WorkloadInfo::PAGE_BYTES),
            };
            let response = self.request_shard(shard, request).await?;
            let page = expect_variant!(response, ShardResponse::Workloads)?;
            let size_bytes: usize = page.iter().map(WorkloadInfo::estimate_size_bytes).sum();
            let is_full =
                page.len() == WORKLOADS_PER_PAGE || size_bytes >= WorkloadInfo::PAGE_BYTES as usize;
            let next_start = page.last().filter(|_| is_full).map(|last| last.index + 1);
            Ok(Some((stream::iter(page).map(Ok), next_start)))
        };
        stream::try_unfold(Some(start), read_page).try_flatten().boxed()
    }
}
