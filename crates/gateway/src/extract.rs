//! Request parsing whose failures have the API's error body.

use std::collections::BTreeSet;

use axum::{
    extract::{self, FromRequestParts},
    http::request::Parts,
};
use serde::{Deserialize, de::DeserializeOwned};
use tailfold_protocol::{
    DeploymentId,
    release::{AllowedChanges, ReleaseOptions},
};

use crate::error::ApiError;

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Path)]
pub(crate) struct AppPath {
    /// The application name.
    pub app: String,
}

#[derive(Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Path)]
pub(crate) struct WorkloadPath {
    /// The application name.
    pub app: String,
    /// The workload key, percent-encoded.
    pub key: String,
}

pub(crate) struct Path<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let result = extract::Path::from_request_parts(parts, state).await;
        Ok(Self(result.map_err(|rejection| ApiError::new_invalid(rejection.body_text()))?.0))
    }
}

pub(crate) struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let query = extract::Query::try_from_uri(&parts.uri).map_err(|rejection| {
            let cause = std::error::Error::source(&rejection).map(ToString::to_string);
            ApiError::new_invalid(format!("invalid query string: {}", cause.unwrap_or_default()))
        })?;
        Ok(Self(query.0))
    }
}

/// Removes the repeatable parameter `name`, which [`Query`] would refuse, and returns its values.
async fn take_parameter(parts: &mut Parts, name: &str) -> Result<Vec<String>, ApiError> {
    let Query::<Vec<(String, String)>>(pairs) = Query::from_request_parts(parts, &()).await?;
    let others = parts.uri.query().unwrap_or_default().split('&');
    let others: Vec<_> = others.filter(|pair| !pair.starts_with(&format!("{name}="))).collect();
    let uri = format!("{}?{}", parts.uri.path(), others.join("&"));
    parts.uri = uri.parse().map_err(|_| ApiError::new_invalid("invalid query string"))?;
    Ok(pairs.into_iter().filter(|(other, _)| other == name).map(|(_, value)| value).collect())
}

/// The values of the repeatable parameter `send_to`. It must precede [`Query`].
pub(crate) struct SendTo(pub Option<BTreeSet<String>>);

impl<S: Send + Sync> FromRequestParts<S> for SendTo {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        Ok(Self(ReleaseOptions::parse_send_to(&take_parameter(parts, "send_to").await?)?))
    }
}

/// The values of the repeatable parameter `allow_change`. It must precede [`Query`].
pub(crate) struct AllowChange(pub AllowedChanges);

impl<S: Send + Sync> FromRequestParts<S> for AllowChange {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        Ok(Self(AllowedChanges::parse(take_parameter(parts, "allow_change").await?)?))
    }
}

/// The values of the repeatable parameter `key`. It must precede [`Query`].
pub(crate) struct Keys(pub BTreeSet<String>);

impl<S: Send + Sync> FromRequestParts<S> for Keys {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        Ok(Self(take_parameter(parts, "key").await?.into_iter().collect()))
    }
}

/// The values of the repeatable parameter `delete`. It must precede [`Query`].
pub(crate) struct DeletedKeys(pub Vec<String>);

impl<S: Send + Sync> FromRequestParts<S> for DeletedKeys {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        Ok(Self(take_parameter(parts, "delete").await?))
    }
}

/// The header `Expected-Deployment`: the latest deployment before the first attempt of a release.
pub(crate) struct ExpectedDeployment(pub Option<DeploymentId>);

impl<S: Send + Sync> FromRequestParts<S> for ExpectedDeployment {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        let Some(value) = parts.headers.get("expected-deployment") else { return Ok(Self(None)) };
        let id = value.to_str().ok().and_then(|text| text.parse().ok()).ok_or_else(|| {
            ApiError::new_invalid(format!("Expected-Deployment={value:?} is not a deployment id"))
        })?;
        Ok(Self(Some(DeploymentId(id))))
    }
}

/// The query of an endpoint that has no parameters.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct NoParameters {}
