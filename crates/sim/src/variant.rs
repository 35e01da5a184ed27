//! Variants of a run: a rolling upgrade, timers and messages, and agents with a planted defect.

use std::time::Duration;

use tailfold_agent::SpeculationDefect;
use tailfold_protocol::{
    GroupId,
    message::{Request, Response},
    metadata::{MetadataRequest, MetadataResponse},
    version::FormatVersion,
};

use crate::{
    Check, Violation,
    simulation::{MAX_STALL, Simulation},
};

/// What a run adds to the traffic and the faults of its seed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Variant {
    #[default]
    Plain,
    /// The cluster starts in the previous format version, which each node uses on the wire until it restarts
    Upgrade,
    /// A second application moves money with messages and timers
    Transfers,
    /// Agents keep an instance that folded an uncommitted input
    KeepsInstance,
    /// Agents keep such an instance if it is in a job
    KeepsInstanceInJob,
    /// Agents keep queued inputs that were not committed
    KeepsQueuedInputs,
    /// After each round, a new cluster is restored from the backup as it was at a random step
    Restore,
    /// Both `restore` and `transfers`
    RestoredTransfers,
    /// Instead of random faults, one kind of work waits until `status --check` must fail
    Waits,
    /// Instead of random faults, one application's load grows without bound on small memory budgets
    Runaway,
    /// Kafka producers and consumers use two gateways, and days pass between the rounds
    Kafka,
    /// Half of the faults are an operator's releases, and the first module has a field to lose
    Releases,
    /// Both `upgrade` and `transfers`, whose first deployment has the rules of format version 2
    UpgradedTransfers,
    /// Transfers under the rules of version 2, checked against the order of timers that version 3 promises
    UnorderedTimers,
    /// Payments expire or are captured, receivers reject messages, and an operator redrives them
    Payments,
    /// Both `restore` and `payments`. Producers resend during each restored cluster's pause
    RestoredPayments,
    /// Like `restore`, on links of 12 Mbit/s and disks of 3,000 operations/s
    LimitedDevices,
    /// Accounts are held and deleted under a short audit horizon
    Retention,
    /// Both `restore` and `retention`
    RestoredRetention,
    /// In each round, a new application imports a history in interrupted runs, and goes live
    Imports,
    /// Both `restore` and `imports`, which continue in each restored cluster
    RestoredImports,
    /// A second application reads tables, which concurrent clients update and replace
    Tables,
    /// Both `restore` and `tables`
    RestoredTables,
}

impl Variant {
    pub(crate) fn has_restores(self) -> bool {
        matches!(
            self,
            Self::RestoredRetention
                | Self::Restore
                | Self::RestoredTransfers
                | Self::RestoredPayments
                | Self::LimitedDevices
                | Self::RestoredTables
                | Self::RestoredImports
        )
    }

    pub(crate) fn has_imports(self) -> bool {
        matches!(self, Self::Imports | Self::RestoredImports)
    }

    pub(crate) fn has_tables(self) -> bool {
        matches!(self, Self::Tables | Self::RestoredTables)
    }

    pub(crate) fn has_accounts(self) -> bool {
        matches!(self, Self::Retention | Self::RestoredRetention)
    }

    pub(crate) fn has_payments(self) -> bool {
        matches!(self, Self::Payments | Self::RestoredPayments)
    }

    pub(crate) fn has_transfers(self) -> bool {
        matches!(self, Self::Transfers | Self::RestoredTransfers) || self.has_version_2_timers()
    }

    pub(crate) fn has_version_2_timers(self) -> bool {
        matches!(self, Self::UpgradedTransfers | Self::UnorderedTimers)
    }

    pub(crate) fn has_upgrade(self) -> bool {
        matches!(self, Self::Upgrade | Self::UpgradedTransfers)
    }

    pub(crate) fn get_agent_defect(self) -> Option<SpeculationDefect> {
        match self {
            Self::Plain
            | Self::Upgrade
            | Self::Releases
            | Self::Transfers
            | Self::Kafka
            | Self::UpgradedTransfers
            | Self::UnorderedTimers
            | Self::Payments
            | Self::RestoredPayments
            | Self::Restore
            | Self::LimitedDevices
            | Self::Waits
            | Self::Retention
            | Self::RestoredRetention
            | Self::Runaway
            | Self::Tables
            | Self::RestoredTables
            | Self::Imports
            | Self::RestoredImports
            | Self::RestoredTransfers => None,
            Self::KeepsInstance => Some(SpeculationDefect::KeepsInstance),
            Self::KeepsInstanceInJob => Some(SpeculationDefect::KeepsInstanceInJob),
            Self::KeepsQueuedInputs => Some(SpeculationDefect::KeepsQueuedInputs),
        }
    }
}

impl Simulation {
    /// Runs for `duration`, and meanwhile restarts each outdated node that is not frozen.
    pub(crate) fn run_upgrade(&mut self, duration: Duration) -> Result<(), Violation> {
        let end = self.world.scheduler.now + duration;
        let mut nodes = Vec::from_iter(self.world.network.outdated_nodes.iter().copied());
        let interval = duration / (nodes.len() as u32 + 3);
        while !nodes.is_empty() {
            self.run_for(interval)?;
            let node = self.world.scheduler.draw_item(&nodes);
            nodes.retain(|other| *other != node);
            let process = self.world.get_host(node).process.as_ref();
            if process.is_some_and(|process| process.deferred_tasks.is_none()) {
                self.world.kill_process(node);
                self.start_node(node)?;
            }
        }
        self.run_for(end.duration_since(self.world.scheduler.now))
    }

    /// Upgrades the remaining nodes, and requires the activation of the latest version.
    pub(crate) fn complete_upgrade(&mut self) -> Result<(), Violation> {
        self.run_upgrade(Duration::ZERO)?;
        let request = Request::Metadata(MetadataRequest::GetClusterMap);
        for _ in 0..100 {
            if let Response::Metadata(MetadataResponse::ClusterMap(map)) =
                self.require_response(GroupId::METADATA, request.clone())?
                && map.active_version == FormatVersion::LATEST
            {
                return Ok(());
            }
            self.run_for(MAX_STALL / 100)?;
        }
        Err(Violation { check: Check::Liveness, detail: "the latest version is not active".into() })
    }
}
