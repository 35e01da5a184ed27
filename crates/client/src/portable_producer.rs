//! A producer whose sessions its caller keeps, so that any client can retry its appends.
//!
//! # Invariants
//!
//! - A shard's records are divided into parts by their content alone, and a part is sent only after
//!   its predecessor has a result. So a retry forms the same parts with the same sequences, whether
//!   it repeats all records with the old state or the failed ones with the new state.
//! - No record is sent in a session that the caller has yet to learn.

use std::{collections::BTreeMap, fmt, str::FromStr};

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD};
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    Error, GroupId, ProducerId, codec,
    shard::{Append, ShardRequest, ShardResponse},
};

use crate::{AppendError, Client, Receipt, RecordBatch, batch::Part};

/// The text of a producer without sessions.
pub const NEW_PRODUCER: &str = "new";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Session {
    producer: ProducerId,
    next_sequence: u64,
}

/// A producer's sessions. Its text form is valid at any client of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PortableProducer {
    secret: u64,
    sessions: BTreeMap<GroupId, Session>,
}

impl PortableProducer {
    /// Appends `batch`, and returns one result for each record. `None` means that the record's shard
    /// had no session, and now has one.
    ///
    /// Afterwards, append exactly the records that are `None` or that failed transiently, or
    /// discard the producer.
    pub async fn append_batch(
        &mut self,
        client: &Client,
        batch: RecordBatch,
    ) -> Vec<Option<Result<Receipt, AppendError>>> {
        let (mut parts, has_idempotency_key) = batch.into_parts();
        parts.sort_by_key(|part| part.shard);
        let shards = parts.chunk_by_mut(|left, right| left.shard == right.shard);
        let appends = shards.map(async |parts| {
            let mut session = self.sessions.get(&parts[0].shard).copied();
            let results = self.append_parts(client, &mut session, parts).await;
            (parts, session, results)
        });
        let mut results = vec![None; has_idempotency_key.len()];
        for (parts, session, shard_results) in join_all(appends).await {
            let had_session = self.sessions.contains_key(&parts[0].shard);
            self.sessions.extend(session.map(|session| (parts[0].shard, session)));
            for (index, result) in parts.iter().flat_map(|part| &part.indexes).zip(shard_results) {
                // The session identifies a record in each attempt that a transient error asks for.
                let is_transient = matches!(
                    result,
                    Err(AppendError::NotSaved(
                        Error::Unavailable(_)
                            | Error::Overloaded(_)
                            | Error::NotLeader { .. }
                            | Error::OutcomeUnknown(_)
                    ))
                );
                let has_key = has_idempotency_key[*index as usize] || (had_session && is_transient);
                results[*index as usize] =
                    Some(result.map_err(|error| error.into_record_error(has_key)));
            }
        }
        results
    }

    /// Returns a result for each record of one shard's `parts`, or none if it opens `session`.
    async fn append_parts(
        &self,
        client: &Client,
        session: &mut Option<Session>,
        parts: &mut [Part],
    ) -> Vec<Result<Receipt, AppendError>> {
        let (shard, secret) = (parts[0].shard, self.secret);
        let record_count = parts.iter().map(|part| part.indexes.len()).sum();
        let Some(session) = session else {
            let response =
                client.request_shard(shard, ShardRequest::OpenPortableProducer { secret });
            let response = response.await;
            return match response
                .and_then(|response| expect_variant!(response, ShardResponse::Producer))
            {
                Ok(producer) => {
                    *session = Some(Session { producer, next_sequence: 0 });
                    Vec::new()
                }
                Err(error) => vec![Err(AppendError::NotSaved(error)); record_count],
            };
        };
        let (first_sequence, mut results) =
            (session.next_sequence, Vec::with_capacity(record_count));
        for part in parts {
            let append = Append {
                producer: session.producer,
                sequence: session.next_sequence,
                first_unacknowledged_sequence: first_sequence,
                records: std::mem::take(&mut part.records),
                secret,
                ..Append::default()
            };
            let response = client.request_shard(shard, ShardRequest::Append(append)).await;
            match response.and_then(|response| expect_variant!(response, ShardResponse::Appended)) {
                Ok(result) => {
                    let convert = |outcome| Receipt::from_outcome(outcome, result.timestamp);
                    results.extend(result.outcomes.into_iter().map(convert));
                    session.next_sequence += 1;
                }
                Err(error) => {
                    if let Error::OutcomeUnknown(_) = error {
                        let unknown = Err(AppendError::OutcomeUnknown(error.clone()));
                        results.resize(results.len() + part.indexes.len(), unknown);
                    }
                    results.resize(record_count, Err(AppendError::NotSaved(error)));
                    break;
                }
            }
        }
        results
    }
}

impl fmt::Display for PortableProducer {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&URL_SAFE_NO_PAD.encode(codec::encode_value(self)))
    }
}

impl FromStr for PortableProducer {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        if text == NEW_PRODUCER {
            return Ok(Self {
                secret: rand::random_range(1..=u64::MAX),
                sessions: BTreeMap::new(),
            });
        }
        let bytes = URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
        // The sessions of all other producers have the secret 0.
        codec::decode_value(&bytes).ok().filter(|producer: &Self| producer.secret != 0).ok_or_else(
            || {
                Error::InvalidRequest(format!(
                    "invalid producer: pass {NEW_PRODUCER:?}, or the value that an append returned"
                ))
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_its_own_text_and_refuses_the_secret_of_ordinary_sessions() {
        let mut producer: PortableProducer = NEW_PRODUCER.parse().unwrap();
        producer.sessions.insert(GroupId(3), Session { producer: ProducerId(7), next_sequence: 9 });
        assert_eq!(producer.to_string().parse(), Ok(producer.clone()));
        let ordinary = PortableProducer { secret: 0, ..producer }.to_string();
        for text in [&ordinary, "", "old", "%"] {
            assert!(text.parse::<PortableProducer>().is_err(), "{text}");
        }
    }
}
