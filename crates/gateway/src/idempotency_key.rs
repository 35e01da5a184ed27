//! The `Idempotency-Key` header, whose value is a key or that key as a quoted string (RFC 9651).
//!
//! Both spellings are stored without the quotes. Release 0.1 stored the header as it was sent, so
//! after an upgrade both spellings are looked up, until all of its keys have expired.

use std::{
    sync::atomic::{AtomicI64, Ordering},
    time::Duration,
};

use axum::{
    extract::FromRequestParts,
    http::{HeaderMap, HeaderValue, request::Parts},
};
use tailfold_client::{Client, core::DEFAULT_TIMEOUT};
use tailfold_protocol::{
    AppId, DeploymentId, DirectiveId, Error, Timestamp,
    limits::MAX_IDEMPOTENCY_KEY_BYTES,
    metadata::ExpectedState,
    quoted_string::{add_quotes, remove_quotes},
    records::{KeyQuery, KeyQueryBatch, KeyStatus},
    text::parse_duration,
    version::FormatVersion,
};

use crate::error::ApiError;

/// Covers the requests of release 0.1 that were in flight, and the differences between shard times.
const LOOKUP_MARGIN: Duration = Duration::from_hours(1);

pub(crate) struct IdempotencyKey {
    unquoted: Vec<u8>,
    is_quoted: bool,
}

impl IdempotencyKey {
    pub(crate) fn from_headers(headers: &HeaderMap) -> Result<Option<Self>, ApiError> {
        let mut values = headers.get_all("idempotency-key").into_iter();
        let Some(value) = values.next().map(|value| value.as_bytes()) else { return Ok(None) };
        let content = remove_quotes(value);
        let key = Self {
            is_quoted: content.is_some(),
            unquoted: content.unwrap_or_else(|| value.to_vec()),
        };
        if key.unquoted.is_empty() || values.next().is_some() {
            return Err(ApiError::new_invalid("the Idempotency-Key header is empty or repeated"));
        }
        Error::check_size("the idempotency key", key.unquoted.len(), MAX_IDEMPOTENCY_KEY_BYTES)?;
        Ok(Some(key))
    }
}

/// Refuses a retry whose first attempt's idempotency keys can expire before this one ends. The header
/// `Retry-Age` is the time since that attempt.
pub(crate) fn check_retry_age(client: &Client, headers: &HeaderMap) -> Result<(), Error> {
    let Some(value) = headers.get("retry-age") else { return Ok(()) };
    let age = parse_duration(&String::from_utf8_lossy(value.as_bytes()))?;
    let lifetime = client.get_cluster_map().retention.idempotency_key_lifetime;
    if age.saturating_add(DEFAULT_TIMEOUT) >= lifetime {
        return Err(Error::InvalidRequest(format!(
            "this retry is refused, because an earlier attempt can have saved the record under an \
             idempotency key that expires too soon: retry_age={age:?}, \
             append_timeout={DEFAULT_TIMEOUT:?}, idempotency_key_lifetime={lifetime:?}"
        )));
    }
    Ok(())
}

/// The identity of an administrative request: its `Idempotency-Key`, if any, and its query string.
/// The second field is its `Expected-Revision`.
pub(crate) struct ChangeKey(Option<Vec<u8>>, Option<ExpectedState>);

/// Parses the `revision` of an [`crate::status::ApplicationReport`].
fn parse_revision(value: &HeaderValue) -> Result<ExpectedState, ApiError> {
    let parse_ids = |(deployment, directive): (&str, &str)| {
        let deployment = DeploymentId(deployment.parse().ok()?);
        let (directive, repeated_at) = directive.split_once('.').unwrap_or((directive, "0"));
        Some(ExpectedState {
            deployment,
            directive: DirectiveId(directive.parse().ok()?),
            recovered_at: None,
            repeated_at: Some(Timestamp(repeated_at.parse().ok()?)),
        })
    };
    value.to_str().ok().and_then(|text| parse_ids(text.split_once('.')?)).ok_or_else(|| {
        ApiError::new_invalid(format!(
            "Expected-Revision={value:?} is not the revision of an application in GET /v1/apps"
        ))
    })
}

impl<S: Send + Sync> FromRequestParts<S> for ChangeKey {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let query = parts.uri.query().unwrap_or_default().as_bytes();
        let key = IdempotencyKey::from_headers(&parts.headers)?;
        let revision = parts.headers.get("expected-revision").map(parse_revision).transpose()?;
        Ok(Self(key.map(|key| [query, &key.unquoted].join(&b' ')), revision))
    }
}

impl ChangeKey {
    /// Returns a handle of `client` whose change has this identity.
    pub(crate) fn bind_client(&self, client: &Client) -> Client {
        let client =
            self.1.map_or_else(|| client.clone(), |state| client.with_expected_state(state));
        self.0.as_ref().map_or_else(|| client.clone(), |key| client.with_idempotency_key(key))
    }

    pub(crate) fn check_presence(&self, is_required: bool) -> Result<(), ApiError> {
        if is_required && self.0.is_none() {
            return Err(ApiError::new_invalid("idempotent=true needs an Idempotency-Key header"));
        }
        Ok(())
    }
}

/// Selects the spelling under which a key is appended.
#[derive(Default)]
pub(crate) struct SpellingResolver {
    /// The latest shard time that a lookup has returned.
    shard_time_us: AtomicI64,
}

impl SpellingResolver {
    pub(crate) async fn resolve_key(
        &self,
        client: &Client,
        app: AppId,
        key: &str,
        IdempotencyKey { unquoted, is_quoted }: IdempotencyKey,
    ) -> Result<Vec<u8>, Error> {
        let map = client.get_cluster_map();
        let key_expiry = Timestamp(self.shard_time_us.load(Ordering::Relaxed))
            .saturating_sub(map.retention.idempotency_key_lifetime + LOOKUP_MARGIN);
        if map.active_version > FormatVersion::V1
            && map.left_v1_at.is_none_or(|time| time < key_expiry)
        {
            return Ok(unquoted);
        }
        // The request's own spelling comes first, because release 0.1 can have stored both.
        let mut spellings = [unquoted.clone(), add_quotes(&unquoted)];
        spellings.rotate_left(is_quoted.into());
        let mut queries = KeyQueryBatch::default();
        for idempotency_key in &spellings {
            queries.push(&KeyQuery { app, key, idempotency_key, payload_hash: 0 });
        }
        for (spelling, status) in spellings.iter().zip(client.find_keys(&queries).await?) {
            match status {
                KeyStatus::Used { .. } => return Ok(spelling.clone()),
                KeyStatus::Unused { shard_time } => {
                    self.shard_time_us.fetch_max(shard_time.0, Ordering::Relaxed);
                }
            }
        }
        Ok(unquoted)
    }
}
