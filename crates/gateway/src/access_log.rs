//! The access log as the HTTP API and the command line show it, and the names of HTTP requests in it.

use axum::http::Method;
use percent_encoding::percent_decode_str;
use serde::Serialize;
use tailfold_protocol::access_log::{Access, AccessEntry, AccessTarget};

/// The equal requests of one token within one hour.
#[derive(Serialize, utoipa::ToSchema)]
pub struct AccessLogEntry {
    pub first_time: String,
    pub last_time: String,
    /// Null if the token was absent, unknown or revoked.
    pub token: Option<String>,
    pub token_id: Option<String>,
    /// `allowed` or `refused`.
    pub outcome: &'static str,
    /// Such as `inputs`, `state` or `export`.
    pub operation: String,
    pub app: Option<String>,
    /// A workload key or a key prefix. Null stands for any.
    pub key: Option<String>,
    pub request_count: u64,
}

impl From<AccessEntry> for AccessLogEntry {
    fn from((Access { author, is_refused, target }, tally): AccessEntry) -> Self {
        let (token, token_id) =
            author.map(|author| (author.name.to_string(), author.id.to_string())).unzip();
        Self {
            first_time: tally.first_time.to_string(),
            last_time: tally.last_time.to_string(),
            token,
            token_id,
            outcome: if is_refused { "refused" } else { "allowed" },
            operation: target.operation,
            app: target.app,
            key: target.key,
            request_count: tally.request_count,
        }
    }
}

/// Returns the last constant segment of the route pattern `route`, unless log nodes use another name.
pub(crate) fn name_operation<'a>(method: &Method, route: &'a str) -> &'a str {
    match (method, route.rsplit('/').find(|segment| !segment.starts_with('{'))) {
        (&Method::POST, Some("inputs")) => "append",
        (&Method::PUT, Some("apps")) => "deploy",
        (_, Some("tables" | "rows" | "versions")) => "table",
        (_, segment) => segment.unwrap_or(route),
    }
}

/// `path` has matched `route`.
pub(crate) fn describe_target(method: &Method, route: &str, path: &str) -> AccessTarget {
    let [app, key] = ["{app}", "{key}"].map(|name| {
        let (_, value) =
            route.split('/').zip(path.split('/')).find(|(pattern, _)| *pattern == name)?;
        Some(percent_decode_str(value).decode_utf8_lossy())
    });
    AccessTarget::new(name_operation(method, route), app.as_deref(), key.as_deref())
}
