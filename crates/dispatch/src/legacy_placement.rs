//! The placement that a leader of release 0.4 has stored.
//!
//! While format version 4 is active, leaders of both releases take turns, and a new one must find each
//! workload on the agent that the previous one chose.

use std::collections::BTreeMap;

use tailfold_protocol::{
    AppId, GroupId, MonotonicTime, NodeId, WorkloadIndex,
    agent::{Placement, Spread},
};

use crate::{
    affinity::{HomeAgents, compute_score},
    planner::Planner,
};

#[derive(Default)]
pub(crate) struct LegacyPlacement {
    pub overrides: BTreeMap<WorkloadIndex, NodeId>,
    pub spreads: BTreeMap<AppId, Spread>,
}

impl LegacyPlacement {
    /// Keeps `planner` from the applications on several agents, which it would move at each election.
    pub fn new(placement: &Placement, planner: &mut Planner) -> Self {
        let legacy =
            Self { overrides: placement.overrides.clone(), spreads: placement.spreads.clone() };
        legacy.list_wide_spreads().for_each(|(app, _)| planner.exclude_application(app));
        legacy
    }

    fn list_wide_spreads(&self) -> impl Iterator<Item = (AppId, Spread)> {
        let spreads = self.spreads.iter().map(|(app, spread)| (*app, *spread));
        spreads.filter(|(_, spread)| *spread > Spread::Shard)
    }

    /// Hands every application to `planner`, once its tables can be stored. Returns whether one moves.
    pub fn convert_to_tables(&mut self, now: MonotonicTime, planner: &mut Planner) -> bool {
        let legacy = std::mem::take(self);
        for (app, spread) in legacy.list_wide_spreads() {
            let owners = list_owners(planner.get_home_agents(), spread).to_vec();
            planner.adopt_owners(now, app, &owners);
        }
        !legacy.overrides.is_empty() || !legacy.spreads.is_empty()
    }

    pub fn has_lane_spread(&self) -> bool {
        self.spreads.values().any(|spread| *spread == Spread::Lane)
    }

    pub fn find_owner(
        &self,
        home: &HomeAgents,
        shard: GroupId,
        (app, workload): (AppId, WorkloadIndex),
    ) -> Option<NodeId> {
        self.overrides.get(&workload).copied().or_else(|| {
            let owners = list_owners(home, *self.spreads.get(&app)?).iter().copied();
            owners.max_by_key(|agent| compute_score(shard, workload, *agent))
        })
    }
}

fn list_owners(home: &HomeAgents, spread: Spread) -> &[NodeId] {
    match spread {
        Spread::Lane => home.lane.as_slice(),
        Spread::Shard => home.default.as_slice(),
        Spread::Zone => &home.zone,
        Spread::All => &home.own,
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tailfold_protocol::Role;

    use super::*;

    #[test]
    fn a_large_application_keeps_its_owners_until_tables_can_be_stored() {
        let (now, app) = (MonotonicTime(0), AppId(0));
        let agents: Vec<_> = (0..4).map(|index| NodeId::new(Role::Agent, index)).collect();
        let home = HomeAgents {
            default: Some(agents[0]),
            zone: agents[..2].to_vec(),
            own: agents[..3].to_vec(),
            all: agents.iter().copied().collect(),
            lane: None,
        };
        let placement = Placement {
            overrides: [(WorkloadIndex(7), agents[3])].into(),
            spreads: [(app, Spread::All)].into(),
            ..Placement::default()
        };
        let mut planner = Planner::new(now, 40, &BTreeMap::new(), 0);
        planner.set_home_agents(home.clone());
        let mut legacy = LegacyPlacement::new(&placement, &mut planner);
        planner.plan_placement(now, [], &[10_000]);
        assert_eq!(planner.build_tables(), BTreeMap::new());
        let find_owner = |index| legacy.find_owner(&home, GroupId(0), (app, WorkloadIndex(index)));
        assert_eq!(find_owner(7), Some(agents[3]));
        assert_eq!(Vec::from_iter(BTreeSet::from_iter((8..100).filter_map(find_owner))), home.own);

        assert!(legacy.convert_to_tables(now, &mut planner));
        assert!(!legacy.convert_to_tables(now, &mut planner));
        assert_eq!(
            BTreeSet::from_iter(planner.build_tables()[&app].owners.clone()),
            [0, 1, 2].into()
        );
    }
}
