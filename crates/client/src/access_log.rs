//! Reads the access log, and adds what only a client or a gateway knows to it.

use std::sync::Mutex;

use futures_util::future::try_join_all;
use tailfold_protocol::{
    Error, GroupId, Timestamp,
    access_log::AccessRequest,
    access_log::{
        Access, AccessEntry, AccessPage, AccessTarget, PendingAccesses, SUBMISSION_INTERVAL,
    },
    message::{Request, Response},
    metadata::{MetadataRequest, MetadataResponse},
    version::FormatVersion,
};
use tokio::sync::Notify;

use crate::{Client, core::Recipient};

/// The refusals that a gateway has yet to report.
#[derive(Default)]
pub(crate) struct RefusalQueue {
    pending: Mutex<PendingAccesses>,
    has_refusals: Notify,
}

impl RefusalQueue {
    fn lock_pending(&self) -> std::sync::MutexGuard<'_, PendingAccesses> {
        self.pending.lock().expect("no thread panics while it holds the lock")
    }

    fn add_requests(&self, access: Access, request_count: u64) {
        self.lock_pending().add_requests(access, request_count);
        self.has_refusals.notify_one();
    }
}

impl Client {
    /// Returns the entries that can have a request from `from` to `to`, in the order of their first requests.
    pub async fn read_access_log(
        &self,
        from: Option<Timestamp>,
        to: Option<Timestamp>,
    ) -> Result<Vec<AccessEntry>, Error> {
        let map = self.get_cluster_map();
        map.active_version.require(FormatVersion::V5, "the access log")?;
        let is_in_period = |time| to.is_none_or(|to| time <= to);
        let read_group = async |group| {
            let (mut entries, mut next_time) = (Vec::new(), Some(from.unwrap_or_default()));
            while let Some(from) = next_time {
                let page = self.read_access_page(group, from).await?;
                entries.extend(
                    page.entries.into_iter().filter(|(_, tally)| is_in_period(tally.first_time)),
                );
                next_time = page.next_time.filter(|time| is_in_period(*time));
            }
            Ok::<_, Error>(entries)
        };
        // A token that may not read the log causes one refusal, and not one for each shard.
        let mut entries = read_group(GroupId::METADATA).await?;
        let shards = Vec::from_iter(map.list_shards().map(read_group));
        entries.extend(try_join_all(shards).await?.into_iter().flatten());
        entries.sort_by_key(|(_, tally)| tally.first_time);
        Ok(entries)
    }

    async fn read_access_page(&self, group: GroupId, from: Timestamp) -> Result<AccessPage, Error> {
        if group == GroupId::METADATA {
            let response = self.request_metadata(MetadataRequest::ReadAccessLog { from }).await?;
            return expect_variant!(response, MetadataResponse::AccessLog);
        }
        let response = self.request_access_log(group, AccessRequest::Read { from }).await?;
        expect_variant!(response, Response::AccessLog)
    }

    /// Returns once the access log has `operation` on `key`, a workload key or a prefix, for this client's
    /// token or for that of [`Self::with_author`]. Has no effect without either.
    pub async fn record_read(
        &self,
        operation: &str,
        app: &str,
        key: Option<&str>,
    ) -> Result<(), Error> {
        if !(self.shared.has_token || self.author.is_some()) || !self.has_access_log() {
            return Ok(());
        }
        let shard = self.locate_shard(self.find_application(app).await?, key.unwrap_or_default());
        let access =
            Access::new_read(self.author.clone(), AccessTarget::new(operation, Some(app), key));
        self.request_access_log(shard, AccessRequest::Record(vec![(access, 1)])).await.map(drop)
    }

    /// Counts a request that a gateway has refused, for [`Self::report_refusals`].
    pub fn record_refusal(&self, refusal: Access) {
        if self.has_access_log() {
            self.shared.refusals.add_requests(refusal, 1);
        }
    }

    /// Sends the counted refusals to one shard, and to the next one after a failure. Never returns.
    pub async fn report_refusals(self) {
        let (queue, shard_count) = (&self.shared.refusals, self.shared.layout.shards.len());
        for shard in (0..shard_count as u32).cycle().map(GroupId) {
            loop {
                queue.has_refusals.notified().await;
                let batch = queue.lock_pending().take_batch();
                let result =
                    self.request_access_log(shard, AccessRequest::Record(batch.clone())).await;
                tokio::time::sleep(SUBMISSION_INTERVAL).await;
                if result.is_err() {
                    batch.into_iter().for_each(|(access, count)| queue.add_requests(access, count));
                    break;
                }
            }
        }
    }

    async fn request_access_log(
        &self,
        shard: GroupId,
        request: AccessRequest,
    ) -> Result<Response, Error> {
        self.send_request(Recipient::Leader(shard), Request::AccessLog(request)).await
    }

    fn has_access_log(&self) -> bool {
        self.get_cluster_map().active_version >= FormatVersion::V5
    }
}
