//! Canaries, withdrawals and rollbacks: which of an application's deployments a workload enters.
//!
//! Deployments are immutable. A promotion or a rollback is a new deployment that copies an earlier
//! one, so a workload's deployment ids only increase.
//!
//! # Invariants
//!
//! - An application's first deployment is not a canary.
//! - A canary withdraws nothing, so every workload has a deployment after each withdrawn one.

mod allowed_changes;

use std::{collections::BTreeSet, fmt};

use serde::{Deserialize, Serialize};

pub use self::allowed_changes::{AllowedChanges, QUERY_PREFIX, WILDCARD, format_pointer};
use crate::{
    DeploymentId, Digest, Error, access::Grant, deployment::Deployment, fault::FaultPolicy,
    limits::MAX_KEY_BYTES, version::FormatVersion,
};

const MILLION: u32 = 1_000_000;
const MAX_CANARY_KEY_COUNT: usize = 1000;
const MAX_RECEIVER_COUNT: usize = 1000;
/// Differs from every seed of `ClusterMap::locate_shard`, so that a canary spans all shards.
const CANARY_SEED: u64 = u64::MAX;
/// A page of deployments ends at the one that reaches this size.
const PAGE_BYTES: usize = 1 << 20;
/// An upper bound on the encoding of a deployment without its lists.
const FIXED_DEPLOYMENT_BYTES: usize = 256;

/// The workloads that a staged deployment governs: `keys`, and a share of all others by hash. A
/// larger share includes every key of a smaller one.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Canary {
    pub parts_per_million: u32,
    pub keys: BTreeSet<String>,
}

impl Canary {
    /// Returns `None` if neither a percentage, such as `0.5%`, nor a key is given.
    pub fn parse(percentage: Option<&str>, keys: &[String]) -> Result<Option<Self>, Error> {
        let parse_share = |text: &str| {
            let percent = text.strip_suffix('%').unwrap_or(text).trim().parse::<f64>().ok();
            let percent = percent.filter(|percent| (0.0001..=100.0).contains(percent));
            percent.map(|percent| (percent * 10_000.0).round() as u32).ok_or_else(|| {
                Error::InvalidRequest(format!(
                    "invalid canary {text:?}: expected a percentage from 0.0001% to 100%"
                ))
            })
        };
        let parts_per_million = percentage.map_or(Ok(0), parse_share)?;
        let canary = Self { parts_per_million, keys: keys.iter().cloned().collect() };
        canary.check_limits()?;
        Ok((canary != Self::default()).then_some(canary))
    }

    pub fn check_limits(&self) -> Result<(), Error> {
        if self.keys.len() > MAX_CANARY_KEY_COUNT {
            return Err(Error::InvalidRequest(format!(
                "the canary has too many keys: key_count={}, limit={MAX_CANARY_KEY_COUNT}",
                self.keys.len()
            )));
        } else if self.keys.contains("") {
            return Err(Error::InvalidRequest("a canary key is empty".into()));
        }
        self.keys
            .iter()
            .try_for_each(|key| Error::check_size("a canary key", key.len(), MAX_KEY_BYTES))
    }

    /// Removes the keys outside the prefix of `grant`.
    pub fn restrict_to_scope(&mut self, grant: &Grant) {
        self.keys.retain(|key| key.starts_with(&grant.key_prefix));
    }

    pub fn includes_key(&self, key: &str) -> bool {
        let hash = xxhash_rust::xxh3::xxh3_64_with_seed(key.as_bytes(), CANARY_SEED);
        hash % u64::from(MILLION) < self.parts_per_million.into() || self.keys.contains(key)
    }
}

impl fmt::Display for Canary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let percent = f64::from(self.parts_per_million) / 10_000.0;
        match (self.parts_per_million, &self.keys) {
            (0, keys) => write!(formatter, "the keys {keys:?}"),
            (_, keys) if keys.is_empty() => write!(formatter, "{percent}% of the keys"),
            (_, keys) => write!(formatter, "{percent}% of the keys and {keys:?}"),
        }
    }
}

