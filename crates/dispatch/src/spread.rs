//! Sizes each application's set of owners by load.
//!
//! Each agent with inputs costs two frames and a wake-up in every proposal interval, which is as much
//! as thirty cheap inputs. An application therefore uses few agents and spreads as they fill. Only
//! the application that uses the most of a full agent spreads, so its neighbors stay where they are.
//! journal/active-agents.md has the measurements.

use std::{collections::BTreeMap, time::Duration};

use tailfold_protocol::{
    AppId, MonotonicTime,
    agent::{ResourceUse, Spread},
};

use crate::{agent_table::AgentTable, link::Link};

/// Long enough for the agents' reports to reflect the last change.
const WIDENING_INTERVAL: Duration = Duration::from_secs(1);
/// The time for which an application must fit in a narrower spread before it returns to it.
const NARROWING_DELAY: Duration = Duration::from_secs(120);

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

#[derive(Clone, Copy, Default)]
struct Timers {
    widens_at: MonotonicTime,
    narrows_at: Option<MonotonicTime>,
}

#[derive(Default)]
pub(crate) struct SpreadController {
    timers: BTreeMap<AppId, Timers>,
}

impl SpreadController {
    /// Changes each application's spread by at most one step.
    pub fn tick(&mut self, now: MonotonicTime, app_count: usize, agent_table: &mut AgentTable) {
        for app in (0..app_count as u32).map(AppId) {
            self.timers.entry(app).or_default();
        }
        for (app, timers) in &mut self.timers {
            let (spread, links) = (agent_table.get_spread(*app), &agent_table.links);
            let wider = spread.get_wider().filter(|wider| {
                timers.widens_at <= now && should_widen(links, *app, spread, *wider)
            });
            let narrower = spread.get_narrower().filter(|narrower| {
                *narrower >= agent_table.config.min_spread && can_narrow(links, spread, *narrower)
            });
            timers.narrows_at = narrower.and(timers.narrows_at.or(Some(now + NARROWING_DELAY)));
            if let Some(next) = wider.or(narrower.filter(|_| timers.narrows_at <= Some(now))) {
                tracing::info!(shard = %agent_table.shard, %app, spread = ?next, "changing the owners");
                agent_table.set_spread(*app, next);
                *timers = Timers { widens_at: now + WIDENING_INTERVAL, narrows_at: None };
            }
        }
    }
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
    use tailfold_protocol::{GroupId, NodeId, Role, agent::Placement};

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
        controller: &mut SpreadController,
        table: &mut AgentTable,
        seconds: std::ops::Range<u64>,
    ) -> [Spread; 2] {
        seconds.for_each(|second| {
            controller.tick(MonotonicTime(second * 1_000_000), APPS.len(), table)
        });
        APPS.map(|app| table.get_spread(app))
    }

    #[test]
    fn only_the_application_that_fills_an_agent_spreads_and_it_returns_after_the_load() {
        let (mut controller, mut table) = (SpreadController::default(), create_table());
        APPS.into_iter().for_each(|app| table.set_spread(app, Spread::Lane));
        let used = ResourceUse { permille: 15, largest_app: Some(APPS[1]) };
        table.links[0].channel.utilization.fold_time = used;
        assert_eq!(run_ticks(&mut controller, &mut table, 0..5), [Spread::Lane, Spread::Shard]);
        table.links[0].channel.utilization.fold_time = ResourceUse::default();
        table.links[1].channel.utilization.fold_time = used;
        assert_eq!(run_ticks(&mut controller, &mut table, 5..100)[1], Spread::Shard);
        table.links[1].channel.utilization.fold_time = ResourceUse::default();
        assert_eq!(run_ticks(&mut controller, &mut table, 100..220)[1], Spread::Shard);
        assert_eq!(run_ticks(&mut controller, &mut table, 220..221)[1], Spread::Lane);
    }

    #[test]
    fn leaves_the_zone_only_for_an_agent_with_more_free_memory() {
        for (remote_permille, expected_spread) in [(100, Spread::All), (700, Spread::Shard)] {
            let (mut controller, mut table) = (SpreadController::default(), create_table());
            for (link, permille) in table.links.iter_mut().zip([800, 800, 800, remote_permille]) {
                link.channel.utilization.memory =
                    ResourceUse { permille, largest_app: Some(APPS[0]) };
            }
            assert_eq!(run_ticks(&mut controller, &mut table, 0..5)[0], expected_spread);
        }
    }
}
