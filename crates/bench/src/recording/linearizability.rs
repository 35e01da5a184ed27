//! Checks that operations on one workload respect real time.
//!
//! A workload is three counters that only grow: its input tail, its next input offset and its
//! output tail. Each operation proves that a counter was at least some value when it returned, and
//! at most some value when it started. The history is linearizable only if no upper bound is below
//! a lower bound that was proven earlier.

use std::ops::Range;

use super::event::{AppendResult, Event, Observation, StatePoint, StateRefusal};
use crate::violation::{Promise, Violations};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Counter {
    InputTail,
    NextInputOffset,
    OutputTail,
}

/// `AtMost` sorts first, so operations with equal times are concurrent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Bound {
    AtMost,
    AtLeast,
}

/// Returns the bounds that `event` proves.
fn list_bounds(event: &Event) -> Vec<(Bound, Counter, u64)> {
    use {Bound::*, Counter::*};
    let list_exact = |counter, value| vec![(AtMost, counter, value), (AtLeast, counter, value)];
    // A read may return fewer records than exist, but none only at the tail.
    let list_read = |counter, from: u64, count: usize| match count {
        0 => vec![(AtMost, counter, from)],
        _ => vec![(AtLeast, counter, from + count as u64)],
    };
    match &event.observation {
        Observation::Append { result: AppendResult::Saved { offset, .. }, .. } => {
            vec![(AtLeast, InputTail, offset + 1)]
        }
        Observation::Describe { input_tail, next_input_offset, output_tail } => [
            list_exact(InputTail, *input_tail),
            list_exact(NextInputOffset, *next_input_offset),
            list_exact(OutputTail, *output_tail),
        ]
        .concat(),
        Observation::ReadInputs { from, inputs } => list_read(InputTail, *from, inputs.len()),
        Observation::ReadOutputs { from, outputs } => list_read(OutputTail, *from, outputs.len()),
        Observation::Delivery { output } => vec![
            (AtLeast, InputTail, output.input_offset + 1),
            (AtLeast, NextInputOffset, output.input_offset + 1),
            (AtLeast, OutputTail, output.offset + 1),
        ],
        Observation::Call { input_offset, .. } => {
            vec![(AtLeast, NextInputOffset, input_offset + 1)]
        }
        Observation::LiveState { offset, .. } => {
            [list_exact(InputTail, *offset), list_exact(NextInputOffset, *offset)].concat()
        }
        Observation::State { point: StatePoint::Latest, answer: Ok(answer) } => {
            list_exact(NextInputOffset, answer.offset)
        }
        Observation::State { answer: Ok(answer), .. } => {
            vec![(AtLeast, NextInputOffset, answer.offset)]
        }
        Observation::State {
            point: StatePoint::Offset(offset),
            answer: Err(StateRefusal::AfterEnd),
        } => {
            vec![(AtMost, NextInputOffset, offset.saturating_sub(1))]
        }
        Observation::State { answer: Err(StateRefusal::NoInputs), .. } => {
            vec![(AtMost, InputTail, 0)]
        }
        _ => Vec::new(),
    }
}

/// `appends_us` has the interval in which each input of the final log was saved.
pub(super) fn check_linearizability(
    key: &str,
    events: &[&Event],
    appends_us: &[Range<u64>],
    violations: &mut Violations,
) {
    // An input is not in the log before its first attempt.
    let mut bounds: Vec<_> = (appends_us.iter().zip(0..))
        .map(|(append_us, offset)| {
            (append_us.start, Bound::AtMost, Counter::InputTail, offset, None)
        })
        .collect();
    bounds.extend(
        (appends_us.iter().zip(1..)).map(|(append_us, tail)| {
            (append_us.end, Bound::AtLeast, Counter::InputTail, tail, None)
        }),
    );
    for (index, event) in events.iter().enumerate() {
        bounds.extend(list_bounds(event).into_iter().map(|(bound, counter, value)| {
            let time_us = if bound == Bound::AtMost { event.invoked_us } else { event.returned_us };
            (time_us, bound, counter, value, Some(index))
        }));
    }
    bounds.sort_unstable();

    let mut proven = [(0, None); 3];
    for (time_us, bound, counter, value, index) in bounds {
        let (minimum, witness) = &mut proven[counter as usize];
        if bound == Bound::AtLeast && value > *minimum {
            (*minimum, *witness) = (value, index);
        } else if bound == Bound::AtMost && value < *minimum {
            let [earlier, later] = [*witness, index].map(|index| match index {
                Some(index) => format!("{:?}", events[index]),
                None => format!("the append that started or returned at time_us={time_us}"),
            });
            let description = format!(
                "{counter:?} was at least {minimum} after {earlier}, but at most {value} for {later}"
            );
            violations.add(Promise::Linearizability, key, description);
        }
    }
}
