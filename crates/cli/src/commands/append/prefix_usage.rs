//! Ties an `--idempotency-prefix` to one sequence of records, which can only grow.
//!
//! The cluster stores the number and the hash of the records that any run may have sent. A run sends
//! a new record only after it has read the same ones, and has extended them by that record.

use anyhow::{bail, ensure};
use tailfold_client::{Client, block_on};
use tailfold_protocol::{
    AppId, Error,
    codec::encode_value,
    idempotency_prefix::{MAX_PREFIX_COUNT, PrefixExtension, PrefixRef, PrefixStatus},
    limits::MAX_KEY_BYTES,
    records::hash_payload,
};

pub(super) const EXPIRY_MESSAGE: &str = "an earlier run had this --idempotency-prefix, and its keys have expired \
    (their lifetime counts from the first run); compare the input with `tailfold read --inputs`, and append the \
    missing lines with another prefix";

/// How the records that this run has read relate to those of the other runs.
#[derive(Clone, Copy, PartialEq)]
enum Agreement {
    /// They start with all records of the other runs.
    Complete,
    /// They have yet to reach this hash. `record_count` is unknown before format version 5.
    Pending { hash: u64, record_count: Option<u64> },
    /// They have another hash at the end of the other runs' records.
    Different { record_count: u64 },
}

pub(super) struct PrefixUsage {
    client: Client,
    reference: PrefixRef,
    /// Release 0.4 named a prefix usage by the hash of its first record.
    reference_v4: PrefixRef,
    /// The token's key prefix, if a line names its workload and no earlier run has stored its records.
    unrecorded_scope: Option<String>,
    prefix: String,
    record_count: u64,
    /// Of the prefix and those records.
    hash: u64,
    /// The cluster's hash when this run last read it.
    stored_hash: Option<u64>,
    agreement: Agreement,
    /// For a pipe, each `hash` since `stored_hash`. A concurrent run can store one of them.
    unstored_hashes: Option<Vec<u64>>,
    /// Whether a record that looks new can be one whose key another run has used, and that has expired.
    needs_expiry_check: bool,
}

fn extend_hash(hash: u64, prefix: &str, key: &str, payload_hash: u64) -> u64 {
    hash_payload(&encode_value(&(hash, prefix, key, payload_hash)))
}

/// What identifies a prefix usage apart from its records.
pub(super) struct PrefixName {
    pub app: AppId,
    pub prefix: String,
    /// Whether the command line names the workload, which then has a prefix usage of its own.
    pub has_workload: bool,
}

impl PrefixName {
    /// `scope` is the workload's key, or the token's key prefix.
    fn build_reference(&self, scope: &str) -> PrefixRef {
        let &Self { app, ref prefix, has_workload } = self;
        let id = hash_payload(&encode_value(&(prefix, scope, has_workload)));
        // The suffix spreads the prefix usages of one scope over the shards, each of which has a limit.
        let mut key_in_scope = if has_workload { scope.into() } else { format!("{scope}#{id:x}") };
        key_in_scope.truncate(MAX_KEY_BYTES.max(scope.len()));
        PrefixRef { app, key: key_in_scope, id }
    }
}

impl PrefixUsage {
    /// Reads the prefix usage whose first record has `key` and `payload_hash`, and does not add that. Blocks.
    pub fn fetch(
        client: &Client,
        name @ &PrefixName { app, ref prefix, has_workload }: &PrefixName,
        (key, payload_hash): (&str, u64),
        is_pipe: bool,
    ) -> Result<Self, Error> {
        // The shortest permitted prefix of `key` is that of the token, so tenants share no prefix usage.
        let mut scope_bytes = if has_workload { key.len() } else { 0 };
        let (reference, status) = loop {
            let reference = name.build_reference(&key[..scope_bytes]);
            match block_on(client.find_prefix(&reference)) {
                Err(Error::PermissionDenied(_)) if scope_bytes < key.len() => {
                    scope_bytes = key.ceil_char_boundary(scope_bytes + 1);
                }
                result => break (reference, result?),
            }
        };
        let id = extend_hash(0, prefix, key, payload_hash);
        let reference_v4 = PrefixRef { app, key: key.into(), id };
        let earlier = match status.file_hash {
            Some(_) => status,
            None => block_on(client.find_prefix(&reference_v4))?,
        };
        let mut usage = Self {
            client: client.clone(),
            reference,
            reference_v4,
            unrecorded_scope: (!has_workload && earlier.file_hash.is_none())
                .then(|| key[..scope_bytes].into()),
            prefix: prefix.clone(),
            record_count: 0,
            hash: 0,
            stored_hash: status.file_hash,
            agreement: Agreement::Complete,
            unstored_hashes: is_pipe.then(Vec::new),
            needs_expiry_check: earlier.is_expired,
        };
        usage.expect_records(earlier);
        Ok(usage)
    }

