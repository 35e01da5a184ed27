//! Records each request by its route pattern, which contains no key, and adds common headers.

use std::{cell::RefCell, sync::Arc, time::Instant};

use axum::{
    body::HttpBody,
    extract::{MatchedPath, Request, State},
    http::{HeaderValue, Method, StatusCode, Uri, header},
    middleware::Next,
    response::Response,
};
use foldhash::HashMap;
use metrics::{Counter, Histogram};
use tailfold_protocol::{access_log::Access, author::Author};

use crate::{access::parse_token, access_log::describe_target, node::Gateway};

/// The recorder finds a series under a lock that all threads share.
#[derive(Default)]
struct SeriesCache {
    /// By method and route.
    durations: HashMap<&'static str, HashMap<String, Histogram>>,
    responses: HashMap<StatusCode, Counter>,
}

thread_local! {
    static SERIES: RefCell<SeriesCache> = RefCell::default();
}

pub(super) struct Observation {
    started_at: Instant,
    method: &'static str,
    has_body: bool,
    /// What the access log needs if the request is refused.
    request: (Method, Uri, Option<HeaderValue>),
}

impl Observation {
    pub fn start(request: &Request) -> Self {
        let method =
            ["GET", "POST", "PUT", "DELETE"].into_iter().find(|name| request.method() == *name);
        Self {
            started_at: Instant::now(),
            method: method.unwrap_or("other"),
            has_body: !request.body().is_end_stream(),
            request: (
                request.method().clone(),
                request.uri().clone(),
                request.headers().get(header::AUTHORIZATION).cloned(),
            ),
        }
    }

    fn record_refusal(&self, gateway: &Gateway, route: &str) {
        let ((method, uri, authorization), map) = (&self.request, gateway.client.get_cluster_map());
        let author = parse_token(authorization.as_ref()).and_then(|token| {
            let token_hash = token.compute_hash();
            Some(Author::new(&token_hash, &map.tokens.get(&token_hash)?.name))
        });
        gateway.client.record_refusal(Access::new_refusal(
            author,
            describe_target(method, route, uri.path()),
        ));
    }

    pub fn complete_response(
        self,
        gateway: &Gateway,
        route: &str,
        mut response: Response,
    ) -> Response {
        if matches!(response.status(), StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) {
            self.record_refusal(gateway, route);
        }
        let (method, status, elapsed) = (self.method, response.status(), self.started_at.elapsed());
        tracing::debug!(method, route, status = status.as_u16(), ?elapsed, "handled a request");
        SERIES.with_borrow_mut(|SeriesCache { durations, responses }| {
            let durations = durations.entry(method).or_default();
            if !durations.contains_key(route) {
                let histogram = metrics::histogram!(
                    "tailfold_http_request_seconds", "method" => method, "route" => route.to_owned()
                );
                durations.insert(route.to_owned(), histogram);
            }
            durations[route].record(elapsed);
            let counter = responses.entry(status).or_insert_with(|| {
                let status = status.as_str().to_owned();
                metrics::counter!("tailfold_http_responses_total", "status" => status)
            });
            counter.increment(1);
        });

        let headers = response.headers_mut();
        headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
        headers.entry(header::CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
        // A refusal can leave the body unread, and then the connection cannot be reused.
        if self.has_body && !status.is_success() && status != StatusCode::CONFLICT {
            headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        response
    }
}

pub(super) async fn observe_request(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
    next: Next,
) -> Response {
    let observation = Observation::start(&request);
    let pattern = request.extensions().get::<MatchedPath>().cloned();
    let route = pattern.as_ref().map_or("unknown", MatchedPath::as_str);
    observation.complete_response(&gateway, route, next.run(request).await)
}
