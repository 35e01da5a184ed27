//! Log nodes whose hosts withhold a part of their CPU time.

use super::{
    open_load::{OpenLoad, start_loaded_cluster},
    *,
};
use crate::world::WithheldCpu;

const MS: Duration = Duration::from_millis(1);

/// Each log node loses its element of `shares`, in pauses of up to `max_pause` of each event loop.
fn start_paused_cluster(
    shares: &[f64],
    max_pause: Duration,
) -> Result<(Simulation, OpenLoad), Violation> {
    let mut simulation = start_loaded_cluster(0, shares.len() as u32)?;
    let mut load = OpenLoad::new(100, 16);
    load.run_appends(&mut simulation, 4 * SECOND)?;
    load.take_latencies(&simulation);
    for (node, &share) in std::iter::zip(simulation.list_log_nodes(), shares) {
        let cpu = WithheldCpu { share, max_pause, is_per_loop: true, pauses: Default::default() };
        simulation.world.get_host(node).withheld_cpu = (share > 0.0).then_some(cpu);
    }
    Ok((simulation, load))
}

impl Simulation {
    /// Returns the number of elections in `duration`, and the longest append.
    fn count_elections_under_load(
        &mut self,
        load: &mut OpenLoad,
        duration: Duration,
    ) -> Result<(usize, Duration), Violation> {
        let election_count = self.world.monitor.count_elections();
        load.run_appends(self, duration)?;
        Ok((self.world.monitor.count_elections() - election_count, load.take_latencies(self)[2]))
    }
}

#[test]
fn equal_nodes_that_lose_half_of_their_cpu_time_keep_their_leaders() -> Result<(), Violation> {
    let (mut simulation, mut load) = start_paused_cluster(&[0.5; 3], 128 * MS)?;
    let (_, first_stall) = simulation.count_elections_under_load(&mut load, 5 * SECOND)?;
    let (election_count, stall) = simulation.count_elections_under_load(&mut load, 20 * SECOND)?;
    assert_eq!(election_count, 0);
    assert!(stall.max(first_stall) < 500 * MS, "stalls={:?}", [first_stall, stall]);
    Ok(())
}

#[test]
fn pauses_of_all_nodes_beyond_the_usual_timeout_cause_few_elections() -> Result<(), Violation> {
    let (mut simulation, mut load) = start_paused_cluster(&[0.5; 3], 700 * MS)?;
    simulation.count_elections_under_load(&mut load, 15 * SECOND)?;
    let (election_count, _) = simulation.count_elections_under_load(&mut load, 30 * SECOND)?;
    assert!(
        election_count < 2 * simulation.profile.shard_count as usize,
        "{election_count} elections"
    );
    Ok(())
}

#[test]
fn a_node_with_long_pauses_loses_its_shards_until_the_pauses_end() -> Result<(), Violation> {
    let (mut simulation, mut load) = start_paused_cluster(&[0.5, 0.0, 0.0], 256 * MS)?;
    let node = simulation.list_log_nodes()[0];
    let count_led_shards = |simulation: &Simulation| {
        let shards = simulation.world.config.initial_map.list_shards();
        let leaders = shards.filter_map(|shard| simulation.world.monitor.find_leader(shard));
        leaders.filter(|leader| leader.get_node() == node).count()
    };
    let initial_count = count_led_shards(&simulation);
    simulation.count_elections_under_load(&mut load, 10 * SECOND)?;
    assert_eq!(count_led_shards(&simulation), 0);
    // The first backoff ends meanwhile.
    assert_eq!(simulation.count_elections_under_load(&mut load, 45 * SECOND)?.0, 0);
    simulation.world.get_host(node).withheld_cpu = None;
    simulation.run_for(60 * SECOND)?;
    assert_eq!(count_led_shards(&simulation), initial_count);
    Ok(())
}
