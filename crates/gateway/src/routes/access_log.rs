//! The access log.

use axum::response::Response;
use serde::Deserialize;
use tailfold_protocol::access::Action;

use super::{audit::parse_query_time, streams::create_lines_response};
use crate::{
    access::Caller, access_log::AccessLogEntry, error::ApiError, extract::Query, lines::LineEncoder,
};

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub(super) struct AccessLogParameters {
    /// Omits the entries whose last request is earlier.
    from: Option<String>,
    /// Omits the entries whose first request is later.
    to: Option<String>,
    /// The zone of times without an offset, such as `Europe/Berlin`.
    timezone: Option<String>,
}

/// Read who has read inputs and past states, and whose requests were refused
#[utoipa::path(
    get, path = "/v1/access-log", tag = "administration", params(AccessLogParameters),
    responses((status = 200, body = AccessLogEntry, content_type = "application/x-ndjson", description = "Oldest first"))
)]
pub(super) async fn read_access_log(
    caller: Caller,
    Query(AccessLogParameters { from, to, timezone }): Query<AccessLogParameters>,
) -> Result<Response, ApiError> {
    caller.authorize_cluster(Action::ReadAccessLog)?;
    let [from, to] = [from, to]
        .map(|time| time.map(|time| parse_query_time(&time, timezone.as_deref())).transpose());
    let mut encoder = LineEncoder::default();
    for entry in caller.gateway.audit_client.read_access_log(from?, to?).await? {
        encoder.write_object(&AccessLogEntry::from(entry));
    }
    Ok(create_lines_response(encoder.take_lines()))
}
