//! A weighted semaphore of which no application, token or workload can hold everything.
//!
//! Each of those scopes may hold a multiple of what remains free, so a scope that holds little
//! always finds capacity. When capacity is released, the waiter whose scopes hold least is next.
//!
//! # Invariants
//!
//! - The oldest permit of a scope can grow past that scope's limit, so growing permits cannot
//!   deadlock. The total therefore exceeds the capacity by at most one permit, and by what
//!   [`FairPermit::set_amount`] adds.

mod receive_buffer;

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::BuildHasher,
    sync::Arc,
    time::Duration,
};

use foldhash::{HashMap, quality::RandomState};
use parking_lot::Mutex;
use tailfold_protocol::{
    AppId, Error, access::Grant, cluster::ClusterMap, throttle::ThrottledResource,
};
use tokio::{sync::oneshot, time::timeout};

pub use self::receive_buffer::{IDLE_TIMEOUT, ReceiveBuffer, UNCHARGED_BYTES};

/// For an application, a token and a workload: the limit in eighths of the free capacity. Alone,
/// they get 3/4, 1/2 and 1/5 of the capacity.
const SHARE_EIGHTHS: [usize; 3] = [24, 8, 2];
/// A longer wait is reported as a throttle.
const THROTTLE_DELAY: Duration = Duration::from_millis(250);

/// On whose behalf capacity is held.
#[derive(Clone, Debug, Default)]
pub struct Requester {
    /// Without one, only the token's limit applies.
    pub app: Option<AppId>,
    /// The token's name.
    pub token: String,
    /// The workload key, if the workload has a limit of its own.
    pub key: Option<String>,
}

impl Requester {
    /// Returns the requester of work whose application is known only if `grant` covers just one.
    pub fn from_grant(grant: &Grant, map: &ClusterMap) -> Self {
        let app = grant.app.as_deref().and_then(|name| map.find_application(name).ok());
        Self { app, token: grant.name.clone(), key: None }
    }
}

/// The resources, applications and tokens of the requesters that have waited or were refused.
pub type ThrottleSet = Arc<Mutex<BTreeSet<(ThrottledResource, Option<AppId>, String)>>>;

/// The settings of a [`FairLimit`].
pub struct FairLimitConfig {
    /// Names the capacity in a refusal.
    pub description: &'static str,
    pub resource: ThrottledResource,
    pub capacity: usize,
    /// Further requests with a timeout, of the same token and application, are refused at once.
    pub max_waiter_count: usize,
    pub throttles: ThrottleSet,
}

/// The hashes of a requester's application, token and workload, and last of all requesters.
type Scopes = [Option<u64>; 4];
const TOTAL_SCOPE: u64 = 0;

#[derive(Default)]
struct Usage {
    amount: usize,
    permit_ids: BTreeSet<u64>,
}

#[derive(Clone, Copy)]
struct Request {
    id: u64,
    scopes: Scopes,
    added_amount: usize,
}

#[derive(Default)]
struct State {
    usage_by_scope: HashMap<u64, Usage>,
    /// By permit id, as are the waiters.
    amounts: HashMap<u64, usize>,
    waiters: BTreeMap<u64, (Request, oneshot::Sender<()>)>,
    last_id: u64,
}

impl State {
    fn get_amount(&self, scope: Option<u64>) -> usize {
        scope.and_then(|scope| self.usage_by_scope.get(&scope)).map_or(0, |usage| usage.amount)
    }

    fn can_grant(&self, capacity: usize, request: &Request) -> bool {
        let free =
            capacity.saturating_sub(self.get_amount(Some(TOTAL_SCOPE)) + request.added_amount);
        let limits = SHARE_EIGHTHS
            .map(|eighths| free.saturating_mul(eighths) / 8)
            .into_iter()
            .chain([capacity]);
        request.scopes.iter().zip(limits).all(|(scope, limit)| {
            scope.and_then(|scope| self.usage_by_scope.get(&scope)).is_none_or(|usage| {
                usage.amount + request.added_amount <= limit
                    || usage.permit_ids.first() == Some(&request.id)
            })
        })
    }

    fn update_amount(&mut self, id: u64, scopes: Scopes, update: impl FnOnce(usize) -> usize) {
        let old = self.amounts.remove(&id).unwrap_or(0);
        let new = update(old);
        self.amounts.extend((new > 0).then_some((id, new)));
        for scope in scopes.into_iter().flatten() {
            let usage = self.usage_by_scope.entry(scope).or_default();
            usage.amount = usage.amount + new - old;
            usage.permit_ids.remove(&id);
            usage.permit_ids.extend((new > 0).then_some(id));
            if usage.amount == 0 {
                self.usage_by_scope.remove(&scope);
            }
        }
    }

    fn assign_id(&mut self, id: &mut Option<u64>) -> u64 {
        *id.get_or_insert_with(|| {
            self.last_id += 1;
            self.last_id
        })
    }

