//! Tokens as the HTTP API and the command line take and show them.

use serde::{Deserialize, Serialize};
use tailfold_protocol::{
    Error, Timestamp,
    access::{Grant, NonIdempotentAppends, Permission, TokenRole},
    cluster::ClusterMap,
    text::{parse_duration, parse_time},
};

/// A token without its secret. It has either `role` or `permissions`.
#[derive(Deserialize, Serialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenDefinition {
    pub name: String,
    /// `admin`, `producer`, `consumer`, `auditor` or `deployer`.
    #[schema(value_type = Option<String>)]
    pub role: Option<TokenRole>,
    /// Any of `append`, `outputs` and `query`.
    #[schema(value_type = Vec<String>)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub permissions: Vec<Permission>,
    /// Restricts the token to one application.
    pub app: Option<String>,
    /// Restricts the token to the workloads whose key starts with this.
    #[serde(default)]
    pub key_prefix: String,
    /// The end of the token's validity, in RFC 3339.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_at: Option<String>,
    /// In a request, instead of `expires_at`: a duration such as `12h`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub expires_in: Option<String>,
    /// Whether its Kafka producers may append without idempotence.
    #[serde(default)]
    pub allow_non_idempotent: bool,
}

/// A change to an existing token.
#[derive(Deserialize, utoipa::ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TokenUpdate {
    /// Whether its Kafka producers may append without idempotence.
    pub allow_non_idempotent: bool,
}

/// The only time that a token's secret is shown.
#[derive(Serialize, utoipa::ToSchema)]
pub struct CreatedToken {
    pub name: String,
    pub token: String,
}

impl TokenDefinition {
    pub fn into_grant(self, now: Timestamp) -> Result<Grant, Error> {
        let Self {
            name,
            role,
            mut permissions,
            app,
            key_prefix,
            expires_at,
            expires_in,
            allow_non_idempotent,
        } = self;
        if role.is_some() != permissions.is_empty() {
            return Err(Error::InvalidRequest("a token needs either a role or permissions".into()));
        }
        permissions.sort();
        permissions.dedup();
        let expires_at = match (expires_at, expires_in) {
            (None, None) => None,
            (Some(time), None) => Some(parse_time(&time, None)?),
            (None, Some(duration)) => Some(now.saturating_add(parse_duration(&duration)?)),
            (Some(_), Some(_)) => {
                return Err(Error::InvalidRequest(
                    "pass expires_at or expires_in, not both".into(),
                ));
            }
        };
        let role = role.unwrap_or(TokenRole::Consumer);
        let non_idempotent_appends = match allow_non_idempotent {
            true => NonIdempotentAppends::Allowed,
            false => NonIdempotentAppends::Unspecified,
        };
        Ok(Grant { name, role, app, key_prefix, permissions, expires_at, non_idempotent_appends })
    }
}

impl From<&Grant> for TokenDefinition {
    fn from(grant: &Grant) -> Self {
        let Grant { name, role, app, key_prefix, permissions, expires_at, .. } = grant.clone();
        let (role, expires_at) =
            (permissions.is_empty().then_some(role), expires_at.map(|time| time.to_string()));
        Self {
            name,
            role,
            permissions,
            app,
            key_prefix,
            expires_at,
            expires_in: None,
            allow_non_idempotent: grant.allows_non_idempotent(),
        }
    }
}

/// Returns the grant of each token, by name.
pub fn list_grants(map: &ClusterMap) -> Vec<&Grant> {
    let mut grants: Vec<_> = map.tokens.values().collect();
    grants.sort_by_key(|grant| &grant.name);
    grants
}
