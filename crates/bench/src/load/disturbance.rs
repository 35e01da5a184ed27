//! Injects a run's fault at its time, or each fault of `--fault all-events` in turn.

use std::ops::Range;

use anyhow::Context;
use clap::ValueEnum;
use futures_util::future::try_join_all;

use super::{Progress, options::LoadOptions, readers::Readers, run::Run, schedule::RateProfile};
use crate::{
    clock::{SECOND_US, to_us},
    faults::{EVENT_SLOT_FACTOR, EVENTS, Fault, FaultPlan},
};

/// A fault that was injected, a burst or a neighbor load.
pub(super) struct DisturbanceRecord {
    pub description: String,
    /// The end of the undisturbed time.
    pub normal_until_us: u64,
    pub interval_us: Range<u64>,
    pub recovery_from_us: u64,
    pub affected_workload_count: usize,
    /// Of `--fault all-events`: each event's description, and the time until the next one.
    pub events: Vec<(String, Range<u64>)>,
}

impl Run<'_> {
    pub(super) async fn run_disturbance(
        &self,
        profile: &RateProfile,
    ) -> anyhow::Result<Option<DisturbanceRecord>> {
        let LoadOptions { fault, neighbor, neighbor_scale, fault_duration, .. } = *self.options;
        let (start_us, load_end_us) = (profile.burst_us.start, profile.interval_us.end);
        let (description, end_us) =
            match (fault, neighbor.and_then(|load| load.to_possible_value())) {
                (Fault::None, Some(load)) => (
                    format!("the neighbor load {} at scale {neighbor_scale}", load.get_name()),
                    start_us + to_us(fault_duration),
                ),
                (Fault::None, None) => (
                    format!("a burst of {} times the rate", profile.burst_factor),
                    profile.burst_us.end,
                ),
                (Fault::AllEvents, _) => {
                    return self.inject_events(start_us, load_end_us).await.map(Some);
                }
                _ => return self.inject_fault(fault, start_us, load_end_us).await.map(Some),
            };
        Ok((start_us < end_us).then(|| DisturbanceRecord {
            recovery_from_us: end_us,
            ..self.describe_disturbance(description, start_us..end_us)
        }))
    }

    fn describe_disturbance(
        &self,
        description: String,
        interval_us: Range<u64>,
    ) -> DisturbanceRecord {
        DisturbanceRecord {
            description,
            normal_until_us: interval_us.start,
            recovery_from_us: interval_us.start,
            interval_us,
            affected_workload_count: self.readers.verifier.workloads.len(),
            events: Vec::new(),
        }
    }

    /// Omits the events that an earlier one has delayed past `load_end_us`.
    async fn inject_events(
        &self,
        start_us: u64,
        load_end_us: u64,
    ) -> anyhow::Result<DisturbanceRecord> {
        let clock = &self.readers.clock;
        let slot_us = to_us(self.options.fault_duration * EVENT_SLOT_FACTOR);
        let mut events = Vec::new();
        for (index, fault) in (0..).zip(EVENTS) {
            if clock.read_us() >= load_end_us {
                break;
            }
            let mut slot_start_us = start_us + index * slot_us;
            let description = if self.cluster.is_some() || !fault.needs_processes() {
                let record = self.inject_fault(fault, slot_start_us, load_end_us).await?;
                slot_start_us = record.interval_us.start;
                record.description
            } else {
                clock.sleep_until(slot_start_us).await;
                let name = fault.to_possible_value().expect("every event has a name");
                let description = format!("the time for {}", name.get_name());
                (self.report_progress)(Progress::Fault(&description));
                description
            };
            events.push((description, slot_start_us..slot_start_us + slot_us));
        }
        let description = format!("{} of {} events", events.len(), EVENTS.len());
        let record = self.describe_disturbance(description, start_us..clock.read_us());
        Ok(DisturbanceRecord { events, ..record })
    }

    async fn inject_fault(
        &self,
        fault: Fault,
        start_us: u64,
        load_end_us: u64,
    ) -> anyhow::Result<DisturbanceRecord> {
        let Readers { client, apps, verifier, clock } = &self.readers;
        let report_step = |step: &str| (self.report_progress)(Progress::Fault(step));
        if fault == Fault::Deploy {
            clock.sleep_until(start_us).await;
            let (start_us, description) = (clock.read_us(), "deploy a new module");
            if self.is_first_part() {
                report_step(description);
                apps[0].plan.deploy_version(client, 1).await?;
            }
            return Ok(self.describe_disturbance(description.into(), start_us..clock.read_us()));
        }
        let cluster = self.cluster.expect("the options were validated");
        // Listing the workloads loads the log, so that time is neither normal nor disturbed.
        let normal_until_us = start_us.saturating_sub(SECOND_US / 2);
        clock.sleep_until(normal_until_us).await;
        let lists = apps.iter().map(|app| client.list_workloads(app.id, &verifier.key_prefix));
        let workloads: Vec<_> = try_join_all(lists).await?.into_iter().flatten().collect();
        let hottest = workloads.iter().find(|workload| workload.key == verifier.workloads[0].key);
        let hottest = hottest.context("the cluster does not list the hottest workload")?;
        let plan = FaultPlan::new(fault, &client.get_cluster_map(), hottest, &workloads)?;
        let mut is_affected = vec![false; verifier.workloads.len()];
        for workload in &workloads {
            is_affected[verifier.find_rank(&workload.key)?] = plan.is_affected(workload);
        }
        let affected_workload_count =
            is_affected.iter().filter(|is_affected| **is_affected).count();
        verifier.totals.lock().statistics.set_affected_workloads(is_affected);

        clock.sleep_until(start_us).await;
        let start_us = clock.read_us();
        let description = plan
            .inject(
                cluster,
                client,
                (self.options.fault_duration, clock.to_instant(load_end_us)),
                &report_step,
            )
            .await?;
        Ok(DisturbanceRecord {
            normal_until_us,
            affected_workload_count,
            ..self.describe_disturbance(description, start_us..clock.read_us())
        })
    }
}
