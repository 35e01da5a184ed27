//! Checks that the token may append to every workload of a file.

use anyhow::Context;
use tailfold_client::{Client, block_on};
use tailfold_protocol::{
    AppId,
    records::{KeyQuery, KeyQueryBatch},
};

/// The least and the greatest workload key, each with the number of its first line. If both have a
/// token's key prefix, so does every key between them.
#[derive(Default)]
pub(super) struct KeyRange(Option<[(String, u64); 2]>);

impl KeyRange {
    pub(super) fn add_key(&mut self, key: &str, line_number: u64) {
        let create_bound = || (key.to_owned(), line_number);
        let [least, greatest] = self.0.get_or_insert_with(|| [create_bound(), create_bound()]);
        if key < least.0.as_str() {
            *least = create_bound();
        } else if key > greatest.0.as_str() {
            *greatest = create_bound();
        }
    }

    /// Blocks. A single workload needs no check, because a refusal then covers every record.
    pub(super) fn check_permission(self, client: &Client, app: AppId) -> anyhow::Result<()> {
        let bounds = self.0.filter(|[least, greatest]| least != greatest);
        for (key, line_number) in bounds.iter().flatten() {
            // A lookup needs the same permission as an append.
            let mut queries = KeyQueryBatch::default();
            queries.push(&KeyQuery { app, key, idempotency_key: b"0", payload_hash: 0 });
            block_on(client.find_keys(&queries)).with_context(|| format!("line {line_number}"))?;
        }
        Ok(())
    }
}
