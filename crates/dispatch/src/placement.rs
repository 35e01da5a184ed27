//! Decides which agents own workloads, from the loads that the agents report.
//!
//! Each agent with inputs costs two frames and a wake-up in every proposal interval, which is as much
//! as thirty cheap inputs. An application therefore uses few agents and spreads as they fill. Only
//! the application that uses the most of a full agent spreads, so its neighbors stay where they are.
//! A single workload moves only if no application can spread. journal/active-agents.md has the
//! measurements.

use std::{collections::BTreeMap, time::Duration};

use tailfold_protocol::{
    AppId, MonotonicTime, NodeId, WorkloadIndex,
    agent::{ResourceUse, Spread},
};

use crate::{agent_table::AgentTable, link::Link};

/// Long enough for the agents' reports to reflect the last change.
const SETTLING_TIME: Duration = Duration::from_secs(1);
/// The leaders of an agent's shards decide independently, so each waits for a random time.
const MAX_MOVE_DELAY: Duration = Duration::from_secs(3);
const NARROWING_DELAY: Duration = Duration::from_secs(120);
/// In microseconds of fold time per second, as are the loads.
pub(crate) const BUSY_LOAD: u32 = 300_000;
const MIN_MOVED_LOAD: u32 = 30_000;
const MAX_OVERRIDES: usize = 256;
/// An application with more workloads in a shard uses all of its agents in the zone. It spreads before
/// it fills one, because each move costs a restore and leaves memory behind on the old owner.
const MAX_SINGLE_OWNER_WORKLOAD_COUNT: u64 = 3_000;

/// Returns the thousandths of an agent's fold time and memory at which an application leaves `spread`.
/// Fold time is estimated from gas, and an agent with cheap inputs uses several times as much.
/// The first two limits bound the takeover after an agent fails, which grows with its input rate.
fn get_limits(spread: Spread) -> [u32; 2] {
    match spread {
        Spread::Lane => [12, 500],
        Spread::Shard => [25, 550],
        Spread::Zone => [300, 650],
        Spread::All => [u32::MAX; 2],
    }
}

fn list_uses(link: &Link) -> [ResourceUse; 2] {
    [link.channel.utilization.fold_time, link.channel.utilization.memory]
}

/// Why the placement should change.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reason {
    Full(AppId),
    HotWorkload,
    Idle(AppId),
}

enum Change {
    SetSpread(AppId, Spread),
    MoveWorkload(WorkloadIndex, NodeId),
}

pub(crate) struct PlacementPolicy {
    seed: u64,
    /// When each reason that has held without interruption takes effect.
    deadlines: BTreeMap<Reason, MonotonicTime>,
    settles_at: MonotonicTime,
}

impl PlacementPolicy {
    pub fn new(seed: u64) -> Self {
        Self { seed, deadlines: BTreeMap::new(), settles_at: MonotonicTime::default() }
    }

    /// Applies the changes whose reasons have held for their delays, once the last ones have settled.
    /// `workload_counts` is by application id.
    pub fn tick(
        &mut self,
        now: MonotonicTime,
        workload_counts: &[u64],
        agent_table: &mut AgentTable,
    ) {
        let previous_deadlines = std::mem::take(&mut self.deadlines);
        let is_settled = self.settles_at <= now;
        for (reason, change) in list_changes(workload_counts, agent_table) {
            let deadline = previous_deadlines.get(&reason).copied();
            let deadline = deadline.unwrap_or_else(|| now + self.draw_delay(now, reason));
            if is_settled && deadline <= now {
                apply_change(agent_table, change);
                self.settles_at = now + SETTLING_TIME;
            } else {
                self.deadlines.insert(reason, deadline);
            }
        }
    }

    fn draw_delay(&self, now: MonotonicTime, reason: Reason) -> Duration {
        match reason {
            Reason::Full(_) => Duration::ZERO,
            Reason::HotWorkload => {
                let random = xxhash_rust::xxh3::xxh3_64_with_seed(&now.0.to_le_bytes(), self.seed);
                Duration::from_micros(random % MAX_MOVE_DELAY.as_micros() as u64)
            }
            Reason::Idle(_) => NARROWING_DELAY,
        }
    }
}

