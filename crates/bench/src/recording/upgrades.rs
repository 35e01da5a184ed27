//! Checks that each deployment took effect between the start and the end of its request.
//!
//! The cluster reports the boundaries, and the reference fold uses them. A false boundary therefore
//! fails either this check or the check of the outputs.

use std::ops::Range;

use tailfold_protocol::deployment::MigrationVerdict;

use super::event::FinalLogs;

/// Describes the first violation. `deployments_us` has the request of each deployment from 1, and
/// `appends_us` has the interval in which each input was saved.
pub(super) fn check_upgrades(
    logs: &FinalLogs,
    migration_results: &[bool],
    deployments_us: &[Range<u64>],
    appends_us: &[Range<u64>],
) -> Result<(), String> {
    for (index, boundary) in logs.boundaries.iter().enumerate() {
        let is_migrated =
            boundary.verdict.as_ref().map(|verdict| *verdict == MigrationVerdict::Migrated);
        let expected =
            (logs.initial_deployment + (index as u32 + 1), migration_results.get(index).copied());
        if (boundary.deployment, is_migrated) != expected {
            return Err(format!(
                "expected (deployment, is_migrated)={expected:?}, actual {boundary:?}"
            ));
        }
    }
    for (offset, append_us) in (0..).zip(appends_us) {
        let passed_count =
            logs.boundaries.partition_point(|boundary| boundary.input_offset.0 <= offset);
        let actual = logs.initial_deployment.0 as usize + passed_count;
        let expected = deployments_us.partition_point(|request| request.end < append_us.start)
            ..=deployments_us.partition_point(|request| request.start <= append_us.end);
        if !expected.contains(&actual) {
            return Err(format!(
                "input {offset}: expected a deployment in {expected:?}, actual {actual}"
            ));
        }
    }
    Ok(())
}