/// How a module is released.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReleaseOptions {
    pub fault_policy: FaultPolicy,
    pub canary: Option<Canary>,
    /// The other applications that the module may send to. `None` keeps the latest deployment's.
    pub send_to: Option<BTreeSet<String>>,
    /// See [`Deployment::allows_state_change`].
    #[serde(default, with = "crate::version::since_v3")]
    pub allows_state_change: bool,
    /// See [`Deployment::allowed_changes`].
    #[serde(default, with = "crate::version::since_v5")]
    pub allowed_changes: AllowedChanges,
    /// See [`Deployment::starts_import`]. Refused for an existing application unless its import is open.
    #[serde(default, with = "crate::version::since_v5")]
    pub starts_import: bool,
}

impl ReleaseOptions {
    /// Returns the applications of `send_to`. The deploying token must be able to append to each.
    pub fn list_receivers(&self) -> impl Iterator<Item = &str> {
        self.send_to.iter().flatten().map(String::as_str)
    }

    /// Converts the values of an option, each a list with commas. An empty value names no application.
    pub fn parse_send_to(values: &[String]) -> Result<Option<BTreeSet<String>>, Error> {
        let names = values.iter().flat_map(|value| value.split(',')).map(str::trim);
        let names: BTreeSet<_> = names.filter(|name| !name.is_empty()).map(String::from).collect();
        if names.len() > MAX_RECEIVER_COUNT {
            return Err(Error::InvalidRequest(format!(
                "send_to names too many applications: count={}, limit={MAX_RECEIVER_COUNT}",
                names.len()
            )));
        }
        Ok((!values.is_empty()).then_some(names))
    }
}

/// Returns about the encoded size of `deployment`. The result is the same in every format version.
pub fn measure_deployment(deployment: &Deployment) -> usize {
    let Deployment { canary, send_to, withdraws, allowed_changes, .. } = deployment;
    FIXED_DEPLOYMENT_BYTES
        + allowed_changes.measure_paths()
        + measure_names(canary.as_ref(), send_to)
        + size_of_val(&withdraws[..])
}

/// Returns about the encoded size of the keys of `canary` and of the names in `send_to`.
pub fn measure_names(canary: Option<&Canary>, send_to: &BTreeSet<String>) -> usize {
    let keys = canary.into_iter().flat_map(|canary| &canary.keys);
    keys.chain(send_to).map(|name| name.len() + 2).sum()
}

/// Returns the length of the first page of `deployments`, or `None` if they do not fill one.
pub fn find_page_length<'a>(
    deployments: impl IntoIterator<Item = &'a Deployment>,
) -> Option<usize> {
    let mut size_bytes = 0;
    let last_index = deployments.into_iter().position(|deployment| {
        size_bytes += measure_deployment(deployment);
        size_bytes >= PAGE_BYTES
    });
    last_index.map(|index| index + 1)
}

/// Instrumentation can differ between releases, so equal sources count as well.
fn have_same_module(left: &Deployment, right: &Deployment) -> bool {
    left.module_hash == right.module_hash
        || (left.source_hash == right.source_hash && left.source_hash != Digest::default())
}

/// The deployments of one application, oldest first. There is at least one.
#[derive(Clone, Copy)]
pub struct Releases<'a>(pub &'a [Deployment]);

