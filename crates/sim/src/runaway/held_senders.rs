//! Workloads whose steps lack credit stop no other workload of their application.

use super::*;

const SENDER_COUNT: u64 = 400;

/// All workloads share one agent's space for uncommitted results.
fn start_with_one_agent() -> Result<Scenario, Violation> {
    start_scenario(0, Load::UndeliveredMessages, |profile| {
        (profile.shard_count, profile.agent_count) = (1, 1);
    })
}

impl Scenario {
    /// Gives each sender one input, which all wait until the application resumes.
    fn append_burst(&mut self, operation: i64, count: i64) -> Result<(), Violation> {
        self.issue_directive(DirectiveAction::Pause)?;
        for index in 0..SENDER_COUNT as i64 {
            self.append_input(RUNAWAY, &format!("sender-{index}"), [operation, count, index]);
        }
        self.simulation.run_for(10 * TICK_INTERVAL)?;
        self.issue_directive(DirectiveAction::Resume)
    }

    /// Waits until the workloads of `keys` have together processed exactly `expected_count` inputs.
    fn wait_for_inputs(
        &mut self,
        app: AppId,
        keys: &[String],
        expected_count: u64,
    ) -> Result<(), Violation> {
        let (mut last_count, mut progress_at) = (0, self.simulation.world.scheduler.now);
        while last_count < expected_count {
            self.simulation.run_for(5 * TICK_INTERVAL)?;
            let mut count = 0;
            for key in keys {
                let info = self.describe_workload(app, key)?;
                count += info.map_or(0, |info| info.position.next_input_offset.0);
            }
            let now = self.simulation.world.scheduler.now;
            if count > last_count {
                (last_count, progress_at) = (count, now);
            }
            ensure!(
                now < progress_at + MAX_STALL,
                Liveness,
                "processing stops after {count} of {expected_count} inputs"
            );
        }
        assert_eq!(last_count, expected_count);
        Ok(())
    }
}

#[test]
fn a_burst_of_messages_within_one_application_drains() -> Result<(), Violation> {
    const MESSAGES_PER_SENDER: u64 = 1000;
    let mut scenario = start_with_one_agent()?;
    scenario.append_burst(4, MESSAGES_PER_SENDER as i64)?;
    let receivers = Vec::from_iter(list_loop_keys());
    scenario.wait_for_inputs(RUNAWAY, &receivers, SENDER_COUNT * MESSAGES_PER_SENDER)
}

#[test]
fn a_workload_that_sends_nothing_continues_beside_held_senders() -> Result<(), Violation> {
    let mut scenario = start_with_one_agent()?;
    scenario.append_burst(2, 60_000)?;
    scenario.simulation.run_for(MAX_STALL)?;
    assert!(scenario.fetch_status()?.1 > 0, "no sender waits for the absent receiver");
    scenario.append_input(RUNAWAY, "idle", [0; 3]);
    scenario.wait_for_inputs(RUNAWAY, &["idle".into()], 1)?;
    scenario.deploy_guest("receiver", false)?;
    scenario.wait_for_inputs(RECEIVER, &["r".into()], SENDER_COUNT)
}
