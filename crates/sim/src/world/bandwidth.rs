//! A link or a disk that serves its requests one after another, at a limited rate.

use std::time::Duration;

use tailfold_protocol::MonotonicTime;

#[derive(Clone, Copy, Debug)]
pub struct Device {
    bytes_per_second: u64,
    operations_per_second: u64,
    /// The end of the last request.
    pub idle_at: MonotonicTime,
    /// The size of all requests.
    pub total_bytes: u64,
}

impl Device {
    pub fn new_link(bytes_per_second: u64) -> Self {
        Self::new_disk(bytes_per_second, u64::MAX)
    }

    pub fn new_disk(bytes_per_second: u64, operations_per_second: u64) -> Self {
        Self { bytes_per_second, operations_per_second, idle_at: MonotonicTime(0), total_bytes: 0 }
    }

    /// Returns the time at which the request ends.
    pub fn queue_request(
        &mut self,
        now: MonotonicTime,
        size_bytes: u64,
        operation_count: u64,
    ) -> MonotonicTime {
        let duration_us = (size_bytes * 1_000_000 / self.bytes_per_second)
            .max(operation_count * 1_000_000 / self.operations_per_second);
        self.idle_at = self.idle_at.max(now) + Duration::from_micros(duration_us);
        self.total_bytes += size_bytes;
        self.idle_at
    }
}