/// Returns the changes that the current loads justify.
fn list_changes(workload_counts: &[u64], agent_table: &AgentTable) -> Vec<(Reason, Change)> {
    let links = &agent_table.links;
    let find_spread_change = |(app, workload_count): (AppId, &u64)| {
        let spread = agent_table.get_spread(app);
        let mut min_spread = agent_table.config.min_spread;
        if *workload_count > MAX_SINGLE_OWNER_WORKLOAD_COUNT
            && list_owners(links, Spread::Zone).count() > 1
        {
            min_spread = min_spread.max(Spread::Zone);
        }
        if spread < min_spread {
            return Some((Reason::Full(app), Change::SetSpread(app, min_spread)));
        }
        if let Some(wider) = spread.get_wider()
            && should_widen(links, app, spread, wider)
        {
            return Some((Reason::Full(app), Change::SetSpread(app, wider)));
        }
        let narrower = spread.get_narrower()?;
        (narrower >= min_spread && can_narrow(links, spread, narrower))
            .then_some((Reason::Idle(app), Change::SetSpread(app, narrower)))
    };
    let mut changes: Vec<_> =
        (0..).map(AppId).zip(workload_counts).filter_map(find_spread_change).collect();
    if !changes.iter().any(|(reason, _)| matches!(reason, Reason::Full(_))) {
        changes.extend(select_move(links).map(|change| (Reason::HotWorkload, change)));
    }
    changes
}

fn apply_change(agent_table: &mut AgentTable, change: Change) {
    let shard = agent_table.shard;
    match change {
        Change::SetSpread(app, spread) => {
            tracing::info!(%shard, %app, ?spread, "changing the owners");
            agent_table.set_spread(app, spread);
        }
        Change::MoveWorkload(workload, agent) => {
            tracing::info!(%shard, %workload, %agent, "moving a hot workload");
            if agent_table.overrides.len() >= MAX_OVERRIDES {
                agent_table.overrides.pop_last();
            }
            agent_table.overrides.insert(workload, agent);
            agent_table.version += 1;
            agent_table.counters.record_move("load");
        }
    }
}

/// A move must leave the target clearly less busy than the source was, so it is never reversed.
fn select_move(links: &[Link]) -> Option<Change> {
    let healthy_links = links.iter().filter(|link| link.status.is_healthy());
    let source = &healthy_links.clone().max_by_key(|link| link.channel.load.total)?.channel.load;
    let target = healthy_links.min_by_key(|link| link.channel.load.total)?;
    let max_moved_load = (source.total - target.channel.load.total) / 3 * 2;
    let is_movable = |load: &u32| (MIN_MOVED_LOAD..=max_moved_load).contains(load);
    let (workload, _) = source.hottest.iter().find(|(_, load)| is_movable(load))?;
    (source.total >= BUSY_LOAD).then_some(Change::MoveWorkload(*workload, target.node))
}

fn list_owners(links: &[Link], spread: Spread) -> impl Iterator<Item = &Link> + Clone {
    links.iter().filter(move |link| link.owns_at(spread) && link.status.is_healthy())
}

/// Returns whether `app` fills one of its agents, and `wider` has one that is clearly less full.
fn should_widen(links: &[Link], app: AppId, spread: Spread, wider: Spread) -> bool {
    get_limits(spread).into_iter().enumerate().any(|(resource, limit)| {
        let uses = list_owners(links, spread).map(|link| list_uses(link)[resource]);
        let permilles = uses.filter(|used| used.largest_app == Some(app)).map(|used| used.permille);
        permilles.max().is_some_and(|permille| {
            let mut targets = std::iter::successors(Some(wider), |spread| spread.get_wider())
                .flat_map(|spread| list_owners(links, spread));
            permille >= limit
                && targets.any(|link| list_uses(link)[resource].permille <= permille / 2)
        })
    })
}

/// Returns whether the agents of `narrower` would stay below half of their limits.
fn can_narrow(links: &[Link], spread: Spread, narrower: Spread) -> bool {
    // The other shards of the lane make the same decision.
    let sharing_factor = if narrower == Spread::Lane { 4 } else { 1 };
    let target_count = list_owners(links, narrower).count() as u32;
    get_limits(narrower).into_iter().enumerate().all(|(resource, limit)| {
        let involved = links.iter().filter(|link| link.owns_at(spread) || link.owns_at(narrower));
        let permilles = involved.map(|link| list_uses(link)[resource].permille);
        permilles.fold(0, u32::saturating_add).saturating_mul(2 * sharing_factor)
            < limit * target_count
    })
}

