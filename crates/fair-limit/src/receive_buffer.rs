//! An HTTP body or a Kafka frame, which is charged as its bytes arrive.

use std::time::Duration;

use tailfold_protocol::Error;

use crate::FairPermit;

/// A request up to this size is part of its connection's cost, so it never waits for others.
pub const UNCHARGED_BYTES: usize = 32 << 10;
/// The longest pause in a request that is charged.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// Its capacity is at most twice the received size, whatever size the sender has declared.
pub struct ReceiveBuffer {
    pub bytes: Vec<u8>,
    pub permit: FairPermit,
    max_wait: Duration,
}

impl ReceiveBuffer {
    /// Growth fails with `Overloaded` after a wait of `max_wait`.
    pub fn new(permit: FairPermit, max_wait: Duration) -> Self {
        Self { bytes: Vec::new(), permit, max_wait }
    }

    pub fn is_charged(&self) -> bool {
        self.bytes.capacity() > UNCHARGED_BYTES
    }

    pub async fn charge_bytes(&mut self, size_bytes: usize) -> Result<(), Error> {
        match size_bytes > UNCHARGED_BYTES {
            true => self.permit.grow_to(size_bytes, Some(self.max_wait)).await,
            false => Ok(()),
        }
    }

    /// Raises the capacity to at least `size_bytes`, by doubling it up to `max_bytes`.
    pub async fn reserve_bytes(
        &mut self,
        size_bytes: usize,
        max_bytes: usize,
    ) -> Result<(), Error> {
        if size_bytes > self.bytes.capacity() {
            let capacity = (2 * self.bytes.len()).min(max_bytes).max(size_bytes);
            self.charge_bytes(capacity).await?;
            self.bytes.reserve_exact(capacity - self.bytes.len());
        }
        Ok(())
    }
}
