//! What a neighbor load achieved, and what the probes saw meanwhile.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::{clients::Outcomes, loads::NeighborLoad};
use crate::load::statistics::Percentiles;

#[derive(Debug, Serialize)]
pub struct NeighborReport {
    pub load: NeighborLoad,
    pub scale: f64,
    #[serde(flatten)]
    pub outcomes: Outcomes,
    pub probes: BTreeMap<&'static str, ProbeReport>,
    /// The throttles that the cluster's status described during the load.
    pub throttles: BTreeSet<String>,
}

/// The latency of one kind of request of a third application, before and during the load.
#[derive(Debug, Serialize)]
pub struct ProbeReport {
    pub normal_ms: Percentiles,
    pub disturbed_ms: Percentiles,
    #[serde(flatten)]
    pub outcomes: Outcomes,
}

impl NeighborReport {
    /// Returns the label and the text of each row of the text report.
    pub fn list_rows(&self) -> Vec<(String, String)> {
        let mut rows = vec![("neighbor".to_owned(), self.outcomes.to_string())];
        for (name, ProbeReport { normal_ms, disturbed_ms, outcomes }) in &self.probes {
            let text = format!(
                "p50 {:.1} to {:.1} ms, max {:.1} to {:.1} ms; {outcomes}",
                normal_ms.p50, disturbed_ms.p50, normal_ms.max, disturbed_ms.max
            );
            rows.push((format!("  {name}"), text));
        }
        rows.extend(self.throttles.iter().map(|text| ("  status".to_owned(), text.clone())));
        rows
    }
}
