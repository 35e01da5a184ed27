//! Tokens and the permissions that they grant. Log nodes and gateways share these checks.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Digest, Error, Timestamp, version::FormatVersion};

/// A bearer token. `Debug` does not print it.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token(pub String);

impl Token {
    /// Returns the hash under which the cluster stores the token's [`Grant`].
    pub fn compute_hash(&self) -> Digest {
        Digest::from_content(self.0.as_bytes())
    }
}

impl fmt::Debug for Token {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Token(redacted)")
    }
}

/// A named set of [`Action`]s.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TokenRole {
    Admin,
    Producer,
    Consumer,
    Auditor,
    /// Since format version 5. Its trial runs of a module need the rights of an auditor.
    Deployer,
}

/// A right that a token can combine with others instead of having a role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Permission {
    Append,
    Outputs,
    Query,
}

impl Permission {
    fn get_action(self) -> Action {
        match self {
            Self::Append => Action::Append,
            Self::Outputs => Action::ReadOutputs,
            Self::Query => Action::Query,
        }
    }
}

/// What a request does, for authorization.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Append,
    /// Read outputs and subscribe.
    ReadOutputs,
    /// Run the guest's `query` on the current state.
    Query,
    /// Read inputs, snapshots, modules and states.
    Audit,
    ReadAccessLog,
    /// Read the positions of workloads and the health of the cluster.
    Describe,
    /// Deploy, promote, roll back and try modules.
    Deploy,
    /// Change an application in any other way, or the cluster.
    Administer,
}

/// `str::starts_with` for a check that runs once per record. An empty `String` has a dangling
/// pointer, on which glibc's AVX-512 `memcmp` takes 110 ns. See journal/http-api.md.
#[inline]
pub fn has_prefix(key: &str, prefix: &str) -> bool {
    prefix.is_empty() || key.starts_with(prefix)
}

/// What an action touches.
#[derive(Clone, Copy, Debug)]
pub enum Scope<'a> {
    Cluster,
    /// An application's deployments, but no workload's data.
    Application(&'a str),
    /// Every workload of an application whose key starts with `key_prefix`.
    Workloads {
        app: &'a str,
        key_prefix: &'a str,
    },
}

impl fmt::Display for Scope<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Cluster => formatter.write_str("the cluster"),
            Self::Application(app) => write!(formatter, "application {app:?}"),
            Self::Workloads { app, key_prefix } => {
                write!(formatter, "key prefix {key_prefix:?} of application {app:?}")
            }
        }
    }
}

/// Whether a token's Kafka producers may append without idempotence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NonIdempotentAppends {
    /// Allowed for a token that was created before format version 3. From that version, the cluster
    /// stores a new token with `Refused` instead.
    #[default]
    Unspecified,
    Allowed,
    Refused,
}

/// The role and the scope of one token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// Identifies the token in the administration log and for revocation.
    pub name: String,
    pub role: TokenRole,
    /// `None` grants every application.
    pub app: Option<String>,
    /// Empty grants every key.
    pub key_prefix: String,
    /// Unless it is empty, the token has exactly these rights, and `role` is ignored.
    #[serde(default, with = "crate::version::since_v2")]
    pub permissions: Vec<Permission>,
    #[serde(default, with = "crate::version::since_v2")]
    pub expires_at: Option<Timestamp>,
    #[serde(default, with = "crate::version::since_v3")]
    pub non_idempotent_appends: NonIdempotentAppends,
}

impl Grant {
    pub fn new_admin(name: impl Into<String>) -> Self {
        Self {
            name: name.into(),
            role: TokenRole::Admin,
            app: None,
            key_prefix: String::new(),
            permissions: Vec::new(),
            expires_at: None,
            non_idempotent_appends: NonIdempotentAppends::Unspecified,
        }
    }

    /// Returns the grant as a cluster in `active_version` stores it for a new token.
    pub fn apply_defaults(mut self, active_version: FormatVersion) -> Self {
        if active_version >= FormatVersion::V3
            && self.non_idempotent_appends == NonIdempotentAppends::Unspecified
        {
            self.non_idempotent_appends = NonIdempotentAppends::Refused;
        }
        self
    }

    pub fn allows_non_idempotent(&self) -> bool {
        self.non_idempotent_appends != NonIdempotentAppends::Refused
    }

    /// Returns whether the token may learn that `app` can send to `receiver`. A replay of `app`
    /// depends on its receivers.
    pub fn can_describe_receiver(&self, app: &str, receiver: &str) -> bool {
        self.authorize_action(Action::Audit, Scope::Application(app)).is_ok()
            || self.authorize_action(Action::Describe, Scope::Application(receiver)).is_ok()
    }

    pub fn has_expired(&self, time: Timestamp) -> bool {
        self.expires_at.is_some_and(|expires_at| expires_at <= time)
    }

    /// Returns the role, or the permissions separated by commas, as users write them.
    pub fn describe_rights(&self) -> String {
        let names: Vec<_> = self.permissions.iter().map(|name| format!("{name:?}")).collect();
        if names.is_empty() { format!("{:?}", self.role) } else { names.join(",") }.to_lowercase()
    }

    fn permits_action(&self, action: Action) -> bool {
        if !self.permissions.is_empty() {
            return action == Action::Describe
                || self.permissions.iter().any(|permission| permission.get_action() == action);
        }
        matches!(
            (self.role, action),
            (TokenRole::Admin, _)
                | (_, Action::Describe)
                | (TokenRole::Producer, Action::Append)
                | (TokenRole::Consumer, Action::ReadOutputs)
                | (
                    TokenRole::Auditor | TokenRole::Deployer,
                    Action::ReadOutputs | Action::Query | Action::Audit
                )
                | (TokenRole::Auditor, Action::ReadAccessLog)
                | (TokenRole::Deployer, Action::Deploy)
        )
    }

    /// Returns whether the grant covers every application and key.
    pub fn is_unscoped(&self) -> bool {
        self.app.is_none() && self.key_prefix.is_empty()
    }

    /// Like [`Self::authorize_action`], for all that the grant covers.
    pub fn authorize_own_scope(&self, action: Action) -> Result<(), Error> {
        let app = self.app.as_deref().unwrap_or("*");
        self.authorize_action(action, Scope::Workloads { app, key_prefix: &self.key_prefix })
    }

    /// Returns `PermissionDenied` unless the role permits `action` and the grant covers `scope`.
    pub fn authorize_action(&self, action: Action, scope: Scope<'_>) -> Result<(), Error> {
        let covers_app = |app: &str| self.app.as_deref().is_none_or(|granted| granted == app);
        let scope_permits = match scope {
            Scope::Cluster => self.is_unscoped(),
            // A deployment changes every workload of its application.
            Scope::Application(app) => {
                covers_app(app)
                    && (!matches!(action, Action::Deploy | Action::Administer)
                        || self.key_prefix.is_empty())
            }
            Scope::Workloads { app, key_prefix } => {
                covers_app(app) && has_prefix(key_prefix, &self.key_prefix)
            }
        };
        if self.permits_action(action) && scope_permits {
            return Ok(());
        }
        Err(Error::PermissionDenied(format!(
            "token {:?} (rights={}, app={}, key_prefix={:?}) does not permit {action:?} on {scope}",
            self.name,
            self.describe_rights(),
            self.app.as_deref().unwrap_or("*"),
            self.key_prefix,
        )))
    }
}
