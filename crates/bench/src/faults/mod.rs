//! The faults that `tailfold bench` injects. Each one hits the hottest workload where it can.

pub mod proxy;
pub mod shaper;
pub mod throttle;
mod upgrade;

use std::time::Duration;

use anyhow::{Context, ensure};
use tailfold_client::Client;
use tailfold_protocol::{NodeId, Role, cluster::ClusterMap, metadata::Change, shard::WorkloadInfo};
use tokio::time::{Instant, sleep};

use self::shaper::Impairment;
use crate::cluster::{DiskFault, FaultRequirements, ManagedCluster, PeriodicStall};

const SLOW_DISK_DELAY_MS: u64 = 100;
const DISK_STALL: PeriodicStall = PeriodicStall { length_ms: 50, period_ms: 2000, phase_ms: 0 };
const PACKET_DELAY: Impairment = Impairment::Delay(Duration::from_millis(120));
/// The frozen and the running part of a cycle.
const SLOW_CYCLE: [Duration; 2] = [Duration::from_millis(45), Duration::from_millis(5)];
const FLAPPING_CYCLE: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(1)];
/// The measured time that a fault without a duration adds before the recovery time.
const INSTANT_FAULT_DURATION: Duration = Duration::from_secs(5);

/// The fraction of its speed that a throttled agent keeps.
const THROTTLED_SPEED: f64 = 0.4;
/// The faults of [`Fault::AllEvents`].
pub const EVENTS: [Fault; 5] = [
    Fault::FreezeAgent,
    Fault::ThrottleAgent,
    Fault::FreezeZone,
    Fault::RestartNodes,
    Fault::Deploy,
];
/// The time from one of `EVENTS` to the next, relative to the fault's duration.
pub const EVENT_SLOT_FACTOR: u32 = 3;

/// The values of `--fault`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    None,
    /// SIGSTOP the hottest workload's owner, then resume it
    FreezeAgent,
    /// SIGKILL that owner
    KillAgent,
    /// Drain that owner
    DrainAgent,
    /// Let that owner run 10% of the time
    SlowAgent,
    /// Slow that owner to 40% of its speed
    ThrottleAgent,
    /// Freeze that owner every other second
    FlappingAgent,
    /// Delay the packets that the owner sends by 120 ms
    DelayAgent,
    /// SIGKILL that owner and its standby
    KillOwnerAndStandby,
    /// SIGKILL a third of the agents, with that owner
    KillThirdOfAgents,
    /// SIGKILL every agent but one, with that owner
    KillAllAgentsButOne,
    /// SIGSTOP the hottest workload's log leader, then resume it
    FreezeLogLeader,
    /// SIGKILL that leader
    KillLogLeader,
    /// SIGTERM that leader and start it again
    RestartLogNode,
    /// Delay each disk write of that leader by 100 ms
    SlowLogLeaderDisk,
    /// Delay the packets that the leader sends by 120 ms
    DelayLogLeader,
    /// Lose 5% of the packets that the leader sends
    LossyLogLeader,
    /// Limit that leader to 100 Mbit/s in each direction
    ThrottleLogLeader,
    /// Let that leader run 10% of the time
    SlowLogLeader,
    /// Block what that leader sends to other nodes
    OneWayPartition,
    /// SIGSTOP the owner and the leader together, then resume them
    FreezeAgentAndLogLeader,
    /// SIGSTOP the hottest workload's follower that leads the fewest workloads, then resume it
    FreezeLogFollower,
    /// Delay each disk write of that follower by 100 ms
    SlowLogFollowerDisk,
    /// Stall the disk of every log node for 50 ms in every 2 s, each with a random phase
    StallingDisks,
    /// Restart each node of `--upgrade-from` with this executable, and wait for the activation
    RollingUpgrade,
    /// SIGSTOP every agent and log node in the zone of that leader, then resume them
    FreezeZone,
    /// Restart every agent in turn
    RestartAgents,
    /// Restart every agent and log node in turn
    RestartNodes,
    /// Add an agent on each unused core of `--agent-cores`, or else a quarter more agents
    AddAgents,
    /// Deploy a new module, to which every state migrates
    Deploy,
    /// freeze-agent, throttle-agent, freeze-zone, restart-nodes and deploy, one every three times
    /// `--fault-duration`
    AllEvents,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Action {
    Freeze,
    Kill,
    Drain,
    Restart,
    FreezeRepeatedly([Duration; 2]),
    SlowDisk,
    StallDisks,
    BlockOutbound,
    Impair(Impairment),
    Upgrade,
    Throttle,
    RestartInTurn,
    AddAgents,
}

