//! Modules travel outside the logs. Every start of a node also checks that it has the blobs that it names.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use tailfold_protocol::{
    Digest,
    blob::{BlobRange, encode_reference},
    deployment::GuestLimits,
    metadata::MetadataRequest,
};
use tailfold_storage::{
    BLOB_DIRECTORY,
    fs::{FileSystem, WriteMode},
};

use super::*;
use crate::{
    guest::Guests,
    world::{DATA_DIRECTORY, Device},
};

/// Returns a module of over 100 KB, which differs for each `byte`.
fn build_module(byte: char) -> Bytes {
    build_module_with(&byte.to_string().repeat(100_000))
}

fn build_module_with(data: &str) -> Bytes {
    let source = format!(
        r#"(module (memory (export "memory") 64) (data (i32.const 0) "{data}")
          (func (export "apply") (param i32 i64 i64)))"#
    );
    let runtime = &Guests::get_shared().runtime;
    runtime.prepare_module(source.as_bytes(), &GuestLimits::default()).unwrap().bytes
}

fn build_deployment(app: &str, module: Bytes) -> Change {
    let (source_hash, limits, options) = Default::default();
    Change::Deploy { app: app.into(), module, source_hash, limits, options }
}

fn get_blob_path(module: &[u8]) -> PathBuf {
    Path::new(DATA_DIRECTORY).join(BLOB_DIRECTORY).join(Digest::from_content(module).to_string())
}

impl Simulation {
    fn list_blob_files(&mut self, node: NodeId) -> Vec<PathBuf> {
        let paths = self.world.get_host(node).disk.list_files().into_iter().map(|(path, _)| path);
        paths
            .filter(|path| path.starts_with(Path::new(DATA_DIRECTORY).join(BLOB_DIRECTORY)))
            .collect()
    }

    fn is_blob_intact(&mut self, node: NodeId, path: &Path) -> bool {
        let Ok(file) = self.world.get_host(node).disk.open_file(path, WriteMode::Buffered) else {
            return false;
        };
        let mut content = vec![0; file.get_size_bytes().unwrap() as usize];
        file.read_exact_at(&mut content, 0).is_ok() && get_blob_path(&content) == path
    }

    fn send_metadata_request(
        &mut self,
        request: Request,
    ) -> Result<Result<Response, Error>, Violation> {
        self.send_request(Recipient::Leader(GroupId::METADATA), request, MAX_STALL)
    }

    /// Makes each write of the fetched `module` fail on `node`, and those of other modules succeed.
    fn set_blob_write_failure(&mut self, node: NodeId, module: Option<&[u8]>) {
        const EIO: i32 = 5;
        let name = format!("incomplete-{}", module.map(Digest::from_content).unwrap_or_default());
        let path = Path::new(DATA_DIRECTORY).join(BLOB_DIRECTORY).join(name);
        self.world.get_host(node).disk.fail_path(&path, EIO);
    }

    /// Restarts `node` after a power loss, and requires it to fetch `module` once that can be written.
    fn require_blob_after_power_loss(
        &mut self,
        node: NodeId,
        module: &[u8],
    ) -> Result<(), Violation> {
        self.world.cut_power(node);
        self.start_node(node)?;
        self.set_blob_write_failure(node, None);
        self.require_convergence()?;
        assert!(self.is_blob_intact(node, &get_blob_path(module)));
        Ok(())
    }
}

#[test]
fn a_module_crosses_slow_links_once_for_each_node_and_stalls_no_append() -> Result<(), Violation> {
    const MODULE_BYTES: u64 = 3 << 20;
    let module = build_module_with(&"a".repeat(MODULE_BYTES as usize));
    for (seed, log_node_count) in [(0, 3), (1, 5)] {
        let mut simulation = start_adapted_simulation(seed, |profile| {
            (profile.log_node_count, profile.replica_count) = (log_node_count, 3);
            (profile.shard_count, profile.agent_count) = (12, 2);
        })?;
        simulation.require_convergence()?;
        let nodes = simulation.list_log_nodes();
        let measure_sent_bytes = |simulation: &mut Simulation| {
            let links = nodes.iter().map(|node| (*node, Device::new_link(1_500_000)));
            simulation.world.network.links.extend(links);
            simulation.require_append_latency(20 * SECOND, 250)?;
            Ok::<u64, Violation>(
                simulation.world.network.links.values().map(|link| link.total_bytes).sum(),
            )
        };
        let other_bytes = measure_sent_bytes(&mut simulation)?;
        let request = simulation.build_change_request(build_deployment("model", module.clone()));
        simulation.submit_change(request);
        let sent_bytes = measure_sent_bytes(&mut simulation)? - other_bytes;
        // The leader has received its copy from the client. Each agent loads the module too.
        let copy_count = (sent_bytes as f64 / MODULE_BYTES as f64).round() as u32;
        assert_eq!(copy_count, log_node_count - 1 + 2, "sent_bytes={sent_bytes}");
        assert!(nodes.iter().all(|node| simulation.is_blob_intact(*node, &get_blob_path(&module))));
    }
    Ok(())
}

