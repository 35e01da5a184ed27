//! The host side of one guest call: its argument, its outputs, its limits and the host functions.
//!
//! A thread has one [`CallContext`], which it lends to the instance that it calls. An instance
//! therefore owns no buffers, and the buffers stay in the processor's cache.

use std::{
    cell::Cell,
    ops::{Deref, DerefMut, Range},
};

use tailfold_module::format::{HOST_MODULE, HostFunction};
use tailfold_module::undo::ARENA_BYTES;
use tailfold_protocol::{
    effect::InputCause,
    fault::{FaultKind, TIMER_REJECTION_PREFIX, UNKNOWN_TABLE_PREFIX, format_message_prefix},
    version::FormatVersion,
};
use wasmtime::{Caller, Engine, Linker, ResourceLimiter, Trap};

use crate::{
    RuntimeError,
    effects::{self, EffectContext},
    memory::MemoryBinding,
    monitor::check_monitor,
    table_window::TableWindow,
    tables::{self, MissingTableData, TableContext},
    undo::UndoLog,
};

/// If the last record before an `unreachable` trap has this prefix, the rest is the reason.
const ABORT_PREFIX: &[u8] = b"tailfold:abort:";
/// The record before the reason can have this prefix and a longer message, which is never stored.
const DETAIL_PREFIX: &[u8] = b"tailfold:detail:";
/// From version 2, this reason means that the guest reached its own maximum memory. From version 4,
/// it does so only after a refused `memory.grow` in the same call, because a reason can repeat an input.
pub const OUT_OF_MEMORY_REASON: &str = "tailfold:out-of-memory";
const MAX_ABORT_REASON_BYTES: usize = 1024;
const ARGUMENT_CHUNK_BYTES: usize = 16 << 10;
const LENGTH_BYTES: usize = size_of::<u32>();
/// The transcript capacity that a thread keeps between calls.
const RETAINED_TRANSCRIPT_BYTES: usize = 4 << 20;

/// The limits of one call.
#[derive(Clone, Copy, Debug, Default)]
pub struct Budget {
    pub gas: u64,
    pub stack_size: u32,
    pub memory_bytes: u64,
    pub output_bytes: u64,
    pub output_count: u32,
    pub sandbox_version: FormatVersion,
}

impl Budget {
    /// Lowers the gas to `gas_allowance`. A page fault costs far more time than gas, so this also
    /// limits the growth of a memory of `memory_bytes`, to 4 bytes for each unit.
    #[inline]
    pub fn apply_allowance(&self, gas_allowance: u64, memory_bytes: usize) -> Self {
        let allowed_bytes = gas_allowance.saturating_mul(4).saturating_add(memory_bytes as u64);
        let memory_bytes = self.memory_bytes.min(allowed_bytes);
        Self { gas: self.gas.min(gas_allowance), memory_bytes, ..*self }
    }

    /// Returns whether `fault` can be due to a limit that is lower than in `full`.
    pub fn is_allowance_fault(&self, full: &Self, fault: &Fault) -> bool {
        match fault {
            Fault::Gas(_) => self.gas < full.gas,
            Fault::Memory(_) => self.memory_bytes < full.memory_bytes,
            Fault::OutputBytes(_) => self.output_bytes < full.output_bytes,
            _ => false,
        }
    }
}

/// A deterministic failure of a call. The chain hash covers its text, which must never change.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error("gas limit exceeded: limit={0}")]
    Gas(u64),
    #[error("stack limit exceeded: limit={0}")]
    Stack(u32),
    #[error("memory limit exceeded: limit_bytes={0}")]
    Memory(u64),
    #[error("output size limit exceeded: limit_bytes={0}")]
    OutputBytes(u64),
    #[error("output count limit exceeded: limit={0}")]
    OutputCount(u32),
    #[error("trap: {0}")]
    Trap(&'static str),
    #[error("{0}")]
    Abort(String),
    #[error("{UNKNOWN_TABLE_PREFIX}\"{0}\"")]
    UnknownTable(String),
    /// Depends on the node, so it ends the call and never becomes a rejection.
    #[error(transparent)]
    TableUnavailable(Box<MissingTableData>),
}

