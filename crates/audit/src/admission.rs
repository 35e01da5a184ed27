//! Limits the number of concurrent requests.
//!
//! A request that finds the archive unavailable moves to a second limit, so that its retries block
//! no request that needs only local data.

use std::{
    sync::{Arc, Mutex, OnceLock},
    time::Duration,
};

use tailfold_protocol::Error;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use tailfold_fair_limit::{FairLimit, FairPermit, Requester};

pub const ADMISSION_TIMEOUT: Duration = Duration::from_secs(10);

pub struct RequestLimit {
    permits: Arc<FairLimit>,
    retry_permits: Arc<Semaphore>,
}

/// The permit of one request.
pub struct Admission {
    permit: Mutex<Option<FairPermit>>,
    retry_permit: OnceLock<OwnedSemaphorePermit>,
    retry_permits: Arc<Semaphore>,
}

impl RequestLimit {
    pub fn new(permits: Arc<FairLimit>) -> Self {
        Self { retry_permits: Semaphore::new(permits.get_capacity() / 2).into(), permits }
    }

    pub async fn admit_request(&self, requester: Requester) -> Result<Arc<Admission>, Error> {
        let mut permit = self.permits.create_permit(requester);
        permit.grow_to(1, Some(ADMISSION_TIMEOUT)).await?;
        let (permit, retry_permits) = (Some(permit).into(), self.retry_permits.clone());
        Ok(Arc::new(Admission { permit, retry_permit: OnceLock::new(), retry_permits }))
    }
}

impl Admission {
    /// Leaves the first limit, because another one now bounds the request.
    pub fn release_permit(&self) {
        self.permit.lock().expect("no panic holds the lock").take();
    }

    /// Moves the request to the second limit until it ends. Returns `false` if that limit is reached.
    pub fn try_start_archive_retries(&self) -> bool {
        if self.retry_permit.get().is_none()
            && let Ok(permit) = self.retry_permits.clone().try_acquire_owned()
        {
            self.retry_permit.get_or_init(|| permit);
            self.release_permit();
        }
        self.retry_permit.get().is_some()
    }
}
