//! Injects the gas counter, the stack counter and the write barrier into one function.
//!
//! # Invariants
//!
//! - Each basic block pays its gas on entry. Gas is checked at every function entry and loop
//!   header, and by the host on return, so the work between two checks is bounded.
//! - A frame costs its locals, its highest operand stack, [`FRAME_UNITS`] and a unit for each
//!   [`OPERATORS_PER_UNIT`]. A caller publishes its remaining units before each call, so a return
//!   needs no code.
//! - An undo entry precedes every write to linear memory.
//! - At most [`MAX_UNCHECKED_STORES`] entries are appended between two checks of the undo cursor
//!   in one function, and a function checks after each of its calls.

use wasm_encoder::{BlockType, BranchHint, Function, MemArg, ValType, reencode::Reencode};
use wasmparser::{FuncToValidate, FunctionBody, Operator, ValidatorResources};

use crate::{
    ValidationError,
    format::{Counter, HostFunction, IndexMap, STACK_POINTER_INDEX, UNDO_MEMORY_INDEX},
    generated::{emit_bulk_charge, emit_gas_check, emit_stack_pointer_check},
    undo,
    validate::check_operator,
};

const FRAME_UNITS: u32 = 8;
/// Accounts for intermediate values that the compiler keeps in the frame.
const OPERATORS_PER_UNIT: usize = 64;
/// A callee's last entries and its caller's next ones both fit above the flush threshold.
const MAX_UNCHECKED_STORES: usize =
    (undo::SLOT_BYTES - undo::FLUSH_THRESHOLD_BYTES) / undo::MAX_STORE_ENTRY_BYTES / 2;
/// A longer function also checks gas after its calls, which bounds the work of unwinding.
const MAX_UNCHECKED_OPERATORS: usize = 4096;
/// A leaf function can use 128 bytes below the stack pointer, after aligning it, without lowering it.
const RED_ZONE_BYTES: i32 = 256;
const GET_STACK_POINTER: Operator<'_> = Operator::GlobalGet { global_index: STACK_POINTER_INDEX };
const SET_STACK_POINTER: Operator<'_> = Operator::GlobalSet { global_index: STACK_POINTER_INDEX };
/// The injected locals, in index order after the guest's.
pub const SCRATCH_TYPES: [ValType; 9] = {
    use ValType::*;
    [I32, I64, F32, F64, V128, I32, I32, I32, I32]
};

#[derive(Clone, Copy)]
enum Scratch {
    I32,
    I64,
    F32,
    F64,
    V128,
    Address,
    Length,
    UndoCursor,
    RemainingStack,
}

/// An instruction that writes `width_bytes` of a value to memory.
struct Store {
    memory_index: u32,
    offset: u64,
    width_bytes: u64,
    value: Scratch,
}

fn classify_store(operator: &Operator<'_>) -> Option<Store> {
    use Operator::*;
    let (memarg, value) = match operator {
        I32Store { memarg } | I32Store8 { memarg } | I32Store16 { memarg } => {
            (memarg, Scratch::I32)
        }
        I64Store { memarg }
        | I64Store8 { memarg }
        | I64Store16 { memarg }
        | I64Store32 { memarg } => (memarg, Scratch::I64),
        F32Store { memarg } => (memarg, Scratch::F32),
        F64Store { memarg } => (memarg, Scratch::F64),
        V128Store { memarg }
        | V128Store8Lane { memarg, .. }
        | V128Store16Lane { memarg, .. }
        | V128Store32Lane { memarg, .. }
        | V128Store64Lane { memarg, .. } => (memarg, Scratch::V128),
        _ => return None,
    };
    Some(Store {
        memory_index: memarg.memory,
        offset: memarg.offset,
        width_bytes: 1 << memarg.max_align,
        value,
    })
}

fn is_bulk_write(operator: &Operator<'_>) -> bool {
    use Operator::*;
    matches!(operator, MemoryCopy { .. } | MemoryFill { .. } | MemoryInit { .. })
}

pub fn is_guest_memory_write(operator: &Operator<'_>) -> bool {
    is_bulk_write(operator) || classify_store(operator).is_some_and(|store| store.memory_index == 0)
}

fn is_call(operator: &Operator<'_>) -> bool {
    matches!(operator, Operator::Call { .. } | Operator::CallIndirect { .. })
}