#[cfg(test)]
mod tests {
    use tailfold_protocol::{
        GroupId, Role,
        agent::{Load, Placement},
    };

    use super::*;
    use crate::health::Status;

    const APPS: [AppId; 2] = [AppId(0), AppId(1)];

    /// Agent 0 is the lane's, 1 the shard's, 2 is also in the zone, and 3 is in another one.
    fn create_table() -> AgentTable {
        let mut table = AgentTable::new(GroupId(0), Default::default(), &Placement::default());
        for index in 0..4 {
            let mut link = Link::new(NodeId::new(Role::Agent, index as u32));
            link.status = Status::Home;
            link.is_owner_by_spread =
                std::array::from_fn(|spread| spread == index || (1..spread).contains(&index));
            table.links.push(link);
        }
        table
    }

    fn run_ticks(
        policy: &mut PlacementPolicy,
        table: &mut AgentTable,
        seconds: std::ops::Range<u64>,
    ) -> [Spread; 2] {
        seconds.for_each(|second| {
            policy.tick(MonotonicTime(second * 1_000_000), &[0; APPS.len()], table)
        });
        APPS.map(|app| table.get_spread(app))
    }

    #[test]
    fn only_the_application_that_fills_an_agent_spreads_and_it_returns_after_the_load() {
        let (mut policy, mut table) = (PlacementPolicy::new(0), create_table());
        APPS.into_iter().for_each(|app| table.set_spread(app, Spread::Lane));
        let used = ResourceUse { permille: 15, largest_app: Some(APPS[1]) };
        table.links[0].channel.utilization.fold_time = used;
        assert_eq!(run_ticks(&mut policy, &mut table, 0..5), [Spread::Lane, Spread::Shard]);
        table.links[0].channel.utilization.fold_time = ResourceUse::default();
        table.links[1].channel.utilization.fold_time = used;
        assert_eq!(run_ticks(&mut policy, &mut table, 5..100)[1], Spread::Shard);
        table.links[1].channel.utilization.fold_time = ResourceUse::default();
        assert_eq!(run_ticks(&mut policy, &mut table, 100..220)[1], Spread::Shard);
        assert_eq!(run_ticks(&mut policy, &mut table, 220..221)[1], Spread::Lane);
    }

    #[test]
    fn many_workloads_use_the_whole_zone_before_they_fill_an_agent() {
        let (mut policy, mut table) = (PlacementPolicy::new(0), create_table());
        let counts = [MAX_SINGLE_OWNER_WORKLOAD_COUNT, MAX_SINGLE_OWNER_WORKLOAD_COUNT + 1];
        for (second, other_spread) in
            [(0, Spread::Shard), (1, Spread::Shard), (500, Spread::Lane), (1000, Spread::Lane)]
        {
            policy.tick(MonotonicTime(second * 1_000_000), &counts, &mut table);
            assert_eq!(APPS.map(|app| table.get_spread(app)), [other_spread, Spread::Zone]);
        }
    }

    #[test]
    fn leaves_the_zone_only_for_an_agent_with_more_free_memory() {
        for (remote_permille, expected_spread) in [(100, Spread::All), (700, Spread::Shard)] {
            let (mut policy, mut table) = (PlacementPolicy::new(0), create_table());
            for (link, permille) in table.links.iter_mut().zip([800, 800, 800, remote_permille]) {
                link.channel.utilization.memory =
                    ResourceUse { permille, largest_app: Some(APPS[0]) };
            }
            assert_eq!(run_ticks(&mut policy, &mut table, 0..5)[0], expected_spread);
        }
    }

    #[test]
    fn moves_a_hot_workload_only_once_its_application_cannot_spread() {
        let (mut policy, mut table) = (PlacementPolicy::new(0), create_table());
        let channel = &mut table.links[1].channel;
        channel.utilization.fold_time = ResourceUse { permille: 600, largest_app: Some(APPS[0]) };
        channel.load = Load { total: 600_000, hottest: vec![(WorkloadIndex(7), 200_000)] };
        assert_eq!(run_ticks(&mut policy, &mut table, 0..2)[0], Spread::All);
        assert!(table.overrides.is_empty());
        run_ticks(&mut policy, &mut table, 2..6);
        assert_eq!(table.overrides.keys().collect::<Vec<_>>(), [&WorkloadIndex(7)]);
    }
}
