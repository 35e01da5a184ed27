//! Adds, removes and confirms the legal holds of the cluster map.

use tailfold_protocol::{
    Error, Timestamp,
    cluster::ClusterMap,
    legal_hold::{LegalHold, LegalHolds},
};

use crate::applications::describe_workloads;

const MAX_REASON_BYTES: usize = 1024;
/// Every change of the map sends all holds to each log node and gateway.
const MAX_HOLD_BYTES: usize = 1 << 20;
/// The encoded size of a hold without its key and its reason.
const HOLD_OVERHEAD_BYTES: usize = 16;

/// The fields of a change to one hold.
pub(crate) struct HoldChange<'a> {
    pub app: &'a str,
    pub key: Option<&'a str>,
    pub reason: &'a str,
    pub time: Timestamp,
}

fn record_change(holds: &mut LegalHolds, time: Timestamp) {
    holds.changed_at = time.max(Timestamp(holds.changed_at.0 + 1));
}

fn measure_hold(hold: &LegalHold) -> usize {
    HOLD_OVERHEAD_BYTES + hold.key.as_ref().map_or(0, String::len) + hold.reason.len()
}

impl HoldChange<'_> {
    fn check_reason(&self) -> Result<(), Error> {
        if self.reason.trim().is_empty() {
            return Err(Error::InvalidRequest("the reason is empty".into()));
        }
        Error::check_size("the reason", self.reason.len(), MAX_REASON_BYTES)
    }

    pub fn add_hold(&self, map: &mut ClusterMap) -> Result<String, Error> {
        let Self { key, reason, time, .. } = *self;
        self.check_reason()?;
        let (app, workloads) =
            (map.find_application(self.app)?, describe_workloads(self.app, key)?);
        let holds = &mut map.legal_holds.holds;
        let has_scope = |hold: &LegalHold| hold.app == app && hold.key.as_deref() == key;
        if holds.iter().any(|hold| has_scope(hold) && hold.reason == reason) {
            return Ok(String::new());
        }
        let is_shared = holds.iter().any(has_scope);
        holds.iter_mut().filter(|hold| has_scope(hold)).for_each(|hold| hold.is_shared = true);
        let (owned_key, added_at) = (key.map(str::to_owned), time);
        holds.push(LegalHold { app, key: owned_key, reason: reason.into(), added_at, is_shared });
        if holds.iter().map(measure_hold).sum::<usize>() > MAX_HOLD_BYTES {
            return Err(Error::QuotaExceeded(format!(
                "the keys and reasons of all legal holds are limited to {MAX_HOLD_BYTES} bytes; \
                 hold the whole application instead"
            )));
        }
        record_change(&mut map.legal_holds, time);
        Ok(format!("added a legal hold on {workloads}: {reason:?}"))
    }

    /// The group remembers the errors of its recent changes, so these name no key.
    pub fn remove_hold(&self, map: &mut ClusterMap) -> Result<String, Error> {
        let Self { key, reason, time, .. } = *self;
        self.check_reason()?;
        let (app, workloads) =
            (map.find_application(self.app)?, describe_workloads(self.app, key)?);
        let holds = &mut map.legal_holds.holds;
        let has_scope = |hold: &LegalHold| hold.app == app && hold.key.as_deref() == key;
        let is_selected =
            |hold: &LegalHold| has_scope(hold) && (hold.reason == reason || !hold.is_shared);
        let Some(index) = holds.iter().position(is_selected) else {
            let scope = if key.is_some() { "the workload" } else { "the whole application" };
            return Err(match holds.iter().any(has_scope) {
                false => Error::NotFound(format!("a legal hold on {scope}")),
                true => Error::InvalidRequest(format!(
                    "{scope} has had several legal holds, so the reason must be that of the one to \
                     remove; `tailfold legal-hold list` shows them"
                )),
            });
        };
        let removed = holds.remove(index);
        record_change(&mut map.legal_holds, time);
        Ok(format!("removed the legal hold on {workloads} for {:?}: {reason:?}", removed.reason))
    }
}

pub(crate) fn confirm_holds(holds: &mut LegalHolds, time: Timestamp) -> String {
    if std::mem::take(&mut holds.needs_confirmation) {
        record_change(holds, time);
    }
    format!("confirmed the {} legal holds of the restored cluster", holds.holds.len())
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::cluster::{Application, Retention};

    use super::*;

    fn create_map() -> ClusterMap {
        let mut map = ClusterMap::new(1, 3, Retention::default());
        map.applications.push(Application { name: "ledger".into(), ..Default::default() });
        map
    }

    fn build_change(reason: &str) -> HoldChange<'_> {
        HoldChange { app: "ledger", key: Some("merchant"), reason, time: Timestamp(1) }
    }

    #[test]
    fn a_repeated_removal_does_not_remove_the_hold_of_another_case() {
        let map = &mut create_map();
        for reason in ["case 1", "case 2", "case 1"] {
            build_change(reason).add_hold(map).unwrap();
        }
        assert_eq!(map.legal_holds.holds.len(), 2);
        build_change("case 1").remove_hold(map).unwrap();
        let repeated = build_change("case 1").remove_hold(map);
        assert!(matches!(repeated, Err(Error::InvalidRequest(_))), "{repeated:?}");
        build_change("case 2").remove_hold(map).unwrap();
        build_change("case 3").add_hold(map).unwrap();
        build_change("settled").remove_hold(map).unwrap();
        assert!(matches!(build_change("settled").remove_hold(map), Err(Error::NotFound(_))));
    }
}
