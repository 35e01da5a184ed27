//! One wrong clock changes no timestamp. The history check compares each with the true time.

use super::{SECOND, run_scenario};
use crate::check::CLOCK_TOLERANCE;

const MINUTE_US: i64 = 60_000_000;
const YEAR_US: i64 = 365 * 24 * 60 * MINUTE_US;

#[test]
fn a_leader_whose_clock_is_wrong_by_years_stamps_the_majority_time() {
    run_scenario(3, 3, |simulation, nodes| {
        simulation.history.max_time_lag = CLOCK_TOLERANCE;
        for offset_us in [10 * YEAR_US, -10 * YEAR_US] {
            simulation.world.get_host(nodes[0]).clock_offset_us = offset_us;
            simulation.require_append_latency(2 * SECOND, 50)?;
        }
        Ok(())
    });
}

#[test]
fn timestamps_advance_while_one_node_is_down_and_another_clock_is_wrong() {
    for (wrong_index, dead_index, offset_us) in
        [(0, 1, -YEAR_US), (1, 2, -MINUTE_US), (1, 0, -MINUTE_US), (1, 0, YEAR_US)]
    {
        run_scenario(3, 3, |simulation, nodes| {
            simulation.history.max_time_lag = CLOCK_TOLERANCE;
            simulation.world.get_host(nodes[wrong_index]).clock_offset_us = offset_us;
            simulation.world.cut_power(nodes[dead_index]);
            simulation.measure_append_latency(5 * SECOND).map(drop)
        });
    }
}
