//! Resolves an object store's host name. The timeout of a connection includes its lookup.

use std::{
    fmt,
    net::SocketAddr,
    panic::AssertUnwindSafe,
    sync::{Arc, LazyLock, mpsc},
    time::Duration,
};

use object_store::client::{DnsFuture, DnsResolver};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tailfold_transport::Resolver;
use tokio::{sync::oneshot, time::timeout};

/// After this time, a connection uses the name's last addresses. It does not use them at once, because
/// without TLS nothing detects another server at an outdated address.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

/// Some clients make only a few requests, so all share the known addresses.
static PROCESS_RESOLVER: LazyLock<Resolver> = LazyLock::new(Resolver::default);

pub(super) struct HostResolver {
    resolver: AssertUnwindSafe<Resolver>,
    /// The last address whose first lookup has exceeded [`LOOKUP_TIMEOUT`].
    slow_address: AssertUnwindSafe<Arc<Mutex<Option<String>>>>,
}

impl Default for HostResolver {
    fn default() -> Self {
        Self::new(PROCESS_RESOLVER.clone())
    }
}

impl HostResolver {
    fn new(resolver: Resolver) -> Self {
        Self { resolver: AssertUnwindSafe(resolver), slow_address: Default::default() }
    }

    /// Returns whether a request has waited for a slow first lookup, and that has now succeeded. Blocks.
    pub fn wait_for_first_lookup(&self) -> bool {
        let Some(address) = self.slow_address.lock().take() else { return false };
        let (sender, receiver) = mpsc::channel();
        let callback = Box::new(move |result| drop(sender.send(result)));
        self.resolver.resolve_address(&address, callback).is_some()
            || receiver.recv().is_ok_and(|result| result.is_ok())
    }
}

impl fmt::Debug for HostResolver {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("HostResolver")
    }
}

impl DnsResolver for HostResolver {
    fn resolve(&self, host: &str) -> DnsFuture {
        let (sender, mut receiver) = oneshot::channel();
        let callback = Box::new(move |result| drop(sender.send(result)));
        let (address, slow_address) = (format!("{host}:0"), Arc::clone(&self.slow_address));
        let known_addresses = self.resolver.resolve_address(&address, callback);
        Box::pin(async move {
            let mut addresses =
                match (timeout(LOOKUP_TIMEOUT, &mut receiver).await, known_addresses) {
                    (Ok(result), _) => result??,
                    (Err(_), Some(addresses)) => addresses,
                    (Err(_), None) => {
                        *slow_address.lock() = Some(address);
                        receiver.await??
                    }
                };
            // This spreads the connections over the store's servers.
            #[expect(clippy::disallowed_methods, reason = "the simulator has no S3 client")]
            addresses.shuffle(&mut rand::rng());
            Ok(addresses.iter().map(SocketAddr::ip).collect())
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use super::*;

    #[tokio::test]
    async fn resolves_a_host_without_a_port() {
        let addresses = HostResolver::default().resolve("localhost").await.unwrap();
        assert!(addresses[0].is_loopback());
    }

    #[tokio::test]
    async fn uses_the_last_addresses_while_a_lookup_is_blocked() {
        let address: SocketAddr = "192.0.2.1:0".parse().unwrap();
        let (answers, pending_answers) = mpsc::channel();
        let pending_answers = Mutex::new(pending_answers);
        let lookup = move |_: &str| Ok(Vec::from_iter(pending_answers.lock().unwrap().recv()));
        let resolver = HostResolver::new(Resolver::new(Arc::new(lookup)));
        answers.send(address).unwrap();
        for _ in 0..2 {
            assert_eq!(resolver.resolve("store").await.unwrap(), [address.ip()]);
        }
    }

    #[tokio::test]
    async fn waits_for_a_first_lookup_that_has_outlasted_its_request() {
        let address: SocketAddr = "192.0.2.1:0".parse().unwrap();
        let (answers, pending_answers) = mpsc::channel();
        let pending_answers = Mutex::new(pending_answers);
        let lookup = move |_: &str| Ok(Vec::from_iter(pending_answers.lock().unwrap().recv()));
        let resolver = HostResolver::new(Resolver::new(Arc::new(lookup)));
        assert!(!resolver.wait_for_first_lookup());
        timeout(2 * LOOKUP_TIMEOUT, resolver.resolve("store")).await.unwrap_err();
        answers.send(address).unwrap();
        assert!(resolver.wait_for_first_lookup());
        assert_eq!(resolver.resolve("store").await.unwrap(), [address.ip()]);
    }

    #[tokio::test]
    async fn a_new_client_knows_the_addresses_of_an_earlier_one() {
        HostResolver::default().resolve("127.0.0.7").await.unwrap();
        let resolver = HostResolver::default().resolver;
        assert!(resolver.resolve_address("127.0.0.7:0", Box::new(drop)).is_some());
    }
}
