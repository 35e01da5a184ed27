use tailfold_protocol::agent::{FoldUsage, WorkloadUsage};

use super::*;

const APP: AppId = AppId(0);
const AGENT_COUNT: u32 = 8;
const WORKLOAD_COUNT: u32 = 16;

fn list_workloads() -> impl Iterator<Item = WorkloadIndex> + Clone {
    (0..WORKLOAD_COUNT).map(WorkloadIndex)
}

fn select_standby(workload: WorkloadIndex) -> NodeId {
    to_node(1 + workload.0 % (AGENT_COUNT - 1))
}

fn create_load(utilization_permille: u32) -> AgentLoad {
    AgentLoad {
        core_count: 1,
        capacity_millicores: 1000,
        utilization_permille,
        settled_permille: utilization_permille,
        memory_budget_bytes: u64::MAX,
        ..AgentLoad::default()
    }
}

/// Returns the planner of a second leader. Agent 0 owns every workload, and each has a standby elsewhere.
fn create_planner_with_standbys() -> Planner {
    let table = OwnerTable { owners: vec![0; 64], is_expensive: true, ..OwnerTable::default() };
    let mut first = Planner::new(MonotonicTime(0), 40, &[(APP, table)].into(), 1);
    list_workloads().for_each(|index| first.record_standby(APP, index, select_standby(index)));
    let mut planner = Planner::new(MonotonicTime(0), 40, &first.build_tables(), 2);
    let own = Vec::from_iter((0..AGENT_COUNT).map(to_node));
    planner
        .set_home_agents(HomeAgents { all: own.iter().copied().collect(), ..Default::default() });
    for agent in own {
        planner.record_load(MonotonicTime(0), agent, create_load(0));
    }
    planner
}

fn plan_with_agents(planner: &mut Planner, now: MonotonicTime, first_agent: u32) {
    let agents = (first_agent..AGENT_COUNT).map(|agent| (to_node(agent), Fitness::Ready));
    planner.plan_placement(now, agents, &[WORKLOAD_COUNT.into()]);
}

#[test]
fn a_new_leader_substitutes_the_standbys_of_its_predecessor() {
    let mut planner = create_planner_with_standbys();
    plan_with_agents(&mut planner, MonotonicTime(1), 1);
    for index in list_workloads() {
        assert_eq!(planner.find_owner(APP, index).unwrap().substitute, Some(select_standby(index)));
    }
}

#[test]
fn a_state_that_is_too_large_for_a_restore_moves_only_to_its_standby() {
    let mut planner = create_planner_with_standbys();
    let usage = FoldUsage { input_count: 10, cpu_ns: 5_000_000 };
    let workloads = list_workloads().map(|workload| WorkloadUsage {
        app: APP,
        workload,
        usage,
        memory_bytes: 200 << 20,
        oldest_input_age_us: 0,
    });
    let usage = ShardUsage { workloads: workloads.collect(), ..ShardUsage::default() };
    for now in (1..=40).map(|round| MonotonicTime(round * 100_000)) {
        planner.record_usage(&usage);
        list_workloads().cycle().take(160).for_each(|index| planner.record_input(APP, index));
        planner.record_load(now, to_node(0), create_load(800));
        plan_with_agents(&mut planner, now, 0);
    }
    let get_owner = |index| planner.find_owner(APP, index).unwrap().owner;
    let moved = Vec::from_iter(list_workloads().filter(|index| get_owner(*index) != to_node(0)));
    assert!(moved.len() >= 4, "moved={moved:?}");
    assert!(moved.into_iter().all(|index| get_owner(index) == select_standby(index)));
}