impl Fault {
    /// Returns the reason of the rejection. From version 2, a guest's own reason, which can repeat
    /// its input, never has the text by which a shard recognizes a fault other than a panic. From
    /// version 3, its rejection of a message or a timer gets the text of such a fault.
    pub fn describe_rejection(
        &self,
        sandbox_version: FormatVersion,
        cause: Option<InputCause<'_>>,
    ) -> String {
        let Self::Abort(reason) = self else { return self.to_string() };
        match (FaultKind::from_reason_in(sandbox_version, reason), cause) {
            (Some(FaultKind::Panic), _) => reason.clone(),
            (_, Some(cause @ InputCause::Message { .. }))
                if sandbox_version >= FormatVersion::V3 =>
            {
                format_message_prefix(cause).expect("the cause is a message") + reason
            }
            (_, Some(InputCause::Timer { .. })) if sandbox_version >= FormatVersion::V3 => {
                format!("{TIMER_REJECTION_PREFIX}{reason}")
            }
            (Some(_), _) if sandbox_version >= FormatVersion::V2 => format!("rejected: {reason}"),
            _ => reason.clone(),
        }
    }

    /// Returns `None` for a trap that depends on the host, such as a native stack overflow.
    pub fn from_trap(trap: Trap) -> Option<Self> {
        Some(Self::Trap(match trap {
            Trap::UnreachableCodeReached => "unreachable executed",
            Trap::MemoryOutOfBounds => "out-of-bounds memory access",
            Trap::TableOutOfBounds => "out-of-bounds table access",
            Trap::IndirectCallToNull => "indirect call to a null element",
            Trap::BadSignature => "indirect call type mismatch",
            Trap::IntegerOverflow => "integer overflow",
            Trap::IntegerDivisionByZero => "integer division by zero",
            Trap::BadConversionToInteger => "invalid conversion to an integer",
            _ => return None,
        }))
    }
}

pub struct CallContext {
    /// A header of the caller's choice, the argument, then each output after its 32-bit length.
    pub transcript: Vec<u8>,
    pub argument_range: Range<usize>,
    /// Present if each `read` copies the next chunk of the argument.
    pub next_chunk_start: Option<usize>,
    pub output_count: u32,
    pub budget: Budget,
    pub undo_log: UndoLog,
    /// The undo cursor when the call ended.
    pub undo_cursor: u32,
    pub effects: EffectContext,
    pub tables: Option<TableContext>,
    /// Whether a `memory.grow` has exceeded the module's own maximum.
    pub has_refused_growth: bool,
}

impl CallContext {
    pub fn list_outputs(&self) -> impl Iterator<Item = &[u8]> {
        let mut remainder = &self.transcript[self.argument_range.end..];
        std::iter::from_fn(move || {
            let (length, tail) = remainder.split_first_chunk()?;
            let output;
            (output, remainder) = tail.split_at(u32::from_le_bytes(*length) as usize);
            Some(output)
        })
    }

    /// Returns the reason that the guest emitted before executing `unreachable`.
    pub fn find_abort_reason(&self) -> Option<String> {
        parse_message(self.list_outputs().last()?, ABORT_PREFIX)
    }

    /// Returns the message with input values that the guest emitted before its reason.
    pub fn find_abort_detail(&self) -> Option<String> {
        let index = self.output_count.checked_sub(2)?;
        parse_message(self.list_outputs().nth(index as usize)?, DETAIL_PREFIX)
    }

    /// Returns the part of `transcript` that the next `read` copies.
    #[inline]
    pub fn get_readable_range(&self) -> Range<usize> {
        match self.next_chunk_start {
            None => self.argument_range.clone(),
            Some(start) => start..self.argument_range.end.min(start + ARGUMENT_CHUNK_BYTES),
        }
    }

    /// Handles an `output` that exceeds a limit. From version 2, a rejection needs no room.
    #[cold]
    fn refuse_output(&self, output: &[u8], fault: Fault) -> wasmtime::Result<()> {
        match self.budget.sandbox_version {
            FormatVersion::V1 => Err(fault.into()),
            _ if output.starts_with(DETAIL_PREFIX) => Ok(()),
            _ => Err(parse_message(output, ABORT_PREFIX).map_or(fault, Fault::Abort).into()),
        }
    }

    /// Checks that there is room for one more output or effect of `size_bytes`.
    #[inline]
    pub fn check_output_limits(&self, size_bytes: usize) -> Result<(), Fault> {
        if self.output_count + self.effects.count >= self.budget.output_count {
            return Err(Fault::OutputCount(self.budget.output_count));
        }
        let framing_bytes = self.argument_range.end + self.output_count as usize * LENGTH_BYTES;
        let used_bytes = self.transcript.len() - framing_bytes + self.effects.message_bytes;
        if (used_bytes + size_bytes) as u64 > self.budget.output_bytes {
            return Err(Fault::OutputBytes(self.budget.output_bytes));
        }
        Ok(())
    }

