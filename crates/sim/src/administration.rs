//! Upgrades and membership changes, which an operator starts without waiting for their results.

use rand::{RngExt, seq::SliceRandom};
use tailfold_client::core::Recipient;
use tailfold_protocol::{
    GroupId, NodeId, Role,
    cluster::GroupPlacement,
    message::Request,
    metadata::{Change, MetadataRequest},
};

use crate::{
    Variant,
    check::Violation,
    guest::{FIRST_RESERVE_VERSION, VERSION_COUNT},
    pauses::build_deployment,
    profile::describe_node,
    simulation::{MAX_STALL, Simulation},
    traffic::Traffic,
};

const MAX_LOG_NODE_COUNT: usize = 6;

impl Simulation {
    pub fn build_change_request(&mut self, change: Change) -> Request {
        let change_id = self.world.scheduler.random.random();
        Request::Metadata(MetadataRequest::Change {
            change_id,
            actor: None,
            change: Box::new(change),
            expected: None,
        })
    }

    /// Returns the request that deploys the next version of the guest. No upgrade between these
    /// versions loses a value.
    pub fn build_deploy_request(&mut self) -> Request {
        self.faults.deployment_count += 1;
        let (first, end) = match self.profile.variant {
            Variant::Releases => (FIRST_RESERVE_VERSION, VERSION_COUNT),
            _ => (0, FIRST_RESERVE_VERSION),
        };
        let version = first + self.faults.deployment_count % (end - first);
        let version = self.profile.export_form.get_first_version() + version;
        self.build_change_request(build_deployment(version, Default::default()))
    }

    pub fn submit_change(&mut self, request: Request) {
        let client = self.world.scheduler.draw_item(&Traffic::CLIENTS);
        let reference = self.faults.pending_changes.clone();
        if let Some((core, now)) = self.world.access_client(client) {
            core.submit_request(
                now,
                Recipient::Leader(GroupId::METADATA),
                request,
                MAX_STALL,
                Box::new(move |_| drop(reference)),
            );
        }
    }

    pub fn start_upgrade(&mut self) {
        let request = self.build_deploy_request();
        self.submit_change(request);
    }

    pub fn start_membership_change(&mut self) -> Result<(), Violation> {
        let mut log_nodes = self.world.list_nodes(Role::Log);
        let agents = self.world.list_nodes(Role::Agent);
        let groups = self.list_groups();
        let scheduler = &mut self.world.scheduler;
        let change = match scheduler.random.random_range(0..6) {
            0 => {
                let is_log_node =
                    log_nodes.len() < MAX_LOG_NODE_COUNT && scheduler.random.random_bool(0.7);
                let (role, count) = if is_log_node {
                    (Role::Log, log_nodes.len())
                } else {
                    (Role::Agent, agents.len())
                };
                let node = NodeId::new(role, count as u32);
                self.start_node(node)?;
                Change::RegisterNode { node, info: describe_node(node) }
            }
            1 => {
                let node = scheduler.draw_item(&[log_nodes, agents].concat());
                Change::SetDraining { node, is_draining: scheduler.random.random_bool(0.7) }
            }
            2 if log_nodes.len() >= 5 => Change::SetReplicaCount(scheduler.draw_item(&[3, 5])),
            _ => {
                log_nodes.shuffle(&mut scheduler.random);
                log_nodes.truncate(self.profile.replica_count.into());
                Change::SetPlacements(vec![(
                    scheduler.draw_item(&groups),
                    GroupPlacement { replicas: log_nodes },
                )])
            }
        };
        tracing::info!(?change, "changing the membership");
        let request = self.build_change_request(change);
        self.submit_change(request);
        Ok(())
    }
}