    /// Grows a permit to `amount`, or to half of `capacity` if that is less. Returns the request
    /// that must wait otherwise.
    fn try_grant(
        &mut self,
        capacity: usize,
        (id, scopes): (&mut Option<u64>, Scopes),
        amount: usize,
    ) -> Result<(), Request> {
        let id = self.assign_id(id);
        self.waiters.remove(&id);
        let held_amount = self.amounts.get(&id).copied().unwrap_or(0);
        let added_amount = amount.min(capacity.div_ceil(2)).saturating_sub(held_amount);
        let request = Request { id, scopes, added_amount };
        if added_amount > 0 && !self.can_grant(capacity, &request) {
            return Err(request);
        }
        self.grant(request);
        Ok(())
    }

    fn grant(&mut self, request: Request) {
        self.update_amount(request.id, request.scopes, |amount| amount + request.added_amount);
    }

    fn grant_waiters(&mut self, capacity: usize) {
        while let Some(request) = (self.waiters.values().map(|(request, _)| *request))
            .filter(|request| self.can_grant(capacity, request))
            .min_by_key(|request| request.scopes.map(|scope| self.get_amount(scope)))
        {
            self.grant(request);
            // Dropping the sender wakes the waiter.
            self.waiters.remove(&request.id);
        }
    }
}

/// See the module's description.
pub struct FairLimit {
    config: FairLimitConfig,
    hasher: RandomState,
    state: Mutex<State>,
}

impl FairLimit {
    pub fn new(config: FairLimitConfig) -> Arc<Self> {
        Arc::new(Self { config, hasher: RandomState::default(), state: Mutex::default() })
    }

    pub fn get_capacity(&self) -> usize {
        self.config.capacity
    }

    pub fn has_waiters(&self) -> bool {
        !self.state.lock().waiters.is_empty()
    }

    /// Returns a permit that holds nothing yet.
    pub fn create_permit(self: &Arc<Self>, requester: Requester) -> FairPermit {
        let Requester { app, token, key } = &requester;
        let hash_scope = |level: u8, name: &str| self.hasher.hash_one((level, app, name));
        let key_scope = key.as_ref().map(|key| hash_scope(2, key));
        let scopes = [
            app.map(|_| hash_scope(0, "")),
            Some(hash_scope(1, token)),
            key_scope,
            Some(TOTAL_SCOPE),
        ];
        FairPermit { limit: self.clone(), id: None, scopes, requester }
    }
}

/// Capacity of a [`FairLimit`], which is released when this value is dropped.
pub struct FairPermit {
    limit: Arc<FairLimit>,
    /// Assigned at the first request, so that an unused permit takes no lock.
    id: Option<u64>,
    scopes: Scopes,
    requester: Requester,
}

impl FairPermit {
    /// Waits until the permit holds at least `amount`, or half of the capacity if that is less.
    /// Returns `Overloaded` after `max_wait`.
    pub async fn grow_to(
        &mut self,
        amount: usize,
        max_wait: Option<Duration>,
    ) -> Result<(), Error> {
        let FairLimitConfig { capacity, max_waiter_count, .. } = self.limit.config;
        let mut granted = {
            let mut state = self.limit.state.lock();
            let Err(request) = state.try_grant(capacity, (&mut self.id, self.scopes), amount)
            else {
                return Ok(());
            };
            let peers =
                state.waiters.values().filter(|(other, _)| other.scopes[1] == self.scopes[1]);
            if max_wait.is_some() && peers.count() >= max_waiter_count {
                return Err(self.record_refusal());
            }
            let (sender, receiver) = oneshot::channel();
            state.waiters.insert(request.id, (request, sender));
            receiver
        };
        let wait_for_grant = async {
            while timeout(THROTTLE_DELAY, &mut granted).await.is_err() {
                self.record_throttle();
            }
        };
        timeout(max_wait.unwrap_or(Duration::MAX), wait_for_grant).await.map_err(|_| {
            self.shrink_to(usize::MAX);
            self.record_refusal()
        })
    }

    /// Like [`Self::grow_to`], but returns false instead of waiting, and reports no throttle.
    #[must_use]
    pub fn try_grow_to(&mut self, amount: usize) -> bool {
        let (mut state, capacity) = (self.limit.state.lock(), self.limit.config.capacity);
        state.try_grant(capacity, (&mut self.id, self.scopes), amount).is_ok()
    }

    /// Returns the permit with `amount`, or `Overloaded` at once.
    pub fn try_acquire(mut self, amount: usize) -> Result<Self, Error> {
        if self.try_grow_to(amount) { Ok(self) } else { Err(self.record_refusal()) }
    }

    /// Records memory that exists already, even above the shares, which then holds back other work.
    pub fn set_amount(&mut self, amount: usize) {
        self.update_amount(|_| amount);
    }