#[test]
fn a_damaged_blob_is_repaired_and_reaches_no_other_node() {
    run_scenario(3, 3, |simulation, nodes| {
        let (module, late) = (build_module('a'), nodes[2]);
        let path = get_blob_path(&module);
        simulation.world.kill_process(late);
        simulation.apply_change(build_deployment("model", module))?;
        simulation.run_for(10 * SECOND)?;
        simulation.world.get_host(nodes[0]).disk.flip_bit(&path, 200);
        simulation.start_node(late)?;
        simulation.run_for(10 * SECOND)?;
        assert!(nodes.iter().all(|node| simulation.is_blob_intact(*node, &path)));
        simulation.require_convergence()
    });
}

#[test]
fn a_follower_accepts_no_entry_before_it_has_the_blob() {
    run_scenario(3, 3, |simulation, nodes| {
        let (module, late) = (build_module('a'), nodes[2]);
        simulation.set_blob_write_failure(late, Some(&module));
        simulation.apply_change(build_deployment("model", module.clone()))?;
        simulation.require_append_latency(10 * SECOND, 250)?;
        let stalled_voters = simulation.fetch_status(nodes[0])?.unwrap().stalled_voters;
        assert_eq!(stalled_voters, [late]);
        simulation.require_blob_after_power_loss(late, &module)
    });
}

#[test]
fn a_follower_installs_no_checkpoint_before_it_has_the_blob() {
    run_scenario(3, 3, |simulation, nodes| {
        let (module, late) = (build_module('a'), nodes[2]);
        simulation.disable_log_tails(nodes)?;
        simulation.world.kill_process(late);
        simulation.apply_change(build_deployment("model", module.clone()))?;
        simulation.measure_append_latency(10 * SECOND)?;
        simulation.set_blob_write_failure(late, Some(&module));
        simulation.start_node(late)?;
        simulation.wait_for_message(late, |body| matches!(body, RaftBody::Compacted { .. }))?;
        simulation.measure_append_latency(5 * SECOND)?;
        simulation.require_blob_after_power_loss(late, &module)
    });
}

#[test]
fn a_staged_blob_is_collected_if_no_entry_names_it() {
    run_scenario(3, 3, |simulation, nodes| {
        let (kept, abandoned) = (build_module('a'), build_module('b'));
        simulation.apply_change(build_deployment("kept", kept.clone()))?;
        simulation.run_for(SECOND)?;
        let leader = simulation.world.monitor.find_leader(GroupId::METADATA).unwrap().get_node();
        let followers = Vec::from_iter(nodes.iter().copied().filter(|node| *node != leader));
        followers
            .iter()
            .for_each(|node| simulation.set_blob_write_failure(*node, Some(&abandoned)));
        let request =
            simulation.build_change_request(build_deployment("abandoned", abandoned.clone()));
        let result =
            simulation.send_request(Recipient::Leader(GroupId::METADATA), request, SECOND)?;
        assert!(result.is_err() && simulation.is_blob_intact(leader, &get_blob_path(&abandoned)));

        simulation.world.kill_process(leader);
        simulation.start_node(leader)?;
        followers.iter().for_each(|node| simulation.set_blob_write_failure(*node, None));
        simulation.run_for(30 * SECOND)?;
        for node in nodes {
            assert!(simulation.is_blob_intact(*node, &get_blob_path(&kept)));
            assert!(!simulation.list_blob_files(*node).contains(&get_blob_path(&abandoned)));
        }
        Ok(())
    });
}

#[test]
fn a_blob_that_every_node_has_lost_stops_no_replica_and_returns_with_a_deployment() {
    run_scenario(3, 3, |simulation, nodes| {
        let (module, late) = (build_module('a'), nodes[2]);
        let path = get_blob_path(&module);
        simulation.world.kill_process(late);
        simulation.apply_change(build_deployment("model", module.clone()))?;
        simulation.run_for(5 * SECOND)?;
        nodes[..2]
            .iter()
            .for_each(|node| simulation.world.get_host(*node).disk.flip_bit(&path, 200));
        simulation.start_node(late)?;
        simulation.run_for(10 * SECOND)?;
        simulation.world.kill_process(nodes[1]);
        simulation.require_progress()?;
        let corruption = simulation.fetch_status(late)?.unwrap().corruption.unwrap();
        assert!(corruption.contains(path.to_str().unwrap()), "{corruption}");

        simulation.start_node(nodes[1])?;
        simulation.apply_change(build_deployment("model", module))?;
        simulation.run_for(10 * SECOND)?;
        assert!(nodes.iter().all(|node| simulation.is_blob_intact(*node, &path)));
        simulation.require_convergence()
    });
}

#[test]
fn a_reference_needs_an_intact_upload_for_its_own_application() -> Result<(), Violation> {
    let mut simulation = start_simulation(0, 3, 3)?;
    let module = build_module('a');
    let digest = Digest::from_content(&module);
    for (content, app, expected_error) in [
        (build_module('b'), "model", Some("the upload is not module")),
        (module.clone(), "other", Some("an upload of module")),
        (module.clone(), "model", None),
    ] {
        let range = BlobRange::new(digest, &content, 0, u32::MAX);
        let upload = MetadataRequest::UploadModule { app: "model".into(), range };
        simulation.send_metadata_request(Request::Metadata(upload))?.unwrap();
        let request =
            simulation.build_change_request(build_deployment(app, encode_reference(digest)));
        match (simulation.send_metadata_request(request)?, expected_error) {
            (Ok(_), None) => {}
            (Err(error), Some(text)) if error.to_string().contains(text) => {}
            other => panic!("{other:?}"),
        }
    }
    Ok(())
}
