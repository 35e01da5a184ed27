//! The waits that clients report for their batches. Only a client knows a batch's wait across
//! refusals, lost transmissions and leaders.

use std::{collections::BTreeMap, time::Duration};

use tailfold_protocol::{
    AppId, MonotonicTime, NodeId,
    wait::{BATCH_REPORT_INTERVAL, BatchWait, Blocker, Wait, WaitKind},
};

/// Outlasts a few lost reports, and a Kafka client's backoff.
const REPORT_LIFETIME: Duration = Duration::from_secs(3);

struct Report {
    received_at: MonotonicTime,
    client: NodeId,
    wait: BatchWait,
}

impl Report {
    fn is_current(&self, now: MonotonicTime) -> bool {
        now < self.received_at + REPORT_LIFETIME
    }
}

/// Keeps each application's longest.
#[derive(Default)]
pub struct BatchWaits(BTreeMap<AppId, Report>);

impl BatchWaits {
    pub fn record_report(&mut self, now: MonotonicTime, client: NodeId, wait: BatchWait) {
        let is_longer =
            |other: &Report| other.is_current(now) && other.wait.duration > wait.duration;
        if !self.0.get(&wait.app).is_some_and(is_longer) {
            self.0.insert(wait.app, Report { received_at: now, client, wait });
        }
    }

    pub fn list_waits(&self, now: MonotonicTime) -> impl Iterator<Item = Wait> {
        self.0.values().filter(move |report| report.is_current(now)).map(move |report| {
            // The batch may have been acknowledged since the next report was due.
            let elapsed = now.duration_since(report.received_at).min(BATCH_REPORT_INTERVAL);
            Wait {
                app: report.wait.app,
                kind: WaitKind::Batch,
                subject: report.client.to_string(),
                duration: report.wait.duration.saturating_add(elapsed),
                blocker: report.wait.error.clone().map_or(Blocker::Backlog, Blocker::Failure),
            }
        })
    }
}
