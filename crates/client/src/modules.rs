//! Uploads and downloads modules range by range, so that a slow link delays other traffic only briefly.

use std::time::Instant;

use bytes::Bytes;
use tailfold_protocol::{
    AppId, DeploymentId, Digest, Error, GroupId,
    blob::{BlobDownload, BlobRange, MIN_RANGE_BYTES, RangeSizer, encode_reference},
    limits::MAX_INLINE_MODULE_BYTES,
    metadata::{MetadataRequest, MetadataResponse},
    shard::{ShardRequest, ShardResponse},
    version::FormatVersion,
};

use crate::Client;

impl Client {
    /// Returns the instrumented module of a deployment that `shard` has installed.
    pub async fn read_module(
        &self,
        shard: GroupId,
        app: AppId,
        deployment: DeploymentId,
    ) -> Result<Bytes, Error> {
        let mut download = BlobDownload::default();
        loop {
            let (range, started_at) = (Some(download.get_next_range()), Instant::now());
            match self
                .request_shard(shard, ShardRequest::GetModule { app, deployment, range })
                .await?
            {
                ShardResponse::ModuleRange(range) => {
                    if let Some(module) = download.add_range(&range, started_at.elapsed())? {
                        return Ok(module);
                    }
                }
                response => return expect_variant!(response, ShardResponse::Bytes),
            }
        }
    }

    /// Returns what a change holds for `module`: a reference to its upload, or the module itself.
    pub(crate) async fn upload_module(
        &self,
        app_name: &str,
        module: &Bytes,
        digest: Digest,
    ) -> Result<Bytes, Error> {
        if module.len() <= MIN_RANGE_BYTES as usize {
            return Ok(module.clone());
        }
        let mut version = self.get_cluster_map().active_version;
        if version < FormatVersion::V5 && module.len() > MAX_INLINE_MODULE_BYTES {
            version = self.fetch_cluster_map().await?.active_version;
            version.require(FormatVersion::V5, "deploying a module of more than 8 MiB")?;
        }
        if version < FormatVersion::V5 {
            return Ok(module.clone());
        }
        let (mut offset, mut sizer) = (0, RangeSizer::default());
        while offset < module.len() as u64 {
            let (range, started_at) =
                (BlobRange::new(digest, module, offset, sizer.get_length()), Instant::now());
            let request = MetadataRequest::UploadModule { app: app_name.to_owned(), range };
            let response = self.request_metadata(request).await.map_err(|error| match error {
                Error::OutcomeUnknown(cause) => Error::Unavailable(cause),
                error => error,
            })?;
            offset = expect_variant!(response, MetadataResponse::UploadOffset)?;
            sizer.record_duration(started_at.elapsed());
        }
        Ok(encode_reference(digest))
    }
}