impl Fault {
    fn get_action(self) -> Option<Action> {
        use Fault::*;
        Some(match self {
            None | Deploy | AllEvents => return Option::None,
            FreezeAgent
            | FreezeLogLeader
            | FreezeAgentAndLogLeader
            | FreezeLogFollower
            | FreezeZone => Action::Freeze,
            ThrottleAgent => Action::Throttle,
            RestartAgents | RestartNodes => Action::RestartInTurn,
            AddAgents => Action::AddAgents,
            KillAgent | KillOwnerAndStandby | KillThirdOfAgents | KillAllAgentsButOne
            | KillLogLeader => Action::Kill,
            DrainAgent => Action::Drain,
            RestartLogNode => Action::Restart,
            DelayAgent | DelayLogLeader => Action::Impair(PACKET_DELAY),
            LossyLogLeader => Action::Impair(Impairment::Loss { percent: 5 }),
            ThrottleLogLeader => Action::Impair(Impairment::Throttle { megabits_per_s: 100 }),
            SlowAgent | SlowLogLeader => Action::FreezeRepeatedly(SLOW_CYCLE),
            FlappingAgent => Action::FreezeRepeatedly(FLAPPING_CYCLE),
            SlowLogLeaderDisk | SlowLogFollowerDisk => Action::SlowDisk,
            StallingDisks => Action::StallDisks,
            OneWayPartition => Action::BlockOutbound,
            RollingUpgrade => Action::Upgrade,
        })
    }

    /// Returns the measured time that the fault needs, given the `--fault-duration`.
    pub fn get_duration(self, fault_duration: Duration) -> Option<Duration> {
        Some(match (self, self.get_action()) {
            (Self::None, _) => return None,
            (Self::AllEvents, _) => fault_duration * EVENT_SLOT_FACTOR * EVENTS.len() as u32,
            (
                _,
                None | Some(Action::Kill | Action::Drain | Action::Restart | Action::AddAgents),
            ) => INSTANT_FAULT_DURATION,
            _ => fault_duration,
        })
    }

    /// Returns whether the fault is possible only in a cluster that the benchmark has started.
    pub fn needs_processes(self) -> bool {
        self.get_action().is_some()
    }

    pub fn get_requirements(self) -> FaultRequirements {
        FaultRequirements {
            has_proxies: matches!(
                self.get_action(),
                Some(Action::BlockOutbound | Action::Impair(_))
            ),
            has_disk_faults: matches!(
                self.get_action(),
                Some(Action::SlowDisk | Action::StallDisks)
            ),
        }
    }
}

/// A fault and the nodes that it hits.
pub struct FaultPlan {
    action: Action,
    targets: Vec<NodeId>,
}

