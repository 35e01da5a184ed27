//! Resolves host names, and keeps each name's last addresses.
//!
//! A lookup can outlast the connection attempt that started it. Its result serves the next attempt.
//! Each name has at most one lookup in progress, on its own thread, so a slow one delays no other name.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{Arc, Mutex},
};

/// The last one is tried first.
type Addresses = Vec<SocketAddr>;
type Callback = Box<dyn FnOnce(io::Result<Addresses>) + Send>;
type Lookup = dyn Fn(&str) -> io::Result<Addresses> + Send + Sync;

#[derive(Default)]
struct Entry {
    /// Of the last successful lookup.
    addresses: Option<Addresses>,
    /// Not empty while a lookup is in progress.
    callbacks: Vec<Callback>,
}

/// Clones share their addresses and lookups.
#[derive(Clone)]
pub struct Resolver {
    lookup: Arc<Lookup>,
    entries: Arc<Mutex<BTreeMap<String, Entry>>>,
}

impl Default for Resolver {
    fn default() -> Self {
        Self::new(Arc::new(look_up_address))
    }
}

impl Resolver {
    /// `lookup` can block.
    pub fn new(lookup: Arc<Lookup>) -> Self {
        Self { lookup, entries: Arc::default() }
    }

    /// Returns the last known addresses of `address`. `callback` later receives the current ones.
    pub fn resolve_address(&self, address: &str, callback: Callback) -> Option<Addresses> {
        let (known_addresses, is_first) = self.update_entry(address, |entry| {
            entry.callbacks.push(callback);
            (entry.addresses.clone(), entry.callbacks.len() == 1)
        });
        if is_first {
            let (resolver, name) = (self.clone(), address.to_owned());
            let run_lookup = move || resolver.complete_lookup(&name, (resolver.lookup)(&name));
            if let Err(error) =
                std::thread::Builder::new().name("resolver".into()).spawn(run_lookup)
            {
                self.complete_lookup(address, Err(error));
            }
        }
        known_addresses
    }

    fn complete_lookup(&self, address: &str, result: io::Result<Addresses>) {
        let callbacks = self.update_entry(address, |entry| {
            entry.addresses = result.as_ref().ok().cloned().or(entry.addresses.take());
            std::mem::take(&mut entry.callbacks)
        });
        for callback in callbacks {
            let result = result.as_ref().cloned();
            callback(result.map_err(|error| io::Error::new(error.kind(), error.to_string())));
        }
    }

    fn update_entry<T>(&self, address: &str, update: impl FnOnce(&mut Entry) -> T) -> T {
        let mut entries = self.entries.lock().expect("no thread panics while it holds the lock");
        update(entries.entry(address.to_owned()).or_default())
    }
}

/// Puts the IPv4 addresses last.
fn look_up_address(address: &str) -> io::Result<Addresses> {
    let mut addresses: Vec<_> = address.to_socket_addrs()?.rev().collect();
    addresses.sort_by_key(SocketAddr::is_ipv4);
    Ok(addresses)
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_blocked_lookup_delays_neither_other_names_nor_its_known_addresses() {
        let [old, new] = ["192.0.2.1:1", "192.0.2.2:1"].map(|text| vec![text.parse().unwrap()]);
        let (answers, pending_answers) = mpsc::channel::<io::Result<Addresses>>();
        let pending_answers = Mutex::new(pending_answers);
        let lookup = Arc::new(move |address: &str| match address {
            "slow:1" => pending_answers.lock().unwrap().recv().unwrap_or(Ok(Vec::new())),
            _ => Ok(Vec::new()),
        });
        let resolver = Resolver::new(lookup);
        let resolve = |address| {
            let (sender, receiver) = mpsc::channel();
            let callback = Box::new(move |result: io::Result<_>| drop(sender.send(result.ok())));
            (resolver.resolve_address(address, callback), receiver)
        };

        let attempts = Vec::from_iter((0..100).map(|_| resolve("slow:1")));
        assert_eq!(resolve("other:1").1.recv().unwrap(), Some(Vec::new()));
        answers.send(Ok(old.clone())).unwrap();
        for (known_addresses, receiver) in attempts {
            assert_eq!((known_addresses, receiver.recv().unwrap()), (None, Some(old.clone())));
        }
        for answer in [None, Some(new.clone())] {
            let (known_addresses, receiver) = resolve("slow:1");
            assert_eq!(known_addresses.as_ref(), Some(&old));
            answers.send(answer.clone().ok_or(io::ErrorKind::TimedOut.into())).unwrap();
            assert_eq!(receiver.recv().unwrap(), answer);
        }
        assert_eq!(resolve("slow:1").0, Some(new));
    }
}
