//! Bounds the requests in progress, so that one token can have half of the capacity and the next
//! one half of the rest. Every request passes it, so it never queues and holds its lock briefly.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use tailfold_audit::fair_limit::ThrottleSet;
use tailfold_protocol::{Error, throttle::ThrottledResource};
use xxhash_rust::xxh3::xxh3_64;

/// All tokens together have at most this multiple of the free capacity, which leaves connections for
/// the first request of a further token.
const TOTAL_SHARE_FACTOR: usize = 3;

#[derive(Default)]
struct Counts {
    total: usize,
    by_name_hash: HashMap<u64, usize>,
}

pub(crate) struct RequestLimit {
    capacity: usize,
    throttles: ThrottleSet,
    counts: Mutex<Counts>,
}

/// Counts one request until it is dropped.
pub(crate) struct RequestPermit {
    limit: Arc<RequestLimit>,
    name_hash: u64,
}

impl RequestLimit {
    pub(crate) fn new(capacity: usize, throttles: ThrottleSet) -> Arc<Self> {
        Arc::new(Self { capacity, throttles, counts: Mutex::default() })
    }

    pub(crate) fn admit_request(
        self: &Arc<Self>,
        token_name: &str,
    ) -> Result<RequestPermit, Error> {
        let (name_hash, capacity) = (xxh3_64(token_name.as_bytes()), self.capacity);
        let is_admitted = {
            let Counts { total, by_name_hash } = &mut *self.counts.lock();
            let (count, free_count) =
                (by_name_hash.entry(name_hash).or_default(), capacity.saturating_sub(*total + 1));
            let is_admitted =
                *count == 0 || (*count < free_count && *total < TOTAL_SHARE_FACTOR * free_count);
            *count += usize::from(is_admitted);
            *total += usize::from(is_admitted);
            is_admitted
        };
        if is_admitted {
            return Ok(RequestPermit { limit: self.clone(), name_hash });
        }
        let throttle = (ThrottledResource::Requests, None, token_name.to_owned());
        self.throttles.lock().expect("no panic holds the lock").insert(throttle);
        Err(Error::Overloaded(format!(
            "token {token_name:?} has used its share of the gateway's concurrent requests \
             (capacity={capacity}); retry later"
        )))
    }
}

impl Drop for RequestPermit {
    fn drop(&mut self) {
        let Counts { total, by_name_hash } = &mut *self.limit.counts.lock();
        *total -= 1;
        match by_name_hash.get_mut(&self.name_hash).expect("the permit is counted") {
            1 => drop(by_name_hash.remove(&self.name_hash)),
            count => *count -= 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_token_gets_half_of_the_rest_and_at_least_one_request() {
        let limit = RequestLimit::new(100, ThrottleSet::default());
        let admit_all =
            |name| std::iter::from_fn(|| limit.admit_request(name).ok()).collect::<Vec<_>>();
        let permits = ["a", "b", "c"].map(admit_all);
        assert_eq!(permits.map(|permits| permits.len()), [50, 25, 1]);
        assert_eq!(limit.throttles.lock().unwrap().len(), 3);
        assert_eq!(admit_all("c").len(), 50);
    }
}
