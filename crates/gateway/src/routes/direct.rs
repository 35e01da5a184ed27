//! Calls the handlers of single appends and live queries without the router, whose boxed layers add
//! about a tenth to their cost. The router serves the same routes, and gets each path with a percent sign.

use std::sync::Arc;

use axum::{
    extract::{FromRequestParts, Request},
    http::Method,
    response::{IntoResponse, Response},
};

use super::{append::append_input, observation::Observation, query::query_state};
use crate::{
    access::Caller,
    extract::{Path, Query, WorkloadPath},
    node::Gateway,
};

pub(crate) enum DirectRoute {
    Append(WorkloadPath),
    Query(WorkloadPath),
}

impl DirectRoute {
    pub(crate) fn find(method: &Method, path: &str) -> Option<Self> {
        let (app, rest) = path.strip_prefix("/v1/apps/")?.split_once('/')?;
        let (key, resource) = rest.strip_prefix("workloads/")?.split_once('/')?;
        let create_route = match (method, resource) {
            _ if app.is_empty() || key.is_empty() || path.contains('%') => return None,
            (&Method::POST, "inputs") => Self::Append,
            (&Method::GET, "query") => Self::Query,
            _ => return None,
        };
        Some(create_route(WorkloadPath { app: app.into(), key: key.into() }))
    }

    pub(crate) async fn handle_request(self, gateway: &Arc<Gateway>, request: Request) -> Response {
        let observation = Observation::start(&request);
        let (mut parts, body) = request.into_parts();
        let caller = Caller::from_request_parts(&mut parts, gateway).await;
        let (route, response) = match self {
            Self::Append(path) => {
                let query = Query::from_request_parts(&mut parts, gateway).await;
                let result =
                    append_input(caller, Ok(Path(path)), query, Request::from_parts(parts, body));
                ("/v1/apps/{app}/workloads/{key}/inputs", result.await.into_response())
            }
            Self::Query(path) => {
                let query = Query::from_request_parts(&mut parts, gateway).await;
                let result = async { query_state(caller?, Path(path), query?).await };
                ("/v1/apps/{app}/workloads/{key}/query", result.await.into_response())
            }
        };
        observation.complete_response(gateway, route, response)
    }
}
