//! Estimates the memory that Cranelift needs for each function of a module.
//!
//! It compiles one function at a time, inside the node's process. Besides its instructions, it keeps a
//! table for each local and each block result, with an entry for every basic block up to the last use.
//! Each branch also passes the locals that its target block has changed as arguments. An operator that
//! can trap adds basic blocks, because the code checks for the trap itself.
//! The constants are measured; see journal/bugs/compilation-exhausts-memory.md.

use std::ops::Range;

use wasmparser::{BlockType, FunctionBody, Operator, Parser, Payload, TypeRef};

use crate::ValidationError;

const MAX_COMPILE_BYTES: u64 = 512 << 20;
const BYTES_PER_OPERATOR: u64 = 1536;
const BYTES_PER_TABLE_ENTRY: u64 = 4;
/// For each basic block through which a local is live.
const BYTES_PER_LIVE_BLOCK: u64 = 12;
const BYTES_PER_BRANCH_ARGUMENT: u64 = 120;
const BYTES_PER_INDIRECT_CALL: u64 = 40 << 10;
/// For each parameter and result of a call.
const BYTES_PER_CALL_VALUE: u64 = 640;
/// The part of that which remains as machine code until the whole module is compiled.
const RETAINED_BYTES_PER_CALL_VALUE: u64 = 64;
/// The arguments of a target with fewer branches are not counted, which bounds the estimate's time.
const MIN_COUNTED_BRANCHES: u64 = 32;

/// A `block`, `if` or `loop`, or the function's body.
#[derive(Default)]
struct Construct {
    value_count: u64,
    is_loop: bool,
    /// The branches that target it.
    branch_count: u64,
    operator_indexes: Range<usize>,
}

impl Construct {
    /// Returns whether the local can differ between the branches, and be read after them.
    fn has_argument(&self, local: &LiveRange) -> bool {
        let Range { start, end } = self.operator_indexes;
        let is_live = match self.is_loop {
            true => local.first_access_index < start && start < local.last_read_index,
            false => end < local.last_read_index,
        };
        is_live && local.first_access_index < end && start < local.last_write_index
    }
}

/// The basic blocks in which a local is live.
#[derive(Clone, Copy)]
struct LiveRange {
    first_block: u64,
    last_block: u64,
    /// The blocks of the checks for traps before the last access. They only lengthen the table.
    check_block_count: u64,
    /// The outermost loop around the last access that begins after `first_block`.
    loop_index: Option<usize>,
    /// Indexes of operators, or 0 without such an access.
    first_access_index: usize,
    last_read_index: usize,
    last_write_index: usize,
}

/// The number of parameters and results of each type and of each function.
#[derive(Default)]
struct ValueCounts {
    by_type: Vec<u64>,
    by_function: Vec<u64>,
}

impl ValueCounts {
    fn add_function(&mut self, type_index: u32) {
        self.by_function.push(self.by_type[type_index as usize]);
    }
}

/// Returns the bytes beyond [`BYTES_PER_OPERATOR`] and the basic blocks of the checks of the operator
/// at the start of `code`.
fn get_expansion(code: &[u8]) -> (u64, u64) {
    match code {
        // Loads and stores, also of vectors.
        [0x28..=0x3e, ..] | [0xfd, 0x00..=0x0b | 0x54..=0x5d, ..] => (9 << 10, 2),
        // Integer divisions and remainders.
        [0x6d..=0x70 | 0x7f..=0x82, ..] => (16 << 10, 4),
        // Truncations that trap.
        [0xa8..=0xab | 0xae..=0xb1, ..] => (32 << 10, 6),
        // Float arithmetic and the other conversions.
        [0x8d..=0x97 | 0x9b..=0xa5 | 0xb2..=0xbb, ..] | [0xfc, 0x00..=0x07, ..] => (3 << 10, 0),
        // The same on vectors.
        [0xfd, 0x5e | 0x5f | 0x67..=0x6a | 0x74 | 0x75 | 0x7a, ..]
        | [0xfd, 0x94 | 0xe3..=0xff, 0x01, ..] => (4 << 10, 0),
        _ => (0, 0),
    }
}

