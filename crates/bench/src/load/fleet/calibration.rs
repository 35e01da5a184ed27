//! Finds the rate at which the agents are busy for `--utilization` of the CPU time that they get.
//!
//! Each round measures the agents' CPU time for each processed input, and their capacity. Unlike
//! the utilization itself, that cost stays meaningful while some agents are saturated.

use anyhow::{Context, ensure};

use super::sum_rate_share;
use crate::{
    clock::SECOND_US,
    load::{
        generator::{Pacing, Source, run_sources},
        run::Run,
        schedule::{InactivePolicy, RateProfile},
    },
};

const ROUND_COUNT: usize = 3;
const ROUND_US: u64 = 4 * SECOND_US;
/// The start of a round that is not measured.
const SETTLING_US: u64 = SECOND_US;
/// The first round stays below the estimate, which can be too high on slow machines.
const FIRST_RATE_FACTOR: f64 = 0.5;

impl Run<'_> {
    /// Returns the rate of all parts together.
    pub(in crate::load) async fn calibrate_rate(
        &self,
        sources: &mut Vec<Source>,
        pacing: &Pacing,
        utilization: f64,
    ) -> anyhow::Result<f64> {
        let Pacing { clock, verifier, .. } = pacing;
        let rate_share = sum_rate_share(verifier.list_timed_workloads());
        let mut rate = self.options.get_rate() as f64 * FIRST_RATE_FACTOR;
        for round in 0..ROUND_COUNT {
            rate = self.wait_for_parts(&format!("calibration-{round}"), rate).await?;
            self.report_phase(&format!("calibrating at {rate:.0} inputs/s"));
            let start_us = self.compute_schedule_start_us();
            let interval_us = start_us..start_us + ROUND_US;
            let measured_us = start_us + SETTLING_US..interval_us.end;
            let profile =
                RateProfile { inputs_per_s: rate, interval_us, burst_us: 0..0, burst_factor: 1.0 };
            verifier.totals.lock().statistics.start_measurement(measured_us.clone(), 0);
            for source in sources.iter_mut() {
                source.start_schedule(profile.clone(), InactivePolicy::Omit, verifier, false);
            }
            let round_pacing = Pacing { deadline_us: measured_us.end, ..pacing.clone() };
            let (result, history) = tokio::join!(
                run_sources(std::mem::take(sources), self.thread_count, round_pacing),
                self.node_monitor.record_history(*clock, measured_us.clone())
            );
            *sources = result?;
            if self.is_first_part() {
                let window = verifier.totals.lock().statistics.merge_windows(measured_us.clone());
                ensure!(
                    window.received_count > 0,
                    "no output arrived in a round of the calibration"
                );
                let measured = history.compute_agent_utilization(&measured_us);
                let measured = measured.context("no agent reported its CPU time")?;
                let inputs_per_s = window.received_count as f64 / rate_share * 1e6
                    / (ROUND_US - SETTLING_US) as f64;
                rate = inputs_per_s * utilization / measured;
                self.report_phase(&format!(
                    "the agents were {:.1}% busy at {inputs_per_s:.0} inputs/s",
                    100.0 * measured
                ));
            }
            sources.iter_mut().for_each(Source::stop_schedule);
            self.complete_untimed_inputs(sources, pacing).await?;
        }
        Ok(rate)
    }
}