fn ends_basic_block(operator: &Operator<'_>) -> bool {
    use Operator::*;
    matches!(
        operator,
        Loop { .. }
            | If { .. }
            | Else
            | End
            | Br { .. }
            | BrIf { .. }
            | BrTable { .. }
            | Return
            | Unreachable
    )
}

fn get_gas_cost(operator: &Operator<'_>) -> i64 {
    match operator {
        Operator::Block { .. } | Operator::Loop { .. } | Operator::Else | Operator::End => 0,
        Operator::MemoryGrow { .. } => 1000,
        _ if is_bulk_write(operator) => 50,
        _ if is_call(operator) => 10,
        _ if classify_store(operator).is_some() => 5,
        _ => 1,
    }
}

struct FunctionWriter {
    function: Function,
    branch_hints: Vec<BranchHint>,
    map: IndexMap,
    guest_local_count: u32,
}

impl FunctionWriter {
    fn get_local(&self, scratch: Scratch) -> u32 {
        self.guest_local_count + scratch as u32
    }

    fn emit_stack_check(&mut self, frame_units: u32) {
        let stack = self.map.get_counter(Counter::Stack);
        let remaining = self.get_local(Scratch::RemainingStack);
        let sink = &mut self.function.instructions();
        sink.global_get(stack).i32_const(frame_units as i32).i32_sub().local_tee(remaining);
        sink.i32_const(0).i32_lt_s().if_(BlockType::Empty);
        sink.i32_const(-1).global_set(stack).unreachable().end();
    }

    fn emit_undo_check(&mut self) {
        let cursor = self.map.get_counter(Counter::UndoCursor);
        let threshold = undo::FLUSH_THRESHOLD_BYTES as i32;
        self.function.instructions().global_get(cursor).i32_const(threshold).i32_and();
        let branch_func_offset = self.function.byte_len() as u32;
        self.branch_hints.push(BranchHint { branch_func_offset, branch_hint_value: 0 });
        let sink = &mut self.function.instructions();
        sink.if_(BlockType::Empty).global_get(cursor).call(HostFunction::FlushUndo as u32);
        sink.global_set(cursor).end();
    }

    /// Logs the bytes that `store` overwrites. The load traps exactly when the store would.
    fn emit_store_barrier(&mut self, store: &Store) {
        let [value, address, entry] =
            [store.value, Scratch::Address, Scratch::UndoCursor].map(|local| self.get_local(local));
        let cursor = self.map.get_counter(Counter::UndoCursor);
        let source = MemArg { offset: store.offset, align: 0, memory_index: 0 };
        let entry_field = |offset| MemArg { offset, align: 0, memory_index: UNDO_MEMORY_INDEX };
        let sink = &mut self.function.instructions();
        sink.local_set(value).local_set(address);
        sink.global_get(cursor).local_tee(entry).local_get(address);
        match store.width_bytes {
            1 => sink.i64_load8_u(source).i64_store(entry_field(0)),
            2 => sink.i64_load16_u(source).i64_store(entry_field(0)),
            4 => sink.i64_load32_u(source).i64_store(entry_field(0)),
            8 => sink.i64_load(source).i64_store(entry_field(0)),
            _ => sink.v128_load(source).v128_store(entry_field(0)),
        };
        let entry_bytes = undo::compute_entry_bytes(store.width_bytes as usize);
        let trailer_base = undo::encode_trailer(store.offset as usize, store.width_bytes as usize);
        sink.local_get(entry).local_get(address).i64_extend_i32_u();
        sink.i64_const(trailer_base as i64).i64_add();
        sink.i64_store(entry_field((entry_bytes - undo::TRAILER_BYTES) as u64));
        sink.local_get(entry).i32_const(entry_bytes as i32).i32_add().global_set(cursor);
        sink.local_get(address).local_get(value);
    }

    /// Charges for and logs a write whose operands are `(address, source or value, length)`.
    fn emit_bulk_barrier(&mut self) {
        let [address, source, length] =
            [Scratch::Address, Scratch::I32, Scratch::Length].map(|local| self.get_local(local));
        let cursor = self.map.get_counter(Counter::UndoCursor);
        let sink = &mut self.function.instructions();
        sink.local_set(length).local_set(source).local_set(address);
        emit_bulk_charge(sink, self.map, |sink| {
            sink.local_get(length);
        });
        sink.local_get(address).local_get(length).global_get(cursor);
        sink.call(HostFunction::SaveRange as u32).global_set(cursor);
        sink.local_get(address).local_get(source).local_get(length);
    }
}

