//! The results that only `--profile random` has.

use std::time::UNIX_EPOCH;

use serde::Serialize;

use super::shape::Shape;
use crate::{
    clock::{to_ms, to_us},
    guests::synthetic::Effect,
    load::{
        checker::Completion,
        statistics::{Latencies, Percentiles},
    },
};

#[derive(Clone, Default)]
pub struct AppStatistics {
    latencies: Latencies,
    timer_latencies: Latencies,
    message_latencies: Latencies,
    longest_stall: Option<Completion>,
}

impl AppStatistics {
    pub fn record_completion(&mut self, completion: &Completion) {
        self.latencies.record(completion.received_us.saturating_sub(completion.scheduled_us));
        if self.longest_stall.is_none_or(|longest| longest.stall_us < completion.stall_us) {
            self.longest_stall = Some(*completion);
        }
    }

    /// `due_us` is a timestamp of the log, so the result includes the offset of this host's clock.
    pub fn record_effect(&mut self, effect: Effect, due_us: u64) {
        let latency_us = to_us(UNIX_EPOCH.elapsed().unwrap_or_default()).saturating_sub(due_us);
        match effect {
            Effect::Timer { .. } => self.timer_latencies.record(latency_us),
            Effect::Message { .. } => self.message_latencies.record(latency_us),
        }
    }

    pub fn create_report(&self, start_us: u64) -> AppReport {
        let (stall_us, end_us, rank) = (self.longest_stall)
            .map_or((0, 0, 0), |stall| (stall.stall_us, stall.received_us, stall.rank));
        AppReport {
            latency_ms: self.latencies.summarize(),
            max_stall_ms: to_ms(stall_us),
            max_stall_start_s: (end_us - stall_us).saturating_sub(start_us) as f64 / 1e6,
            max_stall_rank: rank,
            timer_latency_ms: self.timer_latencies.summarize(),
            message_latency_ms: self.message_latencies.summarize(),
        }
    }
}

#[derive(Debug, Serialize)]
pub struct AppReport {
    pub latency_ms: Percentiles,
    pub max_stall_ms: f64,
    /// Relative to the start of the measured time.
    pub max_stall_start_s: f64,
    /// The stalled workload's key without its prefix.
    pub max_stall_rank: u32,
    /// From a deadline to the receipt of the timer's output.
    pub timer_latency_ms: Percentiles,
    /// From the timestamp of the sender's input to the receipt of this application's output.
    pub message_latency_ms: Percentiles,
}

#[derive(Debug, Serialize)]
pub struct RandomReport {
    pub shape: Shape,
    /// In the order of the shape's applications.
    pub apps: Vec<AppReport>,
}

impl RandomReport {
    pub fn list_rows(&self) -> Vec<(String, String)> {
        let mut rows = vec![
            ("clients".into(), self.shape.clients.to_string()),
            ("delays".into(), self.shape.delays.to_string()),
        ];
        for (index, (shape, report)) in self.shape.apps.iter().zip(&self.apps).enumerate() {
            let AppReport { latency_ms, max_stall_ms, max_stall_start_s, max_stall_rank, .. } =
                report;
            let mut text = format!(
                "p99 {:.1} ms, longest stall {max_stall_ms:.1} ms (rank {max_stall_rank}, at {max_stall_start_s:.2} s)",
                latency_ms.p99
            );
            let effects =
                [("timers", report.timer_latency_ms), ("messages", report.message_latency_ms)];
            for (name, latency) in effects.iter().filter(|(_, latency)| latency.max > 0.0) {
                text += &format!("; p99 of {name} {:.1} ms", latency.p99);
            }
            rows.extend([(format!("app {index}"), shape.to_string()), (String::new(), text)]);
        }
        rows
    }
}
