//! Estimates the memory that Cranelift needs for each function of a module.
//!
//! It compiles one function at a time, inside the node's process. Besides its instructions, it keeps a
//! table for each local and each block result, with an entry for every basic block up to the last use.
//! The constants are measured; see journal/bug-compilation-exhausts-memory.md.

use wasmparser::{BlockType, FunctionBody, Operator, Parser, Payload};

use crate::ValidationError;

const MAX_COMPILE_BYTES: u64 = 512 << 20;
const BYTES_PER_OPERATOR: u64 = 1536;
const BYTES_PER_TABLE_ENTRY: u64 = 4;
/// For each basic block through which a local is live.
const BYTES_PER_LIVE_BLOCK: u64 = 12;

/// The basic blocks in which a local is live.
#[derive(Clone, Copy)]
struct LiveRange {
    first_block: u64,
    last_block: u64,
    /// The outermost loop around the last access that begins after `first_block`.
    loop_index: Option<usize>,
}

/// Refuses an instrumented module with a function that exceeds [`MAX_COMPILE_BYTES`].
pub(crate) fn check_compile_memory(instrumented: &[u8]) -> Result<(), ValidationError> {
    // The number of parameters and results of each type.
    let mut value_counts = Vec::new();
    for payload in Parser::new(0).parse_all(instrumented) {
        match payload? {
            Payload::TypeSection(reader) => {
                for signature in reader.into_iter_err_on_gc_types() {
                    let signature = signature?;
                    value_counts
                        .push((signature.params().len() + signature.results().len()) as u64);
                }
            }
            Payload::CodeSectionEntry(body) => {
                let estimated_bytes = estimate_compile_bytes(&body, &value_counts)?;
                if estimated_bytes > MAX_COMPILE_BYTES {
                    return Err(ValidationError::FunctionTooComplex {
                        size_bytes: body.as_bytes().len(),
                        estimated_bytes,
                        limit_bytes: MAX_COMPILE_BYTES,
                    });
                }
            }
            _ => {}
        }
    }
    Ok(())
}

fn estimate_compile_bytes(
    body: &FunctionBody<'_>,
    value_counts: &[u64],
) -> Result<u64, ValidationError> {
    let count_values = |block_type| match block_type {
        BlockType::Empty => 0,
        BlockType::Type(_) => 1,
        BlockType::FuncType(index) => value_counts[index as usize],
    };
    let (mut size_bytes, mut block_count) = (0, 1);
    // The value count of each open construct, and whether it is a loop.
    let mut constructs = vec![(0, false)];
    // The first block and the index of each open loop, and the last block of each loop.
    let (mut open_loops, mut loop_ends) = (Vec::<(u64, usize)>::new(), Vec::new());
    let mut locals = std::collections::BTreeMap::<u32, LiveRange>::new();
    for operator in body.get_operators_reader()? {
        size_bytes += BYTES_PER_OPERATOR;
        match operator? {
            Operator::Block { blockty } => {
                constructs.push((count_values(blockty), false));
                block_count += 1;
            }
            Operator::If { blockty } => {
                constructs.push((count_values(blockty), false));
                block_count += 3;
            }
            Operator::Loop { blockty } => {
                constructs.push((count_values(blockty), true));
                block_count += 2;
                open_loops.push((block_count, loop_ends.len()));
                loop_ends.push(block_count);
            }
            Operator::BrIf { .. } => block_count += 1,
            Operator::End => {
                let (value_count, is_loop) = constructs.pop().expect("the module is valid");
                size_bytes += value_count * block_count * BYTES_PER_TABLE_ENTRY;
                if let Some((_, index)) = open_loops.pop_if(|_| is_loop) {
                    loop_ends[index] = block_count;
                }
            }
            operator @ (Operator::LocalGet { local_index }
            | Operator::LocalSet { local_index }
            | Operator::LocalTee { local_index }) => {
                let is_read = matches!(operator, Operator::LocalGet { .. });
                let first_block = if is_read { 0 } else { block_count };
                let new_range = LiveRange { first_block, last_block: 0, loop_index: None };
                let range = locals.entry(local_index).or_insert(new_range);
                let outer_count =
                    open_loops.partition_point(|(start, _)| *start <= range.first_block);
                range.loop_index = open_loops.get(outer_count).map(|(_, index)| *index);
                range.last_block = block_count;
            }
            _ => {}
        }
    }
    let local_sizes = locals.values().map(|range| {
        let last_block = range.loop_index.map_or(range.last_block, |index| loop_ends[index]);
        last_block * BYTES_PER_TABLE_ENTRY + (last_block - range.first_block) * BYTES_PER_LIVE_BLOCK
    });
    Ok(size_bytes + local_sizes.sum::<u64>())
}
