//! The functions that the instrumenter adds, and the gas code that all functions share.

use wasm_encoder::{BlockType, Function, InstructionSink, reencode::Reencode};

use crate::{
    format::{Counter, Entry, HostFunction, IndexMap, STACK_POINTER_INDEX},
    validate::GuestModule,
};

/// A bulk write costs one unit of gas for each `1 << BULK_GAS_SHIFT` bytes.
const BULK_GAS_SHIFT: i64 = 3;
/// A call for a timer, a message or a key costs as much as a bulk write of this size.
const EFFECT_CALL_BYTES: i32 = 4096;
/// So does a lookup, besides its key and its value, and the opening of a raw table.
const TABLE_CALL_BYTES: i32 = 8192;
/// So does a copy from a raw table, besides its bytes.
const RAW_READ_BYTES: i32 = 400;

/// Traps if the condition on the stack is true.
pub fn emit_trap_if(sink: &mut InstructionSink<'_>) {
    sink.if_(BlockType::Empty).unreachable().end();
}

pub fn emit_gas_check(sink: &mut InstructionSink<'_>, map: IndexMap) {
    sink.global_get(map.get_counter(Counter::Gas)).i64_const(0).i64_lt_s();
    emit_trap_if(sink);
}

/// Charges for the byte count that `emit_length` pushes, and traps if the gas is exhausted.
pub fn emit_bulk_charge(
    sink: &mut InstructionSink<'_>,
    map: IndexMap,
    emit_length: impl FnOnce(&mut InstructionSink<'_>),
) {
    let gas = map.get_counter(Counter::Gas);
    sink.global_get(gas);
    emit_length(sink);
    sink.i64_extend_i32_u().i64_const(BULK_GAS_SHIFT).i64_shr_u().i64_sub().global_set(gas);
    emit_gas_check(sink, map);
}

/// Records that the call uses the shadow stack down to `margin_bytes` below the stack pointer, and
/// reports an overflow as an exceeded stack limit.
pub fn emit_stack_pointer_check(sink: &mut InstructionSink<'_>, map: IndexMap, margin_bytes: i32) {
    let Some(lowest) = map.lowest_stack_pointer else { return };
    sink.global_get(lowest).global_get(STACK_POINTER_INDEX).i32_const(margin_bytes).i32_sub();
    sink.i32_gt_s().if_(BlockType::Empty);
    sink.global_get(STACK_POINTER_INDEX).i32_const(margin_bytes).i32_sub().global_set(lowest);
    sink.global_get(lowest).i32_const(0).i32_lt_s().if_(BlockType::Empty);
    sink.i32_const(-1).global_set(map.get_counter(Counter::Stack)).unreachable().end().end();
}

/// Zeroes the part of the shadow stack that the call used. Overwrites the locals `start` and `length`.
fn emit_stack_erasure(sink: &mut InstructionSink<'_>, map: IndexMap, start: u32, length: u32) {
    let Some(lowest) = map.lowest_stack_pointer else { return };
    let cursor = map.get_counter(Counter::UndoCursor);
    sink.global_get(STACK_POINTER_INDEX);
    sink.global_get(lowest).local_tee(start);
    sink.i32_sub().local_set(length);
    emit_bulk_charge(sink, map, |sink| {
        sink.local_get(length);
    });
    sink.local_get(start).local_get(length).global_get(cursor);
    sink.call(HostFunction::SaveRange as u32).global_set(cursor);
    sink.local_get(start).i32_const(0).local_get(length).memory_fill(0);
}

/// Builds the function that replaces a guest's import.
pub fn build_import_stub(import: HostFunction, mut map: IndexMap) -> Function {
    let mut function = Function::new([]);
    let sink = &mut function.instructions();
    if import == HostFunction::Read {
        let cursor = map.get_counter(Counter::UndoCursor);
        emit_bulk_charge(sink, map, |sink| {
            sink.global_get(map.get_counter(Counter::ArgumentLength));
        });
        sink.local_get(0).global_get(cursor).call(import as u32).global_set(cursor);
    } else if import == HostFunction::Emit {
        emit_bulk_charge(sink, map, |sink| {
            sink.local_get(1);
        });
        sink.local_get(0).local_get(1).call(import as u32);
    } else if let Some(load) = import.find_table_load() {
        sink.local_get(0);
        function.instruction(&map.instruction(load).expect("a load has no index to map"));
    } else if import as usize >= HostFunction::EFFECT_COUNT {
        emit_table_call(sink, import, map);
    } else {
        emit_effect_call(sink, import, map);
    }
    function.instructions().end();
    function
}

fn emit_table_call(sink: &mut InstructionSink<'_>, import: HostFunction, map: IndexMap) {
    let (fixed_bytes, length_parameter) = match import {
        HostFunction::Lookup => (TABLE_CALL_BYTES, Some(3)),
        HostFunction::ReadRawTable => (RAW_READ_BYTES, Some(2)),
        _ => (TABLE_CALL_BYTES, None),
    };
    emit_bulk_charge(sink, map, |sink| {
        sink.i32_const(fixed_bytes);
    });
    let Some(length_parameter) = length_parameter else {
        sink.local_get(0).local_get(1).call(import as u32);
        return;
    };
    emit_bulk_charge(sink, map, |sink| {
        sink.local_get(length_parameter);
    });
    for parameter in 0..import.get_signature().0.len() as u32 - 1 {
        sink.local_get(parameter);
    }
    let cursor = map.get_counter(Counter::UndoCursor);
    sink.global_get(cursor).call(import as u32).global_set(cursor);
    if import == HostFunction::Lookup {
        // The result stays on the stack. It is the value's length, or -1.
        sink.local_tee(0);
        emit_bulk_charge(sink, map, |sink| {
            sink.local_get(0).i32_const(1).i32_add();
        });
    }
}

fn emit_effect_call(sink: &mut InstructionSink<'_>, import: HostFunction, map: IndexMap) {
    emit_bulk_charge(sink, map, |sink| {
        sink.i32_const(EFFECT_CALL_BYTES);
    });
    if matches!(import, HostFunction::ReadKey | HostFunction::ReadSender) {
        let cursor = map.get_counter(Counter::UndoCursor);
        sink.local_get(0).global_get(cursor).call(import as u32).global_set(cursor);
        return;
    }
    let parameter_count = import.get_signature().0.len() as u32;
    if import == HostFunction::Send {
        emit_bulk_charge(sink, map, |sink| {
            sink.local_get(parameter_count - 1);
        });
    }
    for parameter in 0..parameter_count {
        sink.local_get(parameter);
    }
    sink.call(import as u32);
}

/// Builds the one function that the host calls. See [`super::DISPATCH_EXPORT`].
pub fn build_dispatcher(guest: &GuestModule<'_>, map: IndexMap) -> Function {
    let [entry, length, offset, timestamp, gas, stack, cursor] = [0, 1, 2, 3, 4, 5, 6];
    let mut function = Function::new([]);
    let sink = &mut function.instructions();
    let begin_entry = |sink: &mut InstructionSink<'_>, selected: Entry| {
        sink.local_get(entry).i32_const(selected as i32).i32_eq().if_(BlockType::Empty);
    };
    let end_entry = |sink: &mut InstructionSink<'_>| {
        sink.global_get(map.get_counter(Counter::Gas));
        sink.global_get(map.get_counter(Counter::UndoCursor)).return_().end();
    };

    begin_entry(sink, Entry::RestoreGlobals);
    for (mutable_index, &(index, _)) in guest.mutable_globals.iter().enumerate() {
        sink.global_get(map.get_saved_global(mutable_index)).global_set(index);
    }
    end_entry(sink);

    for (mutable_index, &(index, _)) in guest.mutable_globals.iter().enumerate() {
        sink.global_get(index).global_set(map.get_saved_global(mutable_index));
    }
    for (counter, parameter) in Counter::ALL.into_iter().zip([gas, stack, cursor, length]) {
        sink.local_get(parameter).global_set(map.get_counter(counter));
    }
    if let Some(lowest) = map.lowest_stack_pointer {
        sink.global_get(STACK_POINTER_INDEX).global_set(lowest);
    }
    let arguments_by_entry = [
        (Entry::Apply, &[length, offset, timestamp][..]),
        (Entry::Query, &[length]),
        (Entry::ExportState, &[]),
        (Entry::ImportState, &[length]),
        (Entry::Start, &[]),
        (Entry::ImportStateChunks, &[length, offset]),
        (Entry::HandleTimer, &[offset, timestamp]),
    ];
    for (selected, arguments) in arguments_by_entry {
        let Some(guest_index) = guest.find_entry(selected) else { continue };
        begin_entry(sink, selected);
        if selected == Entry::HandleTimer {
            sink.call(HostFunction::GetTimerId as u32);
        }
        for &argument in arguments {
            sink.local_get(argument);
        }
        sink.call(map.map_function(guest_index));
        emit_stack_erasure(sink, map, entry, length);
        end_entry(sink);
    }
    sink.unreachable().end();
    function
}