    #[inline]
    fn append_output(&mut self, output: &[u8]) -> wasmtime::Result<()> {
        if let Err(fault) = self.check_output_limits(output.len()) {
            return self.refuse_output(output, fault);
        }
        let size_bytes = self.transcript.len() + LENGTH_BYTES + output.len();
        if size_bytes > self.transcript.capacity() {
            check_monitor(|monitor| monitor.reserve_memory(size_bytes))?;
        }
        self.transcript.try_reserve(LENGTH_BYTES + output.len())?;
        self.transcript.extend_from_slice(&(output.len() as u32).to_le_bytes());
        self.transcript.extend_from_slice(output);
        self.output_count += 1;
        Ok(())
    }
}

fn parse_message(record: &[u8], prefix: &[u8]) -> Option<String> {
    let message = record.strip_prefix(prefix)?;
    Some(String::from_utf8_lossy(&message[..message.len().min(MAX_ABORT_REASON_BYTES)]).into())
}

thread_local! {
    static IDLE_CONTEXT: Cell<Option<Box<CallContext>>> = const { Cell::new(None) };
}

/// The thread's context for the duration of one call. Empty only while a store holds the context.
pub struct Call(pub Option<Box<CallContext>>);

impl Call {
    #[inline]
    pub fn new(header: &[u8], argument: &[u8], budget: Budget) -> Result<Self, RuntimeError> {
        let mut context = match IDLE_CONTEXT.take() {
            Some(context) => context,
            None => Box::new(CallContext {
                transcript: Vec::new(),
                argument_range: 0..0,
                next_chunk_start: None,
                output_count: 0,
                budget,
                undo_log: UndoLog::new()?,
                undo_cursor: 0,
                effects: EffectContext::default(),
                tables: None,
                has_refused_growth: false,
            }),
        };
        context.transcript.extend_from_slice(header);
        context.transcript.extend_from_slice(argument);
        context.argument_range = header.len()..context.transcript.len();
        context.next_chunk_start = None;
        context.output_count = 0;
        context.has_refused_growth = false;
        context.budget = budget;
        Ok(Self(Some(context)))
    }
}

impl Deref for Call {
    type Target = CallContext;

    #[inline]
    fn deref(&self) -> &CallContext {
        self.0.as_ref().expect("the store returned the context")
    }
}

impl DerefMut for Call {
    #[inline]
    fn deref_mut(&mut self) -> &mut CallContext {
        self.0.as_mut().expect("the store returned the context")
    }
}

impl Drop for Call {
    #[inline]
    fn drop(&mut self) {
        if let Some(context) = &mut self.0 {
            context.transcript.clear();
            context.transcript.shrink_to(RETAINED_TRANSCRIPT_BYTES);
            context.undo_log.clear_images();
            context.effects.clear();
        }
        IDLE_CONTEXT.set(self.0.take());
    }
}

/// The data of an executor's store.
pub struct HostState {
    /// Present during a call.
    pub context: Option<Box<CallContext>>,
    pub binding: MemoryBinding,
    pub table_window: TableWindow,
}

impl ResourceLimiter for HostState {
    fn memory_growing(
        &mut self,
        current: usize,
        desired: usize,
        maximum: Option<usize>,
    ) -> wasmtime::Result<bool> {
        let limit_bytes =
            self.context.as_ref().map_or(u64::MAX, |context| context.budget.memory_bytes);
        let maximum = maximum.unwrap_or(usize::MAX);
        if desired.min(maximum) as u64 > limit_bytes {
            return Err(Fault::Memory(limit_bytes).into());
        }
        // All instances share the undo arena.
        if desired <= maximum && (current, desired, maximum) != (0, ARENA_BYTES, ARENA_BYTES) {
            check_monitor(|monitor| monitor.reserve_memory(desired))?;
        }
        if let Some(context) = &mut self.context {
            context.has_refused_growth |= desired > maximum;
        }
        // Growth past the module's own maximum returns -1, as WebAssembly specifies.
        Ok(desired <= maximum)
    }

    /// Propagates a failed host allocation, which the guest would otherwise see as -1.
    fn memory_grow_failed(&mut self, error: wasmtime::Error) -> wasmtime::Result<()> {
        Err(error)
    }