    fn expect_records(&mut self, status: PrefixStatus) {
        let Some(hash) = status.file_hash else { return };
        self.needs_expiry_check = true;
        if !self.unstored_hashes.as_ref().is_some_and(|hashes| hashes.contains(&hash)) {
            self.agreement = Agreement::Pending { hash, record_count: status.record_count };
            self.update_agreement();
        }
    }

    fn update_agreement(&mut self) {
        let Agreement::Pending { hash, record_count } = self.agreement else { return };
        if hash == self.hash {
            self.agreement = Agreement::Complete;
        } else if let Some(record_count) = record_count.filter(|count| *count <= self.record_count)
        {
            self.agreement = Agreement::Different { record_count };
        }
    }

    pub fn add_record(&mut self, key: &str, payload_hash: u64) {
        self.hash = extend_hash(self.hash, &self.prefix, key, payload_hash);
        self.record_count += 1;
        if let (Agreement::Complete, Some(hashes)) = (self.agreement, &mut self.unstored_hashes) {
            hashes.push(self.hash);
        }
        self.update_agreement();
    }

    /// Returns the key prefix of the workloads that can have records of a run that stored no hash.
    pub fn get_unrecorded_scope(&self) -> Option<&str> {
        self.unrecorded_scope.as_deref()
    }

    /// Makes the next [`Self::store_records`] fail if the keys of an earlier run have expired.
    pub fn require_expiry_check(&mut self) {
        self.needs_expiry_check = true;
    }

    /// Call if lookups have found every record that this run has read and not stored.
    pub fn confirm_saved_records(&mut self) {
        self.needs_expiry_check &= self.agreement != Agreement::Complete;
    }

    /// Stores the records so far, after the lookups of their keys. Returns false if they must wait,
    /// because the input has yet to repeat those of another run. Blocks.
    pub fn store_records(&mut self) -> anyhow::Result<bool> {
        loop {
            if self.needs_expiry_check {
                for reference in [&self.reference, &self.reference_v4] {
                    ensure!(
                        !block_on(self.client.find_prefix(reference))?.is_expired,
                        EXPIRY_MESSAGE
                    );
                }
            }
            match self.agreement {
                Agreement::Complete => {}
                Agreement::Pending { .. } => return Ok(false),
                Agreement::Different { .. } => bail!(self.describe_difference()),
            }
            if self.stored_hash == Some(self.hash) {
                self.needs_expiry_check = false;
                self.unstored_hashes.iter_mut().for_each(Vec::clear);
                return Ok(true);
            }
            let extension = PrefixExtension {
                expected_hash: self.stored_hash,
                record_count: self.record_count,
            };
            let status =
                block_on(self.client.extend_prefix(&self.reference, self.hash, extension))?;
            ensure!(
                status.file_hash.is_some(),
                "the application has used {MAX_PREFIX_COUNT} idempotency prefixes in one shard within the audit horizon, which \
                 is the limit; pass --idempotency-field or --idempotency-key instead of --idempotency-prefix"
            );
            (self.stored_hash, self.needs_expiry_check) = (status.file_hash, false);
            if self.stored_hash != Some(self.hash) {
                self.expect_records(status);
            }
        }
    }

    /// Returns the error for an input that differs from the other runs' records, or ends before them.
    pub fn describe_difference(&self) -> String {
        let records = match self.agreement {
            Agreement::Pending { record_count: Some(count), .. }
            | Agreement::Different { record_count: count } => format!("{count} records"),
            _ => "records".into(),
        };
        format!(
            "the input does not start with the {records} that an earlier run with this --idempotency-prefix has read: \
             a line was inserted, removed or moved, a workload key was changed, or this is another input; restore the \
             earlier lines and put new ones at the end, or use another --idempotency-prefix for an unrelated input"
        )
    }
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::cluster::locate_shard;

    use super::*;

    #[test]
    fn prefix_usages_without_a_workload_are_spread_over_the_shards_within_their_scope() {
        for scope in ["", "tenant/", &"a".repeat(MAX_KEY_BYTES - 8)] {
            let mut usage_counts = [0; 8];
            for index in 0..800 {
                let prefix = format!("batch-{index}");
                let name = PrefixName { app: AppId::default(), prefix, has_workload: false };
                let PrefixRef { app, key, .. } = name.build_reference(scope);
                assert!(key.starts_with(scope) && key.len() <= MAX_KEY_BYTES, "{key}");
                usage_counts[locate_shard(8, app, &key).0 as usize] += 1;
            }
            assert!(usage_counts.iter().all(|count| *count > 50), "{usage_counts:?}");
        }
    }
}