    /// Releases what the permit holds above `amount`.
    pub fn shrink_to(&mut self, amount: usize) {
        if self.id.is_some() {
            self.update_amount(|held_amount| held_amount.min(amount));
        }
    }

    /// Also ends the permit's wait.
    fn update_amount(&mut self, update: impl FnOnce(usize) -> usize) {
        let mut state = self.limit.state.lock();
        let id = state.assign_id(&mut self.id);
        state.waiters.remove(&id);
        state.update_amount(id, self.scopes, update);
        state.grant_waiters(self.limit.config.capacity);
    }

    fn record_throttle(&self) {
        let FairLimitConfig { resource, throttles, .. } = &self.limit.config;
        let throttle = (*resource, self.requester.app, self.requester.token.clone());
        throttles.lock().insert(throttle);
    }

    fn record_refusal(&self) -> Error {
        self.record_throttle();
        let FairLimitConfig { description, capacity, .. } = self.limit.config;
        Error::Overloaded(format!(
            "token {:?} has used its share of {description} (capacity={capacity}); retry later",
            self.requester.token
        ))
    }
}

impl Drop for FairPermit {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    fn create_limit(max_waiter_count: usize) -> Arc<FairLimit> {
        let (resource, throttles) = (ThrottledResource::Memory, ThrottleSet::default());
        FairLimit::new(FairLimitConfig {
            description: "units",
            resource,
            capacity: 100,
            max_waiter_count,
            throttles,
        })
    }

    fn create_permit(
        limit: &Arc<FairLimit>,
        app: u32,
        token: &str,
        key: Option<&str>,
    ) -> FairPermit {
        limit.create_permit(Requester {
            app: Some(AppId(app)),
            token: token.into(),
            key: key.map(Into::into),
        })
    }

    fn try_grow(permit: &mut FairPermit, amount: usize) -> bool {
        permit.grow_to(amount, None).now_or_never().is_some()
    }

    #[tokio::test]
    async fn each_scope_leaves_capacity_for_the_others() {
        let (limit, mut permits) = (create_limit(0), Vec::new());
        let requesters =
            [(0, "a", Some("hot")), (0, "a", None), (0, "b", None), (0, "c", None), (1, "a", None)];
        let counts = requesters.map(|(app, token, key)| {
            let previous_count = permits.len();
            while let mut permit = create_permit(&limit, app, token, key)
                && try_grow(&mut permit, 1)
            {
                permits.push(permit);
            }
            permits.len() - previous_count
        });
        assert_eq!(counts, [20, 30, 25, 0, 12]);
        let refusal = create_permit(&limit, 0, "b", None).grow_to(1, Some(Duration::MAX)).await;
        assert!(matches!(refusal, Err(Error::Overloaded(text)) if text.contains("token \"b\"")));
        assert_eq!(limit.config.throttles.lock().len(), 1);
        drop(permits);
        assert!(limit.state.lock().usage_by_scope.is_empty());
    }

    #[test]
    fn tokens_of_all_applications_each_get_half_of_the_rest() {
        let limit = create_limit(0);
        let acquire_all = |token: &str| {
            let requester = Requester { token: token.into(), ..Requester::default() };
            let acquire = || limit.create_permit(requester.clone()).try_acquire(1).ok();
            std::iter::from_fn(acquire).collect::<Vec<_>>()
        };
        let permits = ["a", "b", "c", "d", "e", "f", "g", "h"].map(acquire_all);
        assert_eq!(permits.map(|permits| permits.len()), [50, 25, 12, 6, 3, 2, 1, 1]);
        assert_eq!(limit.config.throttles.lock().len(), 8);
        assert_eq!(acquire_all("h").len(), 50);
    }

    #[tokio::test]
    async fn only_the_oldest_permit_grows_past_its_share() {
        let limit = create_limit(0);
        let [mut older, mut newer] = [(); 2].map(|()| create_permit(&limit, 0, "a", None));
        assert!(try_grow(&mut older, 25) && try_grow(&mut newer, 25));
        assert!(!try_grow(&mut newer, 40) && try_grow(&mut older, 40));
    }

    #[tokio::test]
    async fn released_capacity_goes_to_the_workload_that_holds_least() {
        let limit = create_limit(0);
        let [mut bulk, mut held, mut earlier, mut later] =
            [None, Some("busy"), Some("busy"), Some("idle")]
                .map(|key| create_permit(&limit, 0, "a", key));
        assert!(try_grow(&mut bulk, 49) && try_grow(&mut held, 1));
        let mut waits = [&mut earlier, &mut later].map(|permit| Box::pin(permit.grow_to(1, None)));
        let mut poll_waits = || waits.each_mut().map(|wait| wait.now_or_never().is_some());
        assert_eq!(poll_waits(), [false, false]);
        bulk.shrink_to(48);
        assert_eq!(poll_waits(), [false, true]);
    }
}