impl FaultPlan {
    pub fn new(
        fault: Fault,
        map: &ClusterMap,
        hottest: &WorkloadInfo,
        workloads: &[WorkloadInfo],
    ) -> anyhow::Result<Self> {
        use Fault::*;
        let action = fault.get_action().context("there is no fault to plan")?;
        let owner = hottest.owner.context("the hottest workload has no owner")?;
        let other_agents = map.list_nodes(Role::Agent).map(|(id, _)| id).filter(|id| *id != owner);
        let agents: Vec<_> = std::iter::once(owner).chain(other_agents).collect();
        let targets = match fault {
            None | Deploy | AllEvents | AddAgents => Vec::new(),
            FreezeZone => {
                let zone = &map.nodes[&hottest.log_leader].zone;
                let nodes = map.list_nodes(Role::Log).chain(map.list_nodes(Role::Agent));
                nodes.filter(|(_, info)| info.zone == *zone).map(|(id, _)| id).collect()
            }
            RestartAgents => agents.clone(),
            RestartNodes => upgrade::plan_upgrade_order(map)
                .into_iter()
                .filter(|node| node.role != Role::Gateway)
                .collect(),
            ThrottleAgent | FreezeAgent | KillAgent | DrainAgent | SlowAgent | FlappingAgent
            | DelayAgent => vec![owner],
            KillOwnerAndStandby => std::iter::once(owner).chain(hottest.standby).collect(),
            KillThirdOfAgents => agents[..agents.len().div_ceil(3)].to_vec(),
            KillAllAgentsButOne => agents[..agents.len() - 1].to_vec(),
            FreezeLogLeader | KillLogLeader | RestartLogNode | SlowLogLeaderDisk
            | OneWayPartition | DelayLogLeader | LossyLogLeader | ThrottleLogLeader
            | SlowLogLeader => vec![hottest.log_leader],
            StallingDisks => map.list_nodes(Role::Log).map(|(id, _)| id).collect(),
            RollingUpgrade => upgrade::plan_upgrade_order(map),
            FreezeAgentAndLogLeader => vec![owner, hottest.log_leader],
            FreezeLogFollower | SlowLogFollowerDisk => {
                let count_led = |node: &&NodeId| {
                    workloads.iter().filter(|other| other.log_leader == **node).count()
                };
                let followers =
                    hottest.log_replicas.iter().filter(|node| **node != hottest.log_leader);
                followers.min_by_key(count_led).into_iter().copied().collect()
            }
        };
        let has_agent_left = matches!(action, Action::Upgrade | Action::RestartInTurn)
            || agents.iter().any(|agent| !targets.contains(agent));
        let has_majority_left =
            hottest.log_replicas.len() >= 3 || targets.iter().all(|node| node.role == Role::Agent);
        ensure!(
            (action == Action::AddAgents || !targets.is_empty())
                && has_agent_left
                && has_majority_left,
            "this fault must leave one agent and a log majority running; raise --agents or --log-nodes"
        );
        Ok(Self { action, targets })
    }

    /// Returns whether the fault hits the owner or the log leader of `workload`.
    pub fn is_affected(&self, workload: &WorkloadInfo) -> bool {
        self.targets
            .iter()
            .any(|node| *node == workload.log_leader || Some(*node) == workload.owner)
    }

