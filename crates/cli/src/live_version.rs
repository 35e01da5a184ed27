//! Keeps a node of this release out of a running cluster whose format version is too old for it.
//!
//! These checks precede the node's first write, so the old release can start again on its files. They
//! cannot see an old node that is unreachable or starts later, which the log lanes then refuse.

use anyhow::bail;
use futures_util::future::join_all;
use tailfold_client::{Client, ClientConfig, block_on};
use tailfold_protocol::{
    Role,
    version::{FormatVersion, UPGRADE_ADVICE},
};
use tailfold_storage::fs::OsFileSystem;
use tailfold_transport::NodeConfig;

use crate::registration::{MAP_PROBE_TIMEOUT, probe_cluster_map, restart_process};

/// Fails if another log node runs an older release, and no known map has a live version.
pub fn check_log_peers(config: &NodeConfig) -> anyhow::Result<()> {
    let mut client_config = ClientConfig::from_node(config)?;
    // The node's start reports a damaged file.
    if let Ok(Some(map)) = tailfold_log::read_stored_map(&OsFileSystem, &config.data_dir) {
        client_config.cluster_map = map.as_ref().clone();
    }
    let map = client_config.cluster_map.clone();
    if map.active_version >= FormatVersion::OLDEST_LIVE {
        return Ok(());
    }
    let client = Client::start(client_config)?.with_timeout(MAP_PROBE_TIMEOUT);
    let peers = map.list_nodes(Role::Log).map(|(node, _)| node).filter(|node| *node != config.id);
    let find_if_older = async |node| {
        let is_older = match client.fetch_log_node_status(node).await {
            Ok(status) => (status.lanes.iter())
                .any(|lane| lane.versions.supported_version < FormatVersion::LATEST),
            Err(error) => error.to_string().contains(UPGRADE_ADVICE),
        };
        is_older.then_some(node)
    };
    let older_node = block_on(join_all(peers.map(find_if_older))).into_iter().flatten().next();
    let Some(older_node) = older_node else { return Ok(()) };
    let version = probe_cluster_map(&client).as_deref().unwrap_or(&map).active_version;
    if version < FormatVersion::OLDEST_LIVE {
        bail!(
            "{} does not start while {older_node} runs an older release and format version {version} \
             is active, and has changed no file: {UPGRADE_ADVICE}",
            config.id
        );
    }
    Ok(())
}

/// Blocks an agent or a gateway until the log nodes have activated a live version.
pub fn wait_for_live_version(config: &NodeConfig) -> anyhow::Result<()> {
    if config.load_cluster_map()?.active_version >= FormatVersion::OLDEST_LIVE {
        return Ok(());
    }
    let client = Client::start(ClientConfig::from_node(config)?)?;
    // Log nodes connect to an agent, which need not reach any of those in its file.
    if config.id.role == Role::Agent && probe_cluster_map(&client).is_none() {
        std::thread::spawn(move || {
            if block_on(client.wait_for_cluster_map(0)).active_version < FormatVersion::OLDEST_LIVE
            {
                restart_process();
            }
        });
        return Ok(());
    }
    let mut known_version = 0;
    while let map = block_on(client.wait_for_cluster_map(known_version))
        && map.active_version < FormatVersion::OLDEST_LIVE
    {
        let (node, version) = (config.id, map.active_version);
        tracing::error!(
            "{node} does not join while format version {version} is active: {UPGRADE_ADVICE}"
        );
        known_version = map.version;
    }
    Ok(())
}
