//! The timing of a targeted run's faults: each follows a protocol event or the previous fault
//! within milliseconds, and usually hits a node that took part in the event.

use std::time::Duration;

use rand::RngExt;
use tailfold_protocol::NodeId;

use crate::{
    simulation::Simulation,
    world::{EventKind, ProtocolEvent},
};

/// About one round trip and one WAL write.
const MAX_TRIGGER_DELAY: Duration = Duration::from_millis(10);
const MAX_BURST_GAP: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Trigger {
    awaited_kinds: Vec<EventKind>,
    last_event: Option<ProtocolEvent>,
}

impl Simulation {
    /// Selects what starts the next fault before its scheduled time.
    pub(super) fn arm_trigger(&mut self) {
        let (scheduler, faults) = (&mut self.world.scheduler, &mut self.faults);
        faults.trigger.awaited_kinds = EventKind::ALL.to_vec();
        faults.trigger.awaited_kinds.retain(|_| scheduler.random.random_bool(0.25));
        if scheduler.random.random_bool(0.35) {
            let gap = scheduler.draw_duration(Duration::ZERO, MAX_BURST_GAP);
            faults.next_fault_at = Some(scheduler.now + gap);
        }
    }

    /// Advances the next fault if the world's last step delivered an awaited event.
    pub fn handle_protocol_events(&mut self) {
        let (scheduler, faults) = (&mut self.world.scheduler, &mut self.faults);
        for event in self.world.event_detector.events.drain(..) {
            if let Some(next_fault_at) = &mut faults.next_fault_at
                && faults.trigger.awaited_kinds.contains(&event.kind)
                && scheduler.random.random()
            {
                let delay = scheduler.draw_duration(Duration::from_micros(10), MAX_TRIGGER_DELAY);
                *next_fault_at = scheduler.now + delay;
                faults.trigger = Trigger { awaited_kinds: Vec::new(), last_event: Some(event) };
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
