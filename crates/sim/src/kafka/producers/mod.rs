//! Kafka producers that follow the rules of the Java client and of librdkafka.
//!
//! They send invalid records, new keys above the workload quota, and repeated idempotency keys.
//! They move between gateways, lose connections, restart under new producer ids, and stay suspended
//! with batches in flight while the clocks pass the lifetime of their state.
//!
//! A record may be saved twice only if its retry comes after the horizon, or after its idempotency
//! key has expired. Only librdkafka may fail, and only at the refusal of a batch that repeats a
//! saved record without such a key. It must have renumbered that record with an unknown outcome,
//! after a delivery timeout, or after another topic's error if a second connection was involved.

mod application;
mod java;
mod ledger;
mod librdkafka;
mod rules;
mod transport;

use std::sync::Arc;

use parking_lot::Mutex;

use self::{application::Application, ledger::Ledger};
use super::{ClientContext, ClientModel, outputs::OutputLog};
use crate::check::Violation;

const PRODUCER_COUNT: usize = 3;

pub struct Producers(Arc<Mutex<Ledger>>);

impl Producers {
    /// A producer need not make progress if `can_fill_producer_table`.
    pub fn start(context: &ClientContext, can_fill_producer_table: bool) -> Self {
        let ledger = Arc::<Mutex<Ledger>>::default();
        for index in 0..PRODUCER_COUNT {
            let application = Application::new(context, &ledger, index, can_fill_producer_table);
            context.spawn_task(application.run_producers());
        }
        Self(ledger)
    }
}

impl ClientModel for Producers {
    fn find_pending_work(&self, _: &OutputLog) -> Option<String> {
        self.0.lock().pending_work.values().next().cloned()
    }

    fn verify_outputs(&self, outputs: &OutputLog) -> Result<(), Violation> {
        self.0.lock().verify_outputs(outputs)
    }
}