impl<'a> Releases<'a> {
    pub fn get_deployment(self, id: DeploymentId) -> &'a Deployment {
        &self.0[id.0 as usize - 1]
    }

    /// Returns whether a deployment before `deployment` has its module.
    pub fn repeats_module(&self, deployment: &Deployment) -> bool {
        let mut earlier = self.0.iter().take_while(|other| other.id < deployment.id);
        earlier.any(|other| other.module_hash == deployment.module_hash)
    }

    pub fn list_after(self, id: DeploymentId) -> &'a [Deployment] {
        &self.0[id.0 as usize..]
    }

    /// Returns the latest deployment that is not a canary, or else the first.
    pub fn get_stable(self) -> &'a Deployment {
        self.0.iter().rfind(|deployment| deployment.canary.is_none()).unwrap_or(&self.0[0])
    }

    /// Returns the deployment that governs the next input of the workload `key`.
    #[inline]
    pub fn select_target(self, key: &str) -> &'a Deployment {
        self.0.iter().rfind(|deployment| deployment.includes_key(key)).expect("the first is stable")
    }

    /// Returns the deployment that withdrew `id`.
    pub fn find_withdrawal(self, id: DeploymentId) -> Option<DeploymentId> {
        self.list_after(id).iter().find(|later| later.withdraws.contains(&id)).map(|later| later.id)
    }

    pub fn is_withdrawn(self, id: DeploymentId) -> bool {
        self.find_withdrawal(id).is_some()
    }

    /// Returns at least the withdrawn deployments from `first` on. Unlike a call of
    /// [`Self::is_withdrawn`] for each, it takes one pass.
    pub fn collect_withdrawn(self, first: DeploymentId) -> BTreeSet<DeploymentId> {
        self.list_after(first).iter().flat_map(|later| &later.withdraws).copied().collect()
    }

    /// Returns those of `candidates`, which ascend to the target of `key`, that its state migrates
    /// through from the module of `running`.
    pub fn select_path(
        self,
        key: &str,
        running: DeploymentId,
        candidates: impl Iterator<Item = DeploymentId>,
    ) -> Vec<DeploymentId> {
        let (stable, running) = (self.get_stable().id, self.get_deployment(running));
        let (mut path, mut withdrawn) = (Vec::new(), None);
        for deployment in candidates.map(|id| self.get_deployment(id)) {
            let withdrawn = withdrawn.get_or_insert_with(|| self.collect_withdrawn(deployment.id));
            let is_superseded = deployment.canary.is_some() && deployment.id < stable;
            if deployment.includes_key(key) && !is_superseded && !withdrawn.contains(&deployment.id)
            {
                // A round trip through other modules could only lose state.
                if have_same_module(deployment, running) {
                    path.clear();
                }
                path.push(deployment.id);
            }
        }
        path
    }

    /// Returns what `next` withdraws: if its module was stable before, the deployments since.
    pub fn select_withdrawals(self, next: &Deployment) -> Vec<DeploymentId> {
        let is_earlier =
            |other: &&Deployment| other.canary.is_none() && have_same_module(other, next);
        let Some(earlier) = self.0.iter().rfind(is_earlier).filter(|_| next.canary.is_none())
        else {
            return Vec::new();
        };
        // To return to a withdrawn module is an upgrade, whose path leads through its predecessors.
        let predecessor_count =
            if self.is_withdrawn(earlier.id) { earlier.id.0 as usize } else { 0 };
        let is_kept = |deployment: &Deployment| {
            let mut kept = self.0[..predecessor_count].iter().chain([next]);
            kept.any(|other| have_same_module(other, deployment))
        };
        self.list_remaining_after(earlier.id)
            .filter(|id| !is_kept(self.get_deployment(*id)))
            .collect()
    }

    /// Returns whether `next` has the module of a stable deployment that is not withdrawn, and that a
    /// deployment of another module has followed.
    pub fn has_earlier_module(self, next: &Deployment) -> bool {
        let withdrawn = self.collect_withdrawn(DeploymentId(0));
        let is_earlier = |other: &Deployment| {
            other.canary.is_none()
                && have_same_module(other, next)
                && !withdrawn.contains(&other.id)
        };
        self.0
            .iter()
            .skip_while(|other| !is_earlier(other))
            .any(|other| !have_same_module(other, next))
    }

    /// Completes `next`, a release of a module in `version`, with what follows from these deployments. If it
    /// repeats the latest module, it keeps that one's paths, because a paused workload bypasses that one.
    pub fn complete_release(self, next: &mut Deployment, version: FormatVersion) {
        next.withdraws = self.select_withdrawals(next);
        next.has_earlier_module = version >= FormatVersion::V5 && self.has_earlier_module(next);
        if let Some(last) = self.0.last()
            && have_same_module(last, next)
            && (last.canary.is_none() || last.canary == next.canary)
        {
            next.allowed_changes.add_paths(&last.allowed_changes);
        }
    }

    /// Returns the deployments after `id` that are not withdrawn.
    pub fn list_remaining_after(self, id: DeploymentId) -> impl Iterator<Item = DeploymentId> {
        self.list_after(id).iter().map(|later| later.id).filter(move |id| !self.is_withdrawn(*id))
    }

    /// Returns the latest deployment if it is a rollback that allows less than these arguments. A rollback
    /// with them copies it, and does not go further back.
    pub fn find_restricted_rollback(
        self,
        allows_state_change: bool,
        allowed_changes: &AllowedChanges,
    ) -> Option<&'a Deployment> {
        self.0.last().filter(|latest| {
            let allows_more =
                allows_state_change || !allowed_changes.0.is_subset(&latest.allowed_changes.0);
            latest.is_rollback && !latest.allows_state_change && allows_more
        })
    }

    /// Returns the paths that promoting `canary` keeps: those that every canary of its module allows, if one
    /// of them has a share and the module is new. Any other path accepts a loss in single workloads only.
    pub fn select_promoted_changes(self, canary: &Deployment) -> AllowedChanges {
        let stable = self.get_stable();
        let canaries = self.list_after(stable.id).iter();
        let canaries = canaries
            .filter(|other| have_same_module(other, canary) && !have_same_module(other, stable));
        let is_promoted = |path: &&String| {
            canaries
                .clone()
                .all(|other| other.allows_state_change || other.allowed_changes.0.contains(*path))
        };
        let shares = canaries
            .clone()
            .filter(|other| other.canary.as_ref().is_some_and(|keys| keys.parts_per_million > 0));
        let paths = BTreeSet::from_iter(shares.flat_map(|share| &share.allowed_changes.0));
        AllowedChanges(paths.into_iter().filter(is_promoted).cloned().collect())
    }

    /// Returns whether promoting `canary` in `version` keeps its allowance of state changes. That
    /// allowance must be one for the module: an allowance for named keys, for the stable module, or
    /// beside a canary of the same module without one accepts a loss in its own workloads only.
    pub fn is_allowance_promoted(self, canary: &Deployment, version: FormatVersion) -> bool {
        let stable = self.get_stable();
        let has_share = canary.canary.as_ref().is_some_and(|canary| canary.parts_per_million > 0);
        let has_restricted_canary = (self.list_after(stable.id).iter())
            .any(|other| have_same_module(other, canary) && !other.allows_state_change);
        canary.allows_state_change
            && !have_same_module(canary, stable)
            && (version < FormatVersion::V4 || (has_share && !has_restricted_canary))
    }

    /// Returns the deployment that a rollback copies: the stable one while canaries follow it,
    /// otherwise the last one before it that was not withdrawn and whose copy would differ from it.
    pub fn find_rollback_source(self, active_version: FormatVersion) -> Option<&'a Deployment> {
        let stable = self.get_stable();
        if !self.list_after(stable.id).is_empty() {
            return Some(stable);
        }
        let get_settings = |deployment: &'a Deployment| {
            (
                &deployment.send_to,
                deployment.module_hash,
                deployment.limits.adopt_rules(active_version),
                deployment.fault_policy.unwrap_or_default(),
            )
        };
        self.0.iter().rfind(|deployment| {
            deployment.canary.is_none()
                && get_settings(deployment) != get_settings(stable)
                && !self.is_withdrawn(deployment.id)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_larger_canary_includes_the_keys_of_a_smaller_one() {
        let select_keys = |percentage| {
            let canary = Canary::parse(Some(percentage), &[]).unwrap().unwrap();
            (0..40_000).filter(|key| canary.includes_key(&key.to_string())).collect::<BTreeSet<_>>()
        };
        let [small, large, all] = ["1%", "12.5", "100%"].map(select_keys);
        assert!(small.len().abs_diff(400) < 60 && large.len().abs_diff(5000) < 200);
        assert!(small.is_subset(&large));
        assert_eq!(all.len(), 40_000);
        for percentage in ["0%", "101%", "-1%", "NaN", "", "1%%", "1,5%"] {
            assert!(Canary::parse(Some(percentage), &[]).is_err(), "{percentage}");
        }
    }
}
