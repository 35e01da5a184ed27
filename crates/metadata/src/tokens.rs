//! The changes to the cluster map's tokens.

use tailfold_protocol::{
    Digest, Error, Timestamp,
    access::{Action, Grant, NonIdempotentAppends, Scope},
    cluster::ClusterMap,
    limits::MAX_KEY_BYTES,
};

use crate::state::check_name;

pub fn create_token(
    map: &mut ClusterMap,
    token_hash: Digest,
    grant: &Grant,
    time: Timestamp,
) -> Result<String, Error> {
    let Grant { name, role, app, key_prefix, permissions, expires_at, non_idempotent_appends } =
        grant;
    check_name("token", name)?;
    app.as_ref().map_or(Ok(()), |app| check_name("application", app))?;
    Error::check_size("the key prefix", key_prefix.len(), MAX_KEY_BYTES)?;
    if map.tokens.contains_key(&token_hash) || map.tokens.values().any(|other| other.name == *name)
    {
        return Err(Error::InvalidRequest(format!("token {name:?} already exists")));
    }
    let expiry = expires_at.map(|time| format!(", expires_at={time}")).unwrap_or_default();
    if grant.has_expired(time) {
        return Err(Error::InvalidRequest(format!(
            "the expiry is in the past: time={time}{expiry}"
        )));
    }
    map.tokens.insert(token_hash, grant.clone().apply_defaults(map.active_version));
    let app = app.as_deref().unwrap_or("*");
    let rights = match permissions.is_empty() {
        true => format!("role={role:?}"),
        false => format!("permissions={}", grant.describe_rights()),
    };
    let is_allowed = *non_idempotent_appends == NonIdempotentAppends::Allowed;
    let option = if is_allowed { ", allow_non_idempotent=true" } else { "" };
    Ok(format!(
        "created token {name} with {rights}, app={app}, key_prefix={key_prefix:?}{expiry}{option}"
    ))
}

pub fn update_token(
    map: &mut ClusterMap,
    name: &str,
    allow_non_idempotent: bool,
) -> Result<String, Error> {
    let grant = map.tokens.values_mut().find(|grant| grant.name == name);
    grant.ok_or_else(|| Error::NotFound(format!("token {name:?}")))?.non_idempotent_appends =
        if allow_non_idempotent {
            NonIdempotentAppends::Allowed
        } else {
            NonIdempotentAppends::Refused
        };
    Ok(format!("set allow_non_idempotent={allow_non_idempotent} on token {name}"))
}

pub fn revoke_token(map: &mut ClusterMap, name: &str) -> Result<String, Error> {
    if !map.tokens.values().any(|grant| grant.name == name) {
        return Err(Error::NotFound(format!("token {name:?}")));
    }
    map.tokens.retain(|_, grant| grant.name != name);
    let is_permanent_admin = |grant: &Grant| {
        grant.expires_at.is_none()
            && grant.authorize_action(Action::Administer, Scope::Cluster).is_ok()
    };
    if !map.tokens.values().any(is_permanent_admin) {
        return Err(Error::InvalidRequest(format!(
            "token {name:?} is the last unscoped admin token; create another first"
        )));
    }
    Ok(format!("revoked token {name}"))
}

pub fn find_next_expiry(map: &ClusterMap) -> Option<Timestamp> {
    map.tokens.values().filter_map(|grant| grant.expires_at).min()
}

pub fn expire_tokens(map: &mut ClusterMap, time: Timestamp) -> String {
    let expired = map.tokens.extract_if(.., |_, grant| grant.has_expired(time));
    let names: Vec<_> = expired.map(|(_, grant)| grant.name).collect();
    format!("removed expired tokens {}", names.join(", "))
}
