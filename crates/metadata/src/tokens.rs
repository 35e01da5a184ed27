//! The changes to the cluster map's tokens.

use std::collections::BTreeSet;

use tailfold_protocol::{
    Digest, Error, Timestamp,
    access::{Action, Grant, NonIdempotentAppends, Scope},
    author::TokenId,
    cluster::{ClusterMap, TokenTable},
    limits::MAX_KEY_BYTES,
    version::FormatVersion,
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
    if map.tokens.contains_key(&token_hash) || map.tokens.find_by_name(name).is_some() {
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
    let id = describe_id(map, &token_hash);
    Ok(format!(
        "created token {name} with {rights}, app={app}, key_prefix={key_prefix:?}{expiry}{option}{id}"
    ))
}

/// Returns the id that inputs record beside the token's name, from format version 5.
fn describe_id(map: &ClusterMap, token_hash: &Digest) -> String {
    match map.active_version >= FormatVersion::V5 {
        true => format!(", token_id={}", TokenId::from_hash(token_hash)),
        false => String::new(),
    }
}

pub fn update_token(
    map: &mut ClusterMap,
    name: &str,
    allow_non_idempotent: bool,
) -> Result<String, Error> {
    let (hash, grant) = find_token(map, name)?;
    let non_idempotent_appends = match allow_non_idempotent {
        true => NonIdempotentAppends::Allowed,
        false => NonIdempotentAppends::Refused,
    };
    map.tokens.insert(hash, Grant { non_idempotent_appends, ..grant });
    Ok(format!("set allow_non_idempotent={allow_non_idempotent} on token {name}"))
}

fn find_token(map: &ClusterMap, name: &str) -> Result<(Digest, Grant), Error> {
    let found = map.tokens.find_by_name(name).map(|(hash, grant)| (hash, grant.clone()));
    found.ok_or_else(|| Error::NotFound(format!("token {name:?}")))
}

pub fn revoke_token(map: &mut ClusterMap, name: &str) -> Result<String, Error> {
    let (hash, _) = find_token(map, name)?;
    map.tokens.remove(&hash);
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

/// The expiries of the tokens in the last map that it has seen.
#[derive(Default)]
pub struct ExpiryIndex {
    tokens: TokenTable,
    expiries: BTreeSet<(Timestamp, Digest)>,
}

impl ExpiryIndex {
    pub fn find_next_expiry(&mut self, map: &ClusterMap) -> Option<Timestamp> {
        let earlier = std::mem::replace(&mut self.tokens, map.tokens.clone());
        for (hash, grant) in map.tokens.list_changes(&earlier) {
            let get_entry = |grant: Option<&Grant>| Some((grant?.expires_at?, *hash));
            if let Some(entry) = get_entry(earlier.get(hash)) {
                self.expiries.remove(&entry);
            }
            self.expiries.extend(get_entry(grant));
        }
        self.expiries.first().map(|(time, _)| *time)
    }
}

pub fn expire_tokens(map: &mut ClusterMap, time: Timestamp) -> String {
    let expired = map.tokens.iter().filter(|(_, grant)| grant.has_expired(time));
    let hashes = Vec::from_iter(expired.map(|(hash, _)| *hash));
    let names =
        Vec::from_iter(hashes.iter().filter_map(|hash| Some(map.tokens.remove(hash)?.name)));
    format!("removed expired tokens {}", names.join(", "))
}
