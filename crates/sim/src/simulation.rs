//! One run: a world, its clients' traffic and its faults, advanced together.

use std::{
    sync::mpsc::{self, Receiver},
    time::Duration,
};

use tailfold_client::core::Recipient;
use tailfold_protocol::{
    Error, GroupId, NodeId, Role, Timestamp,
    message::{Request, Response},
    time::select_earliest,
    version::FormatVersion,
};

use crate::{
    check::{Recording, StateMonitor, Violation, ensure, fail},
    faults::FaultSchedule,
    kafka::KafkaClients,
    profile::Profile,
    traffic::Traffic,
    world::{Device, ProcessConfig, Scheduler, World},
};

/// The client that the checks use. No fault affects it.
pub const OBSERVER: NodeId = NodeId::new(Role::Gateway, 100);

/// Promise 3's limit.
pub const MAX_STALL: Duration = Duration::from_secs(15);

pub struct Simulation {
    pub profile: Profile,
    pub world: World,
    pub history: Recording,
    pub traffic: Traffic,
    pub faults: FaultSchedule,
    pub kafka: Option<KafkaClients>,
    pub imports: crate::imports::Imports,
    pub accounts: crate::retention::Accounts,
    pub payments: crate::payments::Payments,
    pub restores: crate::restore::Restores,
    pub tables: crate::tables::Tables,
    pub transfers: crate::transfers::Transfers,
}

impl Simulation {
    /// Creates the cluster, starts its nodes and deploys the first module.
    pub fn start(profile: Profile, scheduler: Scheduler) -> Result<Self, Violation> {
        Self::start_adapted(profile, scheduler, |_| ())
    }

    pub fn start_adapted(
        profile: Profile,
        mut scheduler: Scheduler,
        adapt_config: impl FnOnce(&mut ProcessConfig),
    ) -> Result<Self, Violation> {
        let mut config = profile.draw_process_config(&mut scheduler);
        let is_upgrade = profile.variant.has_upgrade();
        config.agent.defect_for_tests = profile.variant.get_agent_defect();
        adapt_config(&mut config);
        StateMonitor::start_run();
        if is_upgrade {
            std::sync::Arc::make_mut(&mut config.initial_map).active_version =
                FormatVersion::OLDEST_LIVE;
        }
        if profile.variant.has_restores() {
            crate::restore::configure_backup(&mut config, Default::default(), &mut scheduler);
        }
        if profile.variant == crate::Variant::Kafka {
            crate::kafka::adapt_config(&mut config, &mut scheduler);
        }
        if profile.variant == crate::Variant::Runaway {
            crate::runaway::adapt_config(&mut config);
        }
        let nodes: Vec<_> = config.initial_map.nodes.keys().copied().collect();
        let mut world = World::new(scheduler, config);
        world.network.outdated_nodes.extend(nodes.iter().filter(|_| is_upgrade));
        world.network.max_latency = profile.max_network_latency;
        for node in nodes.into_iter().chain([OBSERVER]) {
            world.start_process(node)?;
        }
        if profile.variant == crate::Variant::LimitedDevices {
            let (link, disk) = (Device::new_link(1_500_000), Device::new_disk(125_000_000, 3000));
            world.limit_bandwidth(Some(link), Some(disk));
        }
        let history = Recording::new(profile.workload_count, profile.get_retention().audit_horizon);
        let traffic = Traffic::new(profile.workload_count);
        let mut simulation = Self {
            profile,
            world,
            history,
            traffic,
            faults: FaultSchedule::default(),
            kafka: None,
            imports: Default::default(),
            accounts: Default::default(),
            payments: Default::default(),
            restores: Default::default(),
            tables: Default::default(),
            transfers: Default::default(),
        };
        let request = simulation.build_deploy_request();
        simulation.require_response(GroupId::METADATA, request)?;
        if simulation.profile.variant.has_transfers() {
            simulation.deploy_transfers()?;
        }
        if simulation.profile.variant == crate::Variant::Kafka {
            simulation.start_kafka_clients()?;
        }
        if simulation.profile.variant.has_tables() {
            simulation.deploy_tables()?;
        }
        if simulation.profile.variant.has_accounts() {
            simulation.deploy_accounts()?;
        }
        if simulation.profile.variant.has_payments() {
            simulation.deploy_payments()?;
        }
        Traffic::CLIENTS.into_iter().try_for_each(|client| simulation.start_node(client))?;
        Ok(simulation)
    }

    pub fn get_true_time(&self) -> Timestamp {
        self.world.scheduler.get_true_time()
    }

    pub fn list_groups(&self) -> Vec<GroupId> {
        self.world.config.initial_map.list_groups().collect()
    }

    /// Starts the node unless it runs. A client resumes its subscriptions.
    pub fn start_node(&mut self, node: NodeId) -> Result<(), Violation> {
        if self.world.get_host(node).process.is_none() {
            self.world.start_process(node)?;
            if Traffic::CLIENTS.contains(&node) {
                self.handle_client_start(node);
            }
        }
        Ok(())
    }

    /// Runs until `is_done` or `timeout`, and returns whether it is done.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut is_done: impl FnMut(&Self) -> bool,
    ) -> Result<bool, Violation> {
        let deadline = self.world.scheduler.now + timeout;
        while !is_done(self) {
            let next_action_at =
                select_earliest(self.traffic.next_operation_at, self.faults.get_next_time());
            if self.world.run_step(next_action_at.map_or(deadline, |time| time.min(deadline)))? {
                self.handle_completions()?;
                self.poll_kafka_clients()?;
                self.handle_protocol_events();
            } else if self.world.scheduler.now >= deadline {
                return Ok(false);
            } else {
                self.start_due_operation();
                self.apply_due_faults()?;
            }
        }
        Ok(true)
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        self.run_until(duration, |_| false).map(drop)
    }

    /// Sends a request from the observer and runs until its result.
    pub fn send_request(
        &mut self,
        recipient: Recipient,
        request: Request,
        timeout: Duration,
    ) -> Result<Result<Response, Error>, Violation> {
        let (sender, receiver): (_, Receiver<_>) = mpsc::channel();
        let (client, now) = self.world.access_client(OBSERVER).expect("the observer runs");
        client.submit_request(
            now,
            recipient,
            request,
            timeout,
            Box::new(move |result| drop(sender.send(result))),
        );
        let mut result = None;
        let has_result = self.run_until(2 * timeout + MAX_STALL, |_| {
            result = receiver.try_recv().ok();
            result.is_some()
        })?;
        ensure!(
            has_result,
            Liveness,
            "the client did not end a request with a timeout of {timeout:?}"
        );
        Ok(result.expect("the request has a result"))
    }

    /// Like [`Self::send_request`] to the group's leader, which must answer without an error.
    pub fn require_response(
        &mut self,
        group: GroupId,
        request: Request,
    ) -> Result<Response, Violation> {
        match self.send_request(Recipient::Leader(group), request, MAX_STALL)? {
            Ok(response) => Ok(response),
            Err(error) => fail!(
                Liveness,
                "group {group} did not answer: {error}; {:?}",
                self.list_replica_problems()?
            ),
        }
    }
}
