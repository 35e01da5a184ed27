//! The newest cluster map that any thread of a client has received.

use std::{path::PathBuf, sync::Arc};

use tailfold_protocol::{Digest, Role, cluster::ClusterMap};
use tailfold_transport::{NodeConfig, config::CLUSTER_MAP_FILE, files};
use tokio::sync::watch;

struct MapState {
    map: Arc<ClusterMap>,
    /// False while `map` is the configured one.
    is_received: bool,
    /// See [`ClusterMap::list_revived_tokens`].
    revived_tokens: Vec<String>,
}

#[derive(Clone)]
pub(crate) struct MapCache {
    state: watch::Sender<MapState>,
    /// Changes only after a map has lost a token, so that other changes wake no stream.
    revocations: watch::Sender<()>,
    /// Rewritten when the log nodes change, so that a later start finds them even if all have been
    /// replaced. `None` for a log node, whose file is the origin of its replicated state.
    file: Option<(PathBuf, Role)>,
}

impl MapCache {
    /// Without a `node`, no map is saved.
    pub(crate) fn new(node: Option<&NodeConfig>, map: Arc<ClusterMap>) -> Self {
        let node = node.filter(|node| node.id.role != Role::Log);
        let file = node.map(|node| (node.directory.join(CLUSTER_MAP_FILE), node.id.role));
        Self {
            state: watch::Sender::new(MapState {
                map,
                is_received: false,
                revived_tokens: Vec::new(),
            }),
            revocations: watch::Sender::new(()),
            file,
        }
    }

    pub(crate) fn get_map(&self) -> Arc<ClusterMap> {
        self.state.borrow().map.clone()
    }

    pub(crate) async fn wait_for_map(&self, known_version: u64) -> Arc<ClusterMap> {
        let mut receiver = self.state.subscribe();
        let state =
            receiver.wait_for(|state| state.is_received && state.map.version > known_version);
        state.await.expect("self owns the sender").map.clone()
    }

    /// Waits until the map lacks `token_hash`.
    pub(crate) async fn wait_for_revocation(&self, token_hash: &Digest) {
        let mut receiver = self.revocations.subscribe();
        while self.get_map().tokens.contains_key(token_hash) {
            receiver.changed().await.expect("self owns the sender");
        }
    }

    /// Waits for a token whose revocation this client had received and a recovery has lost.
    pub(crate) async fn take_revived_token(&self) -> String {
        let mut receiver = self.state.subscribe();
        loop {
            let mut name = None;
            self.state.send_if_modified(|state| {
                name = state.revived_tokens.pop();
                false
            });
            match name {
                Some(name) => return name,
                None => receiver.changed().await.expect("self owns the sender"),
            }
        }
    }

    pub(crate) fn publish_map(&self, map: Arc<ClusterMap>) {
        let mut has_lost_token = false;
        self.state.send_if_modified(|state| {
            let is_newer = !state.is_received || map.get_rank() > state.map.get_rank();
            if is_newer {
                if !map.list_nodes(Role::Log).eq(state.map.list_nodes(Role::Log)) {
                    self.save_map(&map);
                }
                if state.is_received {
                    state.revived_tokens.extend(map.list_revived_tokens(&state.map));
                }
                has_lost_token = map.tokens.has_lost_token(&state.map.tokens);
                (state.map, state.is_received) = (map, true);
            }
            is_newer
        });
        if has_lost_token {
            self.revocations.send_replace(());
        }
    }

    fn save_map(&self, map: &ClusterMap) {
        let Some((path, role)) = &self.file else { return };
        if let Err(error) = files::write_json(path, &map.clone_for_directory(*role)) {
            tracing::warn!(%error, "cannot save the addresses of the log nodes");
        }
    }
}
