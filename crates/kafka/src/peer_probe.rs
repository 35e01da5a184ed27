//! Finds out whether a client has closed the connection on which its request arrived.
//!
//! The close can arrive later than a delayed request, and Kafka has no message that a client must
//! answer. So the gateway sends the response's first byte early. The client's kernel acknowledges it
//! if the socket is open, and otherwise resets the connection.

use std::{
    os::fd::RawFd,
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use tailfold_transport::{DeliveryState, read_delivery_state};
use tokio::{io::AsyncWrite, sync::Notify, time::sleep};

use crate::{error::ConnectionError, frames::write_frame};

/// The first byte of the length of a frame below 16 MiB.
const PROBE_BYTES: &[u8] = &[0];
/// Also the time in which a TCP proxy, which acknowledges the byte itself, can forward a close.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct PeerProbe {
    /// `None` in the simulator, where every probe fails.
    descriptor: Option<RawFd>,
    requested: Notify,
    is_sent: AtomicBool,
}

impl PeerProbe {
    pub fn new(descriptor: Option<RawFd>) -> Self {
        Self { descriptor, requested: Notify::new(), is_sent: AtomicBool::new(false) }
    }

    /// Returns whether the peer had the connection open after this call started. The response to the
    /// current request must be below 16 MiB, and must not have had a probe before.
    pub async fn is_peer_connected(&self) -> bool {
        let Some(descriptor) = self.descriptor else { return false };
        self.requested.notify_one();
        loop {
            sleep(POLL_INTERVAL).await;
            if self.is_sent.load(Ordering::Relaxed)
                && let state = read_delivery_state(descriptor)
                && state != DeliveryState::Pending
            {
                return state == DeliveryState::Acknowledged;
            }
        }
    }

    /// Returns the result of `next_response`. Until that is ready, sends any probe to `stream`.
    pub async fn serve_until<T>(
        &self,
        stream: &mut (impl AsyncWrite + Unpin),
        next_response: impl Future<Output = T>,
    ) -> Result<T, ConnectionError> {
        tokio::pin!(next_response);
        tokio::select! {
            biased;
            response = &mut next_response => return Ok(response),
            () = self.requested.notified() => write_frame(stream, PROBE_BYTES).await?,
        }
        self.is_sent.store(true, Ordering::Relaxed);
        Ok(next_response.await)
    }

    /// Returns the bytes of `frame` that no probe has sent.
    pub fn strip_probe<'a>(&self, frame: &'a [u8]) -> &'a [u8] {
        if self.is_sent.swap(false, Ordering::Relaxed) {
            &frame[PROBE_BYTES.len()..]
        } else {
            frame
        }
    }
}
