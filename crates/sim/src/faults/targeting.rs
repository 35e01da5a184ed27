//! The timing of a targeted run's faults: each follows a protocol event or the previous fault
//! within milliseconds, and usually hits a node that took part in the event.

use std::time::Duration;

use rand::RngExt;
use tailfold_protocol::NodeId;

use super::FaultKind;
use crate::{
    simulation::Simulation,
    world::{EventKind, ProtocolEvent},
};

/// About one round trip and one WAL write.
const MAX_TRIGGER_DELAY: Duration = Duration::from_millis(10);
const MAX_BURST_GAP: Duration = Duration::from_millis(100);
/// Exceeds the time after which a replica gives up its stop token and rejoins.
const MAX_REJOIN_WAIT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Trigger {
    awaited_kinds: Vec<EventKind>,
    last_event: Option<ProtocolEvent>,
    last_fault_kind: Option<FaultKind>,
}

impl Simulation {
    /// Sometimes repeats the last fault instead of `drawn_kind`, which interrupts its recovery.
    pub(super) fn select_targeted_kind(&mut self, drawn_kind: FaultKind) -> FaultKind {
        let last_kind = &mut self.faults.trigger.last_fault_kind;
        let repeated_kind = last_kind.filter(|_| self.world.scheduler.random.random_bool(0.25));
        *last_kind.insert(repeated_kind.unwrap_or(drawn_kind))
    }

    /// Selects what starts the next fault before its scheduled time.
    pub(super) fn arm_trigger(&mut self) {
        let (scheduler, faults) = (&mut self.world.scheduler, &mut self.faults);
        faults.trigger.awaited_kinds = EventKind::ALL.to_vec();
        faults.trigger.awaited_kinds.retain(|_| scheduler.random.random_bool(0.25));
        let gap = match scheduler.random.random_range(0..20) {
            0..8 => scheduler.draw_duration(Duration::ZERO, MAX_BURST_GAP),
            8..10 => {
                let kinds = [
                    EventKind::MembershipEntry,
                    EventKind::MembershipAcknowledgement,
                    EventKind::MembershipCommit,
                ];
                faults.trigger.awaited_kinds = vec![scheduler.draw_item(&kinds)];
                faults.armed_at = None;
                MAX_REJOIN_WAIT
            }
            _ => return,
        };
        faults.next_fault_at = Some(scheduler.now + gap);
    }

    /// Advances the next fault if the world's last step delivered an awaited event.
    pub fn handle_protocol_events(&mut self) {
        let (scheduler, faults) = (&mut self.world.scheduler, &mut self.faults);
        for event in self.world.event_detector.events.drain(..) {
            if let Some(next_fault_at) = &mut faults.next_fault_at
                && faults.trigger.awaited_kinds.contains(&event.kind)
                && scheduler.random.random_bool(0.3)
            {
                let delay = scheduler.draw_duration(Duration::from_micros(10), MAX_TRIGGER_DELAY);
                *next_fault_at = scheduler.now + delay;
                faults.trigger.awaited_kinds.clear();
                faults.trigger.last_event = Some(event);
                *faults.trigger_counts.entry(event.kind).or_default() += 1;
            }
        }
    }

    /// Usually returns the sender or the receiver of the last event that triggered a fault.
    pub(super) fn draw_event_participant(&mut self) -> Option<NodeId> {
        let ProtocolEvent { sender, receiver, .. } = self.faults.trigger.last_event?;
        self.world.scheduler.draw_item(&[Some(sender), Some(receiver), None])
    }
}
