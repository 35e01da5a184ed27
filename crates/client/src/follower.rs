//! Reads one workload's outputs as they commit.
//!
//! Offsets are dense, so a rewound shard reuses them. A rewind always changes the client's route
//! to the shard. After such a change, the follower checks that its last output is still in the log.

use std::time::Duration;

use tailfold_protocol::{
    AppId, Error, OutputOffset,
    codec::encode_value,
    records::{OutputBatch, OutputRecord, hash_payload},
    shard::{ShardResponse, WorkloadQuery},
};

use crate::Client;

const FOLLOW_WAIT: Duration = Duration::from_secs(10);

/// Created by [`Client::follow_outputs`].
pub struct OutputFollower {
    client: Client,
    app: AppId,
    key: String,
    next_offset: OutputOffset,
    /// The output before `next_offset`, if it is known.
    last_output: Option<Fingerprint>,
    /// The client's count of route changes before the last successful read. `None` before the first.
    verified_route_count: Option<u64>,
    includes_imported: bool,
}

#[derive(Clone, Copy)]
struct Fingerprint {
    content_hash: u64,
    chain_check: Option<[u8; 4]>,
}

impl Fingerprint {
    fn new(output: OutputRecord<'_>) -> Self {
        let content_hash = hash_payload(&encode_value(&(output.input_offset, output.body)));
        Self { content_hash, chain_check: output.chain_check }
    }

    /// Whether an output has a chain check depends on the size of its step.
    fn matches(self, other: Self) -> bool {
        self.content_hash == other.content_hash
            && self.chain_check.zip(other.chain_check).is_none_or(|(left, right)| left == right)
    }
}

impl OutputFollower {
    pub(crate) fn new(client: Client, app: AppId, key: &str, next_offset: OutputOffset) -> Self {
        let key = key.to_owned();
        Self {
            client,
            app,
            key,
            next_offset,
            last_output: None,
            verified_route_count: None,
            includes_imported: false,
        }
    }

    /// Selects whether [`Self::next_batch`] also returns imported outputs. By default it skips them.
    pub fn with_imported(self, includes_imported: bool) -> Self {
        Self { includes_imported, ..self }
    }

    /// Waits for at least one output. A cancelled or failed call loses none. Fails with
    /// [`Error::OutputLost`] if a rewind has removed the previous output.
    pub async fn next_batch(&mut self) -> Result<OutputBatch, Error> {
        loop {
            let route_count = self.count_route_changes();
            if self.verified_route_count.is_none() {
                self.last_output = self.fetch_previous_output().await?.flatten();
            }
            let Self { client, app, key, next_offset, .. } = &*self;
            let outputs =
                client.read_outputs(*app, key, *next_offset, u32::MAX, FOLLOW_WAIT).await?;
            self.accept_page(&outputs, route_count).await?;
            let mut selected = OutputBatch::default();
            for output in outputs.iter() {
                let output = output?;
                if self.includes_imported || !output.is_imported {
                    selected.push(&output);
                }
            }
            if !selected.is_empty() {
                return Ok(selected);
            }
        }
    }

    /// Continues after `page`, which the caller has read from the follower's next offset. `route_count`
    /// is [`Self::count_route_changes`] before that request. Fails like [`Self::next_batch`].
    pub async fn accept_page(&mut self, page: &OutputBatch, route_count: u64) -> Result<(), Error> {
        if self.verified_route_count.unwrap_or(route_count) != self.count_route_changes() {
            self.verify_previous_output().await?;
        }
        self.verified_route_count = Some(route_count);
        if let Some(last) = page.iter().last().transpose()? {
            (self.next_offset, self.last_output) = (last.offset + 1, Some(Fingerprint::new(last)));
        }
        Ok(())
    }

    /// Returns a count that changes with every rewind of the workload's shard, and with other events.
    pub fn count_route_changes(&self) -> u64 {
        self.client.get_driver(self.client.locate_shard(self.app, &self.key)).count_route_changes()
    }

    /// Fails with [`Error::OutputLost`] if a rewind has removed the previous output.
    pub async fn verify_previous_output(&self) -> Result<(), Error> {
        if let Some(expected) = self.last_output
            && let Some(actual) = self.fetch_previous_output().await?
            && !actual.is_some_and(|actual| actual.matches(expected))
        {
            return Err(Error::OutputLost { offset: OutputOffset(self.next_offset.0 - 1) });
        }
        Ok(())
    }

    /// Returns `None` if the output cannot be read, and `Some(None)` if the log ends before it.
    async fn fetch_previous_output(&self) -> Result<Option<Option<Fingerprint>>, Error> {
        let Some(from) = self.next_offset.0.checked_sub(1).map(OutputOffset) else {
            return Ok(None);
        };
        let query = WorkloadQuery::Outputs { from, limit: 1, wait: Duration::ZERO };
        match self.client.without_archive_retries().read_workload(self.app, &self.key, query).await
        {
            Err(Error::Trimmed { .. }) => Ok(None),
            Err(Error::ArchiveUnavailable(_)) => Ok(None),
            response => {
                let outputs = expect_variant!(response?, ShardResponse::Outputs)?;
                Ok(Some(outputs.iter().next().transpose()?.map(Fingerprint::new)))
            }
        }
    }
}