    fn table_growing(&mut self, _: usize, _: usize, _: Option<usize>) -> wasmtime::Result<bool> {
        Ok(true)
    }
}

#[inline]
pub fn split_caller<'a>(
    caller: &'a mut Caller<'_, HostState>,
) -> wasmtime::Result<(&'a mut [u8], &'a mut CallContext)> {
    let create_error = || wasmtime::format_err!("the module called the host outside a dispatch");
    let state = caller.data_mut();
    // SAFETY: a host function is the caller, and the result borrows the store exclusively.
    let memory = unsafe { state.binding.get_memory() }.ok_or_else(create_error)?.get_bytes_mut();
    Ok((memory, state.context.as_deref_mut().ok_or_else(create_error)?))
}

#[inline]
pub fn check_range(memory: &[u8], pointer: u32, length: usize) -> Result<Range<usize>, Trap> {
    let range = pointer as usize..pointer as usize + length;
    if range.end <= memory.len() { Ok(range) } else { Err(Trap::MemoryOutOfBounds) }
}

/// Copies `source` to the guest, and returns the new undo cursor.
#[inline]
pub fn write_bytes(
    memory: &mut [u8],
    undo_log: &mut UndoLog,
    source: &[u8],
    (pointer, cursor): (u32, u32),
) -> wasmtime::Result<u32> {
    let range = check_range(memory, pointer, source.len())?;
    let cursor = undo_log.save_range(memory, range.clone(), cursor)?;
    memory[range].copy_from_slice(source);
    Ok(cursor)
}

fn read_argument(
    mut caller: Caller<'_, HostState>,
    pointer: u32,
    cursor: u32,
) -> wasmtime::Result<u32> {
    let (memory, context) = split_caller(&mut caller)?;
    let source = context.get_readable_range();
    context.next_chunk_start = context.next_chunk_start.and(Some(source.end));
    write_bytes(memory, &mut context.undo_log, &context.transcript[source], (pointer, cursor))
}

fn emit_output(
    mut caller: Caller<'_, HostState>,
    pointer: u32,
    length: u32,
) -> wasmtime::Result<()> {
    let (memory, context) = split_caller(&mut caller)?;
    context.append_output(&memory[check_range(memory, pointer, length as usize)?])
}

fn save_range(
    mut caller: Caller<'_, HostState>,
    pointer: u32,
    length: u32,
    cursor: u32,
) -> wasmtime::Result<u32> {
    let (memory, context) = split_caller(&mut caller)?;
    let range = check_range(memory, pointer, length as usize)?;
    Ok(context.undo_log.save_range(memory, range, cursor)?)
}

fn flush_undo(mut caller: Caller<'_, HostState>, cursor: u32) -> wasmtime::Result<u32> {
    let (memory, context) = split_caller(&mut caller)?;
    Ok(context.undo_log.flush_slot(memory, cursor)?)
}

pub fn create_linker(engine: &Engine) -> wasmtime::Result<Linker<HostState>> {
    let mut linker = Linker::new(engine);
    linker.func_wrap(HOST_MODULE, HostFunction::Read.get_name(), read_argument)?;
    linker.func_wrap(HOST_MODULE, HostFunction::Emit.get_name(), emit_output)?;
    linker.func_wrap(HOST_MODULE, HostFunction::SaveRange.get_name(), save_range)?;
    linker.func_wrap(HOST_MODULE, HostFunction::FlushUndo.get_name(), flush_undo)?;
    effects::link_functions(&mut linker)?;
    tables::link_functions(&mut linker)?;
    Ok(linker)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::{CallMonitor, program::compute_state_budget, run_monitored};

    const GRANTED_BYTES: usize = 4 << 20;

    struct LimitedMonitor;

    impl CallMonitor for LimitedMonitor {
        fn is_cancelled(&self) -> bool {
            false
        }

        fn reserve_memory(&self, size_bytes: usize) -> bool {
            size_bytes <= GRANTED_BYTES
        }
    }

    #[test]
    fn outputs_grow_only_within_the_monitors_reservation() {
        let mut call = Call::new(&[], &[], compute_state_budget(&Default::default(), 0)).unwrap();
        run_monitored(Arc::new(LimitedMonitor), || while call.append_output(&[0; 1000]).is_ok() {});
        let capacity = call.transcript.capacity();
        assert!((GRANTED_BYTES..=2 * GRANTED_BYTES).contains(&capacity), "capacity={capacity}");
    }
}
