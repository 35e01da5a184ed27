//! Finds the checks of the undo cursor in loops that write nothing.
//!
//! Such a check never flushes twice, but its call makes the compiler keep the loop's floats on the
//! stack. Without it, every cycle that writes still passes the check of a loop that contains the write.

use wasmparser::Operator;

use crate::{format::HostFunction, function::is_guest_memory_write};

const CHECK_OPERATOR_COUNT: usize = 8;

/// Guest code cannot call the host function that flushes, so only the instrumenter writes this.
fn starts_with_check(operators: &[Operator<'_>]) -> bool {
    use Operator::*;
    matches!(
        operators,
        [GlobalGet { .. }, I32Const { .. }, I32And, If { .. }, GlobalGet { .. }, Call { function_index }, GlobalSet { .. }, End, ..]
            if *function_index == HostFunction::FlushUndo as u32
    )
}

/// Returns for each of a function's `operators` whether it belongs to a check that can be removed.
pub fn find_redundant_checks(operators: &[Operator<'_>]) -> Vec<bool> {
    let mut is_redundant = vec![false; operators.len()];
    // The index of each open construct if it is a loop, and of each remaining check.
    let (mut open_loops, mut checks) = (Vec::new(), Vec::new());
    let (mut index, mut last_write_index) = (0, None);
    while let Some(operator) = operators.get(index) {
        if starts_with_check(&operators[index..]) {
            checks.push(index);
            index += CHECK_OPERATOR_COUNT;
            continue;
        }
        match operator {
            Operator::Loop { .. } => open_loops.push(Some(index)),
            Operator::Block { .. } | Operator::If { .. } => open_loops.push(None),
            Operator::End => {
                if let Some(start) = open_loops.pop().flatten()
                    && last_write_index < Some(start)
                {
                    while let Some(check) = checks.pop_if(|check| *check > start) {
                        is_redundant[check..][..CHECK_OPERATOR_COUNT].fill(true);
                    }
                }
            }
            Operator::Call { .. } | Operator::CallIndirect { .. } => last_write_index = Some(index),
            _ if is_guest_memory_write(operator) => last_write_index = Some(index),
            _ => {}
        }
        index += 1;
    }
    is_redundant
}
