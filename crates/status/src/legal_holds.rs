//! The report on the legal holds.

use serde::Serialize;
use tailfold_protocol::{cluster::ClusterMap, legal_hold::LegalHold};

use crate::Problem;

/// The legal holds that a token may see.
#[derive(Debug, Serialize, utoipa::ToSchema)]
pub struct LegalHoldList {
    /// Oldest first.
    pub holds: Vec<LegalHoldReport>,
    /// Whether the cluster was restored, and trims nothing until its holds are confirmed.
    pub needs_confirmation: bool,
}

/// One legal hold.
#[derive(Debug, Serialize, utoipa::ToSchema)]
pub struct LegalHoldReport {
    pub app: String,
    /// Null for every workload of the application.
    pub key: Option<String>,
    pub reason: String,
    pub added_at: String,
}

impl LegalHoldList {
    /// `holds` are among those of `map`.
    pub fn new(map: &ClusterMap, holds: Vec<LegalHold>) -> Self {
        let describe_hold = |LegalHold { app, key, reason, added_at, .. }| LegalHoldReport {
            app: map.applications[app.0 as usize].name.clone(),
            key,
            reason,
            added_at: added_at.to_string(),
        };
        let needs_confirmation = map.legal_holds.needs_confirmation;
        Self { holds: holds.into_iter().map(describe_hold).collect(), needs_confirmation }
    }
}

pub(crate) fn diagnose_unconfirmed_holds(map: &ClusterMap) -> Option<Problem> {
    map.legal_holds.needs_confirmation.then(|| Problem {
        cause: "The restored cluster trims nothing, because it can have lost a legal hold.".into(),
        action: "Compare `tailfold legal-hold list` with your records, add the missing holds, and \
                 run `tailfold legal-hold confirm`."
            .into(),
    })
}