/// Returns the instrumented function and the hints that mark its injected cold paths.
pub fn instrument_function(
    validator: FuncToValidate<ValidatorResources>,
    body: &FunctionBody<'_>,
    imports: &[(HostFunction, u32)],
    mut map: IndexMap,
) -> Result<(Function, Vec<BranchHint>), ValidationError> {
    let mut validator = validator.into_validator(Default::default());
    validator.read_locals(&mut body.get_binary_reader())?;
    let mut operators = Vec::new();
    let mut max_operand_count = 0;
    for item in body.get_operators_reader()?.into_iter_with_offsets() {
        let (operator, offset) = item?;
        check_operator(&operator)?;
        validator.op(offset, &operator)?;
        max_operand_count = max_operand_count.max(validator.operand_stack_height());
        let import = match operator {
            Operator::Call { function_index } => imports.get(function_index as usize),
            _ => None,
        };
        operators.push(import.and_then(|(import, _)| import.find_table_load()).unwrap_or(operator));
    }
    let mut locals = Vec::new();
    for declaration in body.get_locals_reader()? {
        let (count, value_type) = declaration?;
        locals.push((count, map.val_type(value_type)?));
    }
    locals.extend(SCRATCH_TYPES.map(|value_type| (1, value_type)));

    let guest_local_count = validator.len_locals();
    let function = Function::new(locals);
    let mut writer = FunctionWriter { function, branch_hints: Vec::new(), map, guest_local_count };
    let store_count = operators.iter().filter_map(classify_store).count();
    let checks_every_store = store_count > MAX_UNCHECKED_STORES;
    let checks_control_points = store_count > 0 && !checks_every_store;
    // A function with an ordinary frame reads the stack pointer once, and lowers it.
    let may_use_red_zone = !operators.contains(&SET_STACK_POINTER)
        || operators.iter().filter(|&operator| *operator == GET_STACK_POINTER).count() > 1;
    let (gas, stack) = (map.get_counter(Counter::Gas), map.get_counter(Counter::Stack));

    let size_units = (operators.len() / OPERATORS_PER_UNIT) as u32;
    writer.emit_stack_check(FRAME_UNITS + guest_local_count + max_operand_count + size_units);
    let mut is_check_point = true;
    for block in operators.split_inclusive(ends_basic_block) {
        let cost: i64 = block.iter().map(get_gas_cost).sum();
        if cost > 0 {
            writer
                .function
                .instructions()
                .global_get(gas)
                .i64_const(cost)
                .i64_sub()
                .global_set(gas);
        }
        if is_check_point {
            emit_gas_check(&mut writer.function.instructions(), map);
            if checks_control_points {
                writer.emit_undo_check();
            }
        }
        for operator in block {
            if let Some(store) = classify_store(operator) {
                if checks_every_store {
                    writer.emit_undo_check();
                }
                writer.emit_store_barrier(&store);
            } else if is_bulk_write(operator) {
                writer.emit_bulk_barrier();
            } else if is_call(operator) {
                let remaining = writer.get_local(Scratch::RemainingStack);
                writer.function.instructions().local_get(remaining).global_set(stack);
            }
            writer.function.instruction(&map.instruction(operator.clone())?);
            if *operator == SET_STACK_POINTER {
                emit_stack_pointer_check(&mut writer.function.instructions(), map, 0);
            } else if *operator == GET_STACK_POINTER && may_use_red_zone {
                emit_stack_pointer_check(&mut writer.function.instructions(), map, RED_ZONE_BYTES);
            }
            if is_call(operator) && checks_control_points {
                writer.emit_undo_check();
            }
            if is_call(operator) && operators.len() > MAX_UNCHECKED_OPERATORS {
                emit_gas_check(&mut writer.function.instructions(), map);
            }
        }
        is_check_point = matches!(block.last(), Some(Operator::Loop { .. }));
    }
    Ok((writer.function, writer.branch_hints))
}