    /// Injects the fault, ends it after `duration` if it has an end, and returns its description.
    /// A rolling restart that is still running at `load_end` is abandoned.
    pub async fn inject(
        &self,
        cluster: &ManagedCluster,
        client: &Client,
        (duration, load_end): (Duration, Instant),
        report_step: &dyn Fn(&str),
    ) -> anyhow::Result<String> {
        let names = match self.targets.as_slice() {
            [node] => node.to_string(),
            [first, second] => format!("{first} and {second}"),
            nodes if nodes.iter().all(|node| node.role == Role::Agent) => {
                format!("{} agents", nodes.len())
            }
            nodes => format!("{} nodes", nodes.len()),
        };
        let agent_count = cluster.list_nodes(Role::Agent).len();
        let added_count = match cluster.agent_core_count {
            0 => agent_count.div_ceil(4),
            core_count => core_count - agent_count,
        };
        let length = format!("{} s", duration.as_secs_f64());
        let description = match self.action {
            Action::Freeze => format!("freeze {names} for {length}"),
            Action::Upgrade => format!("upgrade {} nodes", self.targets.len()),
            Action::Impair(impairment) => format!("{impairment} on {names} for {length}"),
            Action::Throttle => {
                format!("slow {names} to {}% of its speed for {length}", 100.0 * THROTTLED_SPEED)
            }
            Action::RestartInTurn => format!("restart {names} in turn over {length}"),
            Action::AddAgents => format!("add {added_count} agents"),
            Action::Kill => format!("kill {names}"),
            Action::Drain => format!("drain {names}"),
            Action::Restart => format!("restart {names}"),
            Action::FreezeRepeatedly([frozen, running]) => {
                format!(
                    "freeze {names} for {frozen:?} in every {:?}, for {length}",
                    frozen + running
                )
            }
            Action::SlowDisk => {
                format!("delay the writes of {names} by {SLOW_DISK_DELAY_MS} ms for {length}")
            }
            Action::StallDisks => {
                let PeriodicStall { length_ms, period_ms, .. } = DISK_STALL;
                format!("stall every disk for {length_ms} ms in every {period_ms} ms, for {length}")
            }
            Action::BlockOutbound => {
                format!("block what {names} sends to other nodes for {length}")
            }
        };
        report_step(&description);

        let Some(&node) = self.targets.first() else {
            (0..added_count).try_for_each(|_| cluster.add_node(Role::Agent).map(drop))?;
            return Ok(description);
        };
        match self.action {
            Action::AddAgents => unreachable!("it has no target"),
            Action::Throttle => {
                let speed = cluster.throttle.get_speed(node);
                cluster.throttle.set_speed(node, speed * THROTTLED_SPEED);
                sleep(duration).await;
                cluster.throttle.set_speed(node, speed);
            }
            Action::RestartInTurn => {
                let restart_node = async |node| cluster.restart_node_concurrently(node).await;
                upgrade::restart_in_turn(client, &self.targets, (duration, load_end), restart_node)
                    .await?
            }
            Action::Freeze => {
                cluster.freeze_nodes(&self.targets, duration).await?;
                report_step(&format!("resume {names}"));
            }
            Action::Impair(impairment) => {
                cluster.network.shaper.set_impairment(node, Some(impairment));
                sleep(duration).await;
                cluster.network.shaper.set_impairment(node, None);
            }
            Action::Kill => cluster.kill_nodes(&self.targets)?,
            Action::Drain => drop(
                client.apply_change(Change::SetDraining { node, is_draining: true }, None).await?,
            ),
            Action::Upgrade => {
                upgrade::upgrade_nodes(cluster, client, &self.targets, duration, report_step)
                    .await?
            }
            Action::Restart => cluster.restart_node(node)?,
            Action::FreezeRepeatedly([frozen, running]) => {
                let deadline = Instant::now() + duration;
                while Instant::now() < deadline {
                    cluster.freeze_nodes(&self.targets, frozen).await?;
                    sleep(running).await;
                }
            }
            Action::SlowDisk => {
                cluster.set_disk_fault(
                    node,
                    DiskFault { write_delay_ms: SLOW_DISK_DELAY_MS, ..Default::default() },
                )?;
                sleep(duration).await;
                cluster.set_disk_fault(node, DiskFault::default())?;
            }
            Action::StallDisks => {
                for node in &self.targets {
                    let stall = Some(DISK_STALL.with_random_phase());
                    cluster.set_disk_fault(*node, DiskFault { stall, ..Default::default() })?;
                }
                sleep(duration).await;
                for node in &self.targets {
                    cluster.set_disk_fault(*node, DiskFault::default())?;
                }
            }
            Action::BlockOutbound => {
                let nodes = [Role::Log, Role::Agent].map(|role| cluster.list_nodes(role)).concat();
                cluster.network.block_direction(&self.targets, &nodes);
                sleep(duration).await;
                cluster.network.heal_links(&nodes);
            }
        }
        Ok(description)
    }
}
