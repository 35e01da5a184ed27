//! Limits the number of concurrent requests.
//!
//! A request that finds the archive unavailable moves to a second limit of the same size, so that
//! its retries block no request that needs only local data.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use tailfold_protocol::Error;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const ADMISSION_TIMEOUT: Duration = Duration::from_secs(10);

pub struct RequestLimit {
    /// The kind of request, in the plural.
    kind: &'static str,
    permits: Arc<Semaphore>,
    retry_permits: Arc<Semaphore>,
}

/// The permit of one request.
pub struct Admission {
    permit: Mutex<OwnedSemaphorePermit>,
    retry_permits: Arc<Semaphore>,
}

impl RequestLimit {
    pub fn new(kind: &'static str, request_count: usize) -> Self {
        let create_permits = || Arc::new(Semaphore::new(request_count));
        Self { kind, permits: create_permits(), retry_permits: create_permits() }
    }

    pub async fn admit_request(&self) -> Result<Arc<Admission>, Error> {
        let permit = tokio::time::timeout(ADMISSION_TIMEOUT, self.permits.clone().acquire_owned())
            .await
            .map_err(|_| {
                Error::Overloaded(format!("too many {} are running; retry later", self.kind))
            })?
            .expect("the semaphore is never closed");
        Ok(Arc::new(Admission { permit: permit.into(), retry_permits: self.retry_permits.clone() }))
    }
}

impl Admission {
    /// Moves the request to the second limit until it ends. Returns `false` if that limit is reached.
    pub fn try_start_archive_retries(&self) -> bool {
        let mut permit = self.permit.lock().expect("no panic holds the lock");
        Arc::ptr_eq(permit.semaphore(), &self.retry_permits)
            || self
                .retry_permits
                .clone()
                .try_acquire_owned()
                .map(|new_permit| *permit = new_permit)
                .is_ok()
    }
}
