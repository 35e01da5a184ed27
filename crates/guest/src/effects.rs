//! Timers, messages to other workloads, and a workload's own key.

use serde::Serialize;

use crate::{Outputs, Rejection, Workload};

/// A workload that sets timers. Export it with `export_workload!(State, timers)`.
pub trait TimerHandler: Workload {
    /// Folds a due timer like [`Workload::apply`]. An error is an open fault, since no producer receives it.
    fn handle_timer(&mut self, timer: Timer, outputs: &mut Outputs) -> Result<(), Rejection>;
}

/// A due timer. It precedes every input stamped at or after its deadline, except in a restore's pause.
#[derive(Clone, Copy, Debug)]
pub struct Timer {
    pub id: u64,
    /// The offset of the next input. It depends on processing lag, and several timers can share it.
    pub offset: u64,
    /// Microseconds since the Unix epoch: the deadline or the time of a redrive, or if later, that of the
    /// last accepted input or timer. An input of a restore's pause counts as one at the restored time.
    pub timestamp_us: i64,
}

/// The workload that sent a message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sender {
    pub app: String,
    pub key: String,
}

/// A call that a native [`Outputs`] recorded for a test.
#[cfg(not(target_arch = "wasm32"))]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    SetTimer { id: u64, deadline_us: i64 },
    CancelTimer { id: u64 },
    Send { app: String, key: String, data: Vec<u8> },
}

/// What a native test provides in place of the host, and what it gets back.
#[cfg(not(target_arch = "wasm32"))]
#[derive(Debug, Default)]
pub struct TestHost {
    pub key: String,
    pub sender: Option<Sender>,
    pub effects: Vec<Effect>,
    pub tables: crate::TestTables,
}

#[cfg(target_arch = "wasm32")]
mod host {
    /// The longest `APP/KEY`.
    const MAX_TEXT_BYTES: usize = 64 + 1 + 256;

    #[link(wasm_import_module = "tailfold")]
    unsafe extern "C" {
        pub safe fn set_timer(timer_id: u64, deadline_us: i64);
        pub safe fn cancel_timer(timer_id: u64);
        /// The host only reads, and traps on a range outside the memory.
        pub safe fn send(
            app: *const u8,
            app_length: usize,
            key: *const u8,
            key_length: usize,
            data: *const u8,
            data_length: usize,
        );
        pub fn read_key(pointer: *mut u8) -> usize;
        pub fn read_sender(pointer: *mut u8) -> usize;
    }

    pub fn read_text(read: unsafe extern "C" fn(*mut u8) -> usize) -> String {
        let mut buffer = [0; MAX_TEXT_BYTES];
        // SAFETY: the host writes at most `MAX_TEXT_BYTES`.
        let length = unsafe { read(buffer.as_mut_ptr()) };
        String::from_utf8_lossy(&buffer[..length]).into_owned()
    }
}

/// Timers and messages commit with the input's outputs. A rejected input has none.
impl Outputs {
    /// Sets or replaces the timer `id`. `deadline_us` is in microseconds since the Unix epoch.
    pub fn set_timer(&mut self, id: u64, deadline_us: i64) {
        #[cfg(target_arch = "wasm32")]
        host::set_timer(id, deadline_us);
        #[cfg(not(target_arch = "wasm32"))]
        self.test_host.effects.push(Effect::SetTimer { id, deadline_us });
    }

    /// Does nothing unless the timer `id` is pending.
    pub fn cancel_timer(&mut self, id: u64) {
        #[cfg(target_arch = "wasm32")]
        host::cancel_timer(id);
        #[cfg(not(target_arch = "wasm32"))]
        self.test_host.effects.push(Effect::CancelTimer { id });
    }

    /// Makes `data` an input of the workload `key` of `app`, which must be this application or one that
    /// `deploy --send-to` names.
    pub fn send(&mut self, app: &str, key: &str, data: &[u8]) {
        #[cfg(target_arch = "wasm32")]
        host::send(app.as_ptr(), app.len(), key.as_ptr(), key.len(), data.as_ptr(), data.len());
        #[cfg(not(target_arch = "wasm32"))]
        self.test_host.effects.push(Effect::Send {
            app: app.into(),
            key: key.into(),
            data: data.into(),
        });
    }

    pub fn send_json<T: Serialize + ?Sized>(
        &mut self,
        app: &str,
        key: &str,
        value: &T,
    ) -> Result<(), Rejection> {
        self.send(app, key, &serde_json::to_vec(value)?);
        Ok(())
    }

    /// Returns this workload's key.
    pub fn read_key(&self) -> String {
        #[cfg(target_arch = "wasm32")]
        return host::read_text(host::read_key);
        #[cfg(not(target_arch = "wasm32"))]
        self.test_host.key.clone()
    }

    /// Returns `None` unless the current input is a message. No producer can set a sender.
    pub fn read_sender(&self) -> Option<Sender> {
        #[cfg(target_arch = "wasm32")]
        return (host::read_text(host::read_sender).split_once('/'))
            .map(|(app, key)| Sender { app: app.into(), key: key.into() });
        #[cfg(not(target_arch = "wasm32"))]
        self.test_host.sender.clone()
    }
}
