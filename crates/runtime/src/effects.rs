//! The host functions for timers, messages and a workload's own key.

use tailfold_module::format::{HOST_MODULE, HostFunction};
use tailfold_protocol::{
    Timestamp,
    codec::encode_into,
    effect::{Effect, InputCause, TimerId},
    limits::{MAX_KEY_BYTES, MAX_NAME_BYTES},
};
use wasmtime::{Caller, Linker};

use crate::{
    Program,
    call::{CallContext, Fault, HostState, check_range, split_caller, write_bytes},
};

/// The part of a call's context that only these host functions use.
#[derive(Default)]
pub struct EffectContext {
    /// Present while the call folds an input.
    program: Option<Program>,
    /// `None` in a start function, whose result all workloads share.
    key: Option<WorkloadKey>,
    sender: Vec<u8>,
    timer_id: u64,
    /// Concatenated [`Effect`] encodings.
    pub encoded: Vec<u8>,
    /// What the effects count toward the output limits.
    pub count: u32,
    pub message_bytes: usize,
}

/// Empty until the caller of the runtime sets it.
pub type WorkloadKey = std::sync::Arc<str>;

impl EffectContext {
    pub fn set_key(&mut self, key: &WorkloadKey) {
        self.key = Some(key.clone());
    }

    pub fn begin_input(
        &mut self,
        program: &Program,
        key: &WorkloadKey,
        cause: Option<InputCause<'_>>,
    ) {
        self.set_key(key);
        self.program = Some(program.clone());
        match cause {
            Some(InputCause::Timer { timer_id, .. }) => self.timer_id = timer_id.0,
            Some(InputCause::Message { app, key, .. }) => {
                [app, "/", key]
                    .iter()
                    .for_each(|part| self.sender.extend_from_slice(part.as_bytes()));
            }
            _ => {}
        }
    }

    #[inline]
    pub fn clear(&mut self) {
        if self.key.take().is_some() {
            (self.program, self.count, self.message_bytes) = (None, 0, 0);
            self.sender.clear();
            self.encoded.clear();
        }
    }

    fn get_program(&self) -> Result<&Program, Fault> {
        self.program
            .as_ref()
            .ok_or(Fault::Trap("timers and messages need `apply` or `handle_timer`"))
    }
}

fn record_effect(
    context: &mut CallContext,
    effect: Effect<'_>,
    size_bytes: usize,
) -> wasmtime::Result<()> {
    context.effects.get_program()?;
    context.check_output_limits(size_bytes)?;
    let effects = &mut context.effects;
    encode_into(&effect, &mut effects.encoded);
    effects.count += 1;
    effects.message_bytes += size_bytes;
    Ok(())
}

fn set_timer(
    mut caller: Caller<'_, HostState>,
    timer_id: u64,
    deadline_us: i64,
) -> wasmtime::Result<()> {
    let effect = Effect::SetTimer { timer_id: TimerId(timer_id), deadline: Timestamp(deadline_us) };
    record_effect(split_caller(&mut caller)?.1, effect, 0)
}

fn cancel_timer(mut caller: Caller<'_, HostState>, timer_id: u64) -> wasmtime::Result<()> {
    record_effect(
        split_caller(&mut caller)?.1,
        Effect::CancelTimer { timer_id: TimerId(timer_id) },
        0,
    )
}

fn parse_name(bytes: &[u8], max_bytes: usize) -> Option<&str> {
    let name = (bytes.len() <= max_bytes).then(|| str::from_utf8(bytes).ok())??;
    (!matches!(name, "" | "." | "..")).then_some(name)
}

fn send_message(
    mut caller: Caller<'_, HostState>,
    app_pointer: u32,
    app_length: u32,
    key_pointer: u32,
    key_length: u32,
    data_pointer: u32,
    data_length: u32,
) -> wasmtime::Result<()> {
    let (memory, context) = split_caller(&mut caller)?;
    let read_bytes = |pointer, length: u32| {
        check_range(memory, pointer, length as usize).map(|range| &memory[range])
    };
    let deployment = context.effects.get_program()?.get_deployment();
    let app = parse_name(read_bytes(app_pointer, app_length)?, MAX_NAME_BYTES)
        .filter(|app| deployment.can_send_to(app))
        .ok_or(Fault::Trap(
            "send to an application that the deployment's --send-to does not permit",
        ))?;
    let key = parse_name(read_bytes(key_pointer, key_length)?, MAX_KEY_BYTES).ok_or(
        Fault::Trap("send to a key that is empty, `.`, `..`, not UTF-8 or above 256 bytes"),
    )?;
    let data = read_bytes(data_pointer, data_length)?;
    record_effect(context, Effect::Send { app, key, data }, key.len() + data.len())
}

fn read_key(
    mut caller: Caller<'_, HostState>,
    pointer: u32,
    cursor: u32,
) -> wasmtime::Result<(u32, u32)> {
    let (memory, context) = split_caller(&mut caller)?;
    let key = context.effects.key.as_ref().ok_or(Fault::Trap("a start function has no key"))?;
    wasmtime::ensure!(!key.is_empty(), "Workload::set_key was not called");
    Ok((
        key.len() as u32,
        write_bytes(memory, &mut context.undo_log, key.as_bytes(), (pointer, cursor))?,
    ))
}

fn read_sender(
    mut caller: Caller<'_, HostState>,
    pointer: u32,
    cursor: u32,
) -> wasmtime::Result<(u32, u32)> {
    let (memory, context) = split_caller(&mut caller)?;
    let sender = &context.effects.sender;
    Ok((
        sender.len() as u32,
        write_bytes(memory, &mut context.undo_log, sender, (pointer, cursor))?,
    ))
}

fn get_timer_id(mut caller: Caller<'_, HostState>) -> wasmtime::Result<u64> {
    Ok(split_caller(&mut caller)?.1.effects.timer_id)
}

pub fn link_functions(linker: &mut Linker<HostState>) -> wasmtime::Result<()> {
    linker.func_wrap(HOST_MODULE, HostFunction::SetTimer.get_name(), set_timer)?;
    linker.func_wrap(HOST_MODULE, HostFunction::CancelTimer.get_name(), cancel_timer)?;
    linker.func_wrap(HOST_MODULE, HostFunction::Send.get_name(), send_message)?;
    linker.func_wrap(HOST_MODULE, HostFunction::ReadKey.get_name(), read_key)?;
    linker.func_wrap(HOST_MODULE, HostFunction::ReadSender.get_name(), read_sender)?;
    linker.func_wrap(HOST_MODULE, HostFunction::GetTimerId.get_name(), get_timer_id)?;
    Ok(())
}
