//! A step without its expected position has the verdict of the original step.

use super::*;
use crate::logged_step::{LoggedPosition, shorten_steps};

#[test]
fn shortening_a_step_changes_no_verdict() {
    let edits: [fn(&mut Position); 5] = [
        |_| (),
        |position| position.chain_hash.0[31] ^= 1,
        |position| position.output_tail.0 += 1,
        |position| position.deployment.0 += 1,
        |position| position.next_input_offset.0 += 1,
    ];
    // The numbers of steps that commit before the proposal, and between it and its apply.
    for (applied_count, unapplied_count) in [(0, 0), (1, 0), (0, 1), (1, 1)] {
        for (edit_index, edit_position) in edits.iter().enumerate() {
            let [original, shortened] = [false, true].map(|is_shortened| {
                let mut shard = TestShard::new();
                let commit_steps = |shard: &mut TestShard, count| {
                    for _ in 0..count {
                        assert_eq!(shard.get_verdict(&shard.build_step(1)), StepVerdict::Committed);
                    }
                };
                shard.append_inputs(4);
                commit_steps(&mut shard, applied_count);
                let (mut step, mut steps) = (shard.build_step(2), StepBatch::default());
                edit_position(&mut step.expected);
                steps.push(&step);
                let logged = shorten_steps(&shard.state.workloads, &steps);
                let position = logged.iter().next().unwrap().unwrap().expected;
                let is_omitted = matches!(position, LoggedPosition::Committed(_));
                assert_eq!(is_omitted, applied_count > 0 && edit_index == 0);
                commit_steps(&mut shard, unapplied_count);
                let effects = shard.apply_command(match is_shortened {
                    true => Command::ShortenedSteps { agent: AGENT, steps: logged },
                    false => Command::Steps { agent: AGENT, steps },
                });
                (effects.step_verdict, shard.get_position(), shard.state.counters.divergence_count)
            });
            assert_eq!(shortened, original);
            let is_committed = original.0 == Some(StepVerdict::Committed);
            assert_eq!(is_committed, unapplied_count == 0 && edit_index == 0);
        }
    }
}
