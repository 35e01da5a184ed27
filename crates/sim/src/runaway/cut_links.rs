//! Messages pass between two leaders that cannot reach each other.

use tailfold_client::core::Recipient;
use tailfold_protocol::{
    Error, NodeId,
    relay::{Delivery, InboundChannel},
};

use super::*;

const MESSAGE_COUNT: u64 = 200;

impl Scenario {
    /// Returns the leader of each shard.
    fn list_leaders(&self) -> Vec<NodeId> {
        let find_leader = |shard| self.simulation.world.monitor.find_leader(GroupId(shard));
        (0..self.simulation.profile.shard_count)
            .map(|shard| find_leader(shard).expect("the shard has had a leader").get_node())
            .collect()
    }

    /// Makes a workload of each shard send to the 64 keys, and waits until those have the messages.
    fn require_delivery(&mut self) -> Result<(), Violation> {
        let map = self.simulation.world.config.initial_map.clone();
        let expected_count = self.count_saved_messages()? + MESSAGE_COUNT * map.shards.len() as u64;
        for shard in map.list_shards() {
            let mut keys = (0..).map(|index| format!("sender-{index}"));
            let key = keys.find(|key| map.locate_shard(RUNAWAY, key) == shard).unwrap();
            self.append_input(RUNAWAY, &key, [4, MESSAGE_COUNT as i64, 0]);
        }
        let deadline = self.simulation.world.scheduler.now + MAX_STALL;
        while let saved_count = self.count_saved_messages()?
            && saved_count != expected_count
        {
            ensure!(
                self.simulation.world.scheduler.now < deadline,
                Liveness,
                "{saved_count} of {expected_count} messages have arrived"
            );
            self.simulation.run_for(5 * TICK_INTERVAL)?;
        }
        Ok(())
    }

    fn count_saved_messages(&mut self) -> Result<u64, Violation> {
        list_loop_keys()
            .map(|key| {
                Ok(self.describe_workload(RUNAWAY, &key)?.map_or(0, |info| info.input_tail.0))
            })
            .sum()
    }
}

#[test]
fn messages_arrive_while_the_link_between_two_leaders_is_cut() -> Result<(), Violation> {
    for (seed, is_one_way) in [(0, false), (1, false), (2, true), (3, true)] {
        let mut scenario =
            start_scenario(seed, Load::UndeliveredMessages, |profile| profile.shard_count = 3)?;
        scenario.simulation.run_for(MAX_STALL)?;
        scenario.require_delivery()?;
        let leaders = scenario.list_leaders();
        assert_ne!(leaders[0], leaders[1]);
        scenario.simulation.block_paths(&leaders[..1], &leaders[1..2], is_one_way);
        // The later rounds follow an attempt to reach the leader directly again.
        for _ in 0..3 {
            scenario.require_delivery()?;
            scenario.simulation.run_for(MAX_STALL / 2)?;
        }
        assert_eq!(scenario.list_leaders(), leaders, "seed {seed}");
    }
    Ok(())
}

#[test]
fn no_replica_forwards_the_messages_of_a_client() -> Result<(), Violation> {
    let Scenario { mut simulation, .. } = start_scenario(0, Load::UndeliveredMessages, |_| ())?;
    let channel = InboundChannel { source: GroupId(0), sender: RUNAWAY, receiver: RUNAWAY };
    for node in simulation.world.list_nodes(Role::Log) {
        let (last_id, messages, previous_id, sender_history) = Default::default();
        let request = Request::ForwardMessages(Delivery {
            channel,
            last_id,
            messages,
            previous_id,
            sender_history,
        });
        let result =
            simulation.send_request(Recipient::Replica(GroupId(0), node), request, MAX_STALL)?;
        assert!(matches!(result, Err(Error::PermissionDenied(_))), "{node}: {result:?}");
    }
    Ok(())
}
