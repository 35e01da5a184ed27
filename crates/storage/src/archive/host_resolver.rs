//! Resolves an object store's host name. The timeout of a connection includes its lookup.

use std::{fmt, net::SocketAddr, panic::AssertUnwindSafe, time::Duration};

use object_store::client::{DnsFuture, DnsResolver};
use rand::seq::SliceRandom;
use tailfold_transport::Resolver;
use tokio::{sync::oneshot, time::timeout};

/// After this time, a connection uses the name's last addresses. It does not use them at once, because
/// without TLS nothing detects another server at an outdated address.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct HostResolver(AssertUnwindSafe<Resolver>);

impl fmt::Debug for HostResolver {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("HostResolver")
    }
}

impl DnsResolver for HostResolver {
    fn resolve(&self, host: &str) -> DnsFuture {
        let (sender, mut receiver) = oneshot::channel();
        let callback = Box::new(move |result| drop(sender.send(result)));
        let known_addresses = self.0.resolve_address(&format!("{host}:0"), callback);
        Box::pin(async move {
            let mut addresses =
                match (timeout(LOOKUP_TIMEOUT, &mut receiver).await, known_addresses) {
                    (Ok(result), _) => result??,
                    (Err(_), Some(addresses)) => addresses,
                    (Err(_), None) => receiver.await??,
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
    use std::sync::{Arc, Mutex, mpsc};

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
        let resolver = HostResolver(AssertUnwindSafe(Resolver::new(Arc::new(lookup))));
        answers.send(address).unwrap();
        for _ in 0..2 {
            assert_eq!(resolver.resolve("store").await.unwrap(), [address.ip()]);
        }
    }
}