/// Refuses an instrumented module whose compilation exceeds [`MAX_COMPILE_BYTES`].
pub(crate) fn check_compile_memory(instrumented: &[u8]) -> Result<(), ValidationError> {
    let (mut value_counts, mut call_value_count, mut function_index) =
        (ValueCounts::default(), 0, 0);
    for payload in Parser::new(0).parse_all(instrumented) {
        match payload? {
            Payload::TypeSection(reader) => {
                for signature in reader.into_iter_err_on_gc_types() {
                    let signature = signature?;
                    value_counts
                        .by_type
                        .push((signature.params().len() + signature.results().len()) as u64);
                }
            }
            Payload::ImportSection(reader) => {
                for import in reader.into_imports() {
                    if let TypeRef::Func(type_index) = import?.ty {
                        value_counts.add_function(type_index);
                    }
                }
            }
            Payload::FunctionSection(reader) => {
                function_index = value_counts.by_function.len();
                for type_index in reader {
                    value_counts.add_function(type_index?);
                }
            }
            Payload::CodeSectionEntry(body) => {
                let estimated_bytes = estimate_compile_bytes(
                    &body,
                    function_index,
                    &value_counts,
                    &mut call_value_count,
                )?;
                function_index += 1;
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
    let limit = MAX_COMPILE_BYTES / RETAINED_BYTES_PER_CALL_VALUE;
    if call_value_count > limit {
        return Err(ValidationError::TooManyCallValues { count: call_value_count, limit });
    }
    Ok(())
}

/// Adds the parameters and results of the function's calls to `call_value_count`.
fn estimate_compile_bytes(
    body: &FunctionBody<'_>,
    function_index: usize,
    value_counts: &ValueCounts,
    call_value_count: &mut u64,
) -> Result<u64, ValidationError> {
    let count_values = |block_type| match block_type {
        BlockType::Empty => 0,
        BlockType::Type(_) => 1,
        BlockType::FuncType(index) => value_counts.by_type[index as usize],
    };
    let (mut size_bytes, mut block_count, mut check_block_count) = (0, 1, 0);
    let own_value_count = value_counts.by_function[function_index];
    let outermost = Construct { value_count: own_value_count, ..Construct::default() };
    // The open constructs, and the closed ones with at least `MIN_COUNTED_BRANCHES`.
    let (mut constructs, mut branch_targets) = (vec![outermost], Vec::new());
    let count_branch = |constructs: &mut [Construct], depth: u32| {
        constructs[constructs.len() - 1 - depth as usize].branch_count += 1;
    };
    // The first block and the index of each open loop, and the last block of each loop.
    let (mut open_loops, mut loop_ends) = (Vec::<(u64, usize)>::new(), Vec::new());
    let mut locals = std::collections::BTreeMap::<u32, LiveRange>::new();
    let (operators, earlier_value_count) = (body.get_operators_reader()?, *call_value_count);
    for (operator_index, operator) in operators.into_iter_with_offsets().enumerate() {
        let (operator, offset) = operator?;
        let open_construct = |block_type, is_loop| Construct {
            value_count: count_values(block_type),
            is_loop,
            branch_count: 0,
            operator_indexes: operator_index..operator_index,
        };
        let (added_bytes, added_block_count) =
            get_expansion(&body.as_bytes()[offset - body.range().start..]);
        size_bytes += BYTES_PER_OPERATOR + added_bytes;
        check_block_count += added_block_count;
        match operator {
            Operator::Block { blockty } => {
                constructs.push(open_construct(blockty, false));
                block_count += 1;
            }
            Operator::If { blockty } => {
                constructs.push(open_construct(blockty, false));
                block_count += 3;
            }
            Operator::Loop { blockty } => {
                constructs.push(open_construct(blockty, true));
                block_count += 2;
                open_loops.push((block_count, loop_ends.len()));
                loop_ends.push(block_count);
            }
            Operator::Br { relative_depth } => count_branch(&mut constructs, relative_depth),
            Operator::BrIf { relative_depth } => {
                count_branch(&mut constructs, relative_depth);
                block_count += 1;
            }
            Operator::BrTable { targets } => {
                size_bytes += u64::from(targets.len()) * BYTES_PER_OPERATOR;
                for depth in targets.targets().chain([Ok(targets.default())]) {
                    count_branch(&mut constructs, depth?);
                }
            }
            Operator::Return => size_bytes += own_value_count * BYTES_PER_CALL_VALUE,
            Operator::Call { function_index } => {
                *call_value_count += value_counts.by_function[function_index as usize];
            }
            Operator::CallIndirect { type_index, .. } => {
                *call_value_count += value_counts.by_type[type_index as usize];
                size_bytes += BYTES_PER_INDIRECT_CALL;
            }
            Operator::End => {
                let mut construct = constructs.pop().expect("the module is valid");
                size_bytes += construct.value_count
                    * (block_count + check_block_count)
                    * BYTES_PER_TABLE_ENTRY;
                size_bytes +=
                    construct.value_count * construct.branch_count * BYTES_PER_BRANCH_ARGUMENT;
                if let Some((_, index)) = open_loops.pop_if(|_| construct.is_loop) {
                    loop_ends[index] = block_count;
                }
                construct.operator_indexes.end = operator_index;
                if construct.branch_count >= MIN_COUNTED_BRANCHES {
                    branch_targets.push(construct);
                }
            }
            operator @ (Operator::LocalGet { local_index }
            | Operator::LocalSet { local_index }
            | Operator::LocalTee { local_index }) => {
                let is_read = matches!(operator, Operator::LocalGet { .. });
                let first_block = if is_read { 0 } else { block_count };
                let new_range = LiveRange {
                    first_block,
                    last_block: 0,
                    check_block_count: 0,
                    loop_index: None,
                    first_access_index: operator_index,
                    last_read_index: 0,
                    last_write_index: 0,
                };
                let range = locals.entry(local_index).or_insert(new_range);
                let outer_count =
                    open_loops.partition_point(|(start, _)| *start <= range.first_block);
                range.loop_index = open_loops.get(outer_count).map(|(_, index)| *index);
                (range.last_block, range.check_block_count) = (block_count, check_block_count);
                match is_read {
                    true => range.last_read_index = operator_index,
                    false => range.last_write_index = operator_index,
                }
            }
            _ => {}
        }
    }
    let local_sizes = locals.values().map(|range| {
        let last_block = range.loop_index.map_or(range.last_block, |index| loop_ends[index]);
        (last_block + range.check_block_count) * BYTES_PER_TABLE_ENTRY
            + (last_block - range.first_block) * BYTES_PER_LIVE_BLOCK
    });
    size_bytes += local_sizes.sum::<u64>();
    size_bytes += (*call_value_count - earlier_value_count) * BYTES_PER_CALL_VALUE;
    for target in branch_targets {
        if size_bytes > MAX_COMPILE_BYTES {
            break;
        }
        let argument_count = locals.values().filter(|local| target.has_argument(local)).count();
        size_bytes += target.branch_count * argument_count as u64 * BYTES_PER_BRANCH_ARGUMENT;
    }
    Ok(size_bytes)
}
