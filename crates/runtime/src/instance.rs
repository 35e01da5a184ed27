//! One guest's state, which is its memory and its mutable globals, and the transactions on it.

use std::borrow::Cow;

use tailfold_module::format::Entry;

use crate::{
    PAGE_BYTES, Program, RuntimeError,
    call::Call,
    executor::CallResult,
    initial_memory::Page,
    memory::GuestMemory,
    monitor::check_monitor,
    prefetch::WorkingSet,
    sparse::{ScratchMemory, SparseMemory},
};

/// Of this much of a dense memory, about a quarter is resident. The rest is unused stack and heap,
/// and shared constants.
const PARTLY_RESIDENT_BYTES: usize = 256 << 10;

/// A memory starts sparse, and becomes dense for good when it outgrows that form.
enum Memory {
    /// Has the thread's scratch memory from a call until its commit or rollback.
    Sparse(SparseMemory, Option<Box<ScratchMemory>>),
    Dense(GuestMemory, WorkingSet),
}

pub struct Instance {
    program: Program,
    memory: Memory,
    /// `None` stands for the initial values, which a stack pointer has between calls.
    globals: Option<Vec<u128>>,
}

impl Instance {
    /// Returns the program's initial state, with its memory grown to `memory_bytes`.
    pub fn new(program: &Program, memory_bytes: usize) -> Result<Self, RuntimeError> {
        check_monitor(|monitor| monitor.reserve_memory(memory_bytes))?;
        let memory = Memory::Sparse(SparseMemory::new(memory_bytes), None);
        Ok(Self { program: program.clone(), memory, globals: None })
    }

    #[inline]
    pub fn get_program(&self) -> &Program {
        &self.program
    }

    /// `program` has the same module, and therefore the same initial state.
    pub fn set_program(&mut self, program: &Program) {
        let get_hash = |program: &Program| program.get_deployment().module_hash;
        assert_eq!(get_hash(program), get_hash(&self.program));
        self.program = program.clone();
    }

    pub fn try_clone(&self) -> Result<Self, RuntimeError> {
        let mut copy = Self::new(&self.program, self.get_memory_bytes())?;
        for index in 0..self.get_memory_bytes() / PAGE_BYTES {
            if let Some(page) = self.read_changed_page(index) {
                copy.write_page(index, &page.as_chunks().0[0])?;
            }
        }
        copy.globals.clone_from(&self.globals);
        Ok(copy)
    }

    #[inline]
    pub fn prefetch_lines(&self) {
        match &self.memory {
            Memory::Sparse(memory, _) => memory.prefetch_lines(),
            Memory::Dense(memory, working_set) => working_set.prefetch_lines(memory.get_bytes()),
        }
    }

    /// The caller must then commit `call`, roll it back, or drop the instance.
    #[inline]
    pub fn run_call(
        &mut self,
        call: &mut Call,
        entry: Entry,
        offset: u64,
        timestamp_us: i64,
    ) -> Result<CallResult, RuntimeError> {
        let program = &self.program;
        let mut thread_state = program.borrow_thread_state()?;
        thread_state.executor.set_globals(self.get_globals())?;
        let memory = match &mut self.memory {
            Memory::Sparse(memory, borrowed) => {
                let mut scratch = match thread_state.scratch.take() {
                    Some(scratch) => scratch,
                    None => Box::new(ScratchMemory::new(program.create_memory()?)),
                };
                scratch.load_lines(program.get_initial_memory(), memory)?;
                &mut borrowed.insert(scratch).memory
            }
            Memory::Dense(memory, _) => memory,
        };
        thread_state.executor.run_call(memory, call, entry, offset, timestamp_us)
    }

    /// Keeps the writes of `call`, which is the thread's latest one.
    #[inline]
    pub fn commit_call(&mut self, call: &mut Call) -> Result<(), RuntimeError> {
        let mut thread_state = self.program.borrow_thread_state()?;
        let globals = thread_state.executor.get_globals();
        if globals != self.get_globals() {
            globals.clone_into(self.globals.get_or_insert_default());
        }
        match &mut self.memory {
            Memory::Sparse(memory, borrowed) => {
                let mut scratch = borrowed.take().expect("a call has run");
                match scratch.store_writes(self.program.get_initial_memory(), call, memory)? {
                    true => thread_state.scratch = Some(scratch),
                    false => {
                        self.memory = Memory::Dense(scratch.into_dense(), WorkingSet::default())
                    }
                }
            }
            Memory::Dense(memory, working_set) => {
                working_set.sample_call(call, memory.get_bytes().len())?
            }
        }
        Ok(())
    }

    fn get_call_memory(&mut self) -> &mut GuestMemory {
        match &mut self.memory {
            Memory::Sparse(_, borrowed) => &mut borrowed.as_mut().expect("a call has run").memory,
            Memory::Dense(memory, _) => memory,
        }
    }

    /// Completes the page images in the undo log of `call`, before its commit.
    pub fn flush_undo_log(&mut self, call: &mut Call) -> Result<(), RuntimeError> {
        let cursor = call.undo_cursor;
        call.undo_cursor = call.undo_log.flush_slot(self.get_call_memory().get_bytes(), cursor)?;
        Ok(())
    }

    /// Restores the memory, its size and the globals to their values before `call`.
    pub fn roll_back(&mut self, call: &mut Call) -> Result<(), RuntimeError> {
        self.flush_undo_log(call)?;
        self.get_call_memory().roll_back(&call.undo_log);
        if let Memory::Sparse(_, borrowed) = &mut self.memory {
            self.program.borrow_thread_state()?.scratch = borrowed.take();
        }
        Ok(())
    }

    #[inline]
    pub fn get_memory_bytes(&self) -> usize {
        match &self.memory {
            Memory::Sparse(memory, _) => memory.get_size_bytes(),
            Memory::Dense(memory, _) => memory.get_bytes().len(),
        }
    }

    #[inline]
    pub fn estimate_resident_bytes(&self) -> usize {
        match &self.memory {
            Memory::Sparse(memory, _) => memory.get_allocated_bytes(),
            Memory::Dense(memory, _) => {
                let size_bytes = memory.get_bytes().len();
                let unused_bytes = size_bytes.min(PARTLY_RESIDENT_BYTES) / 4 * 3;
                (size_bytes - unused_bytes.max(memory.get_shared_bytes())).max(PAGE_BYTES)
            }
        }
    }

    /// Returns the page with `index`, or `None` if it has its initial content.
    pub fn read_changed_page(&self, index: usize) -> Option<Cow<'_, [u8]>> {
        let initial = self.program.get_initial_memory();
        match &self.memory {
            Memory::Sparse(memory, _) => memory.read_page(initial, index).map(Cow::Owned),
            Memory::Dense(memory, _) => {
                let page: &Page = &memory.get_bytes().as_chunks().0[index];
                (page != initial.get_page(index)).then_some(Cow::Borrowed(page))
            }
        }
    }

    /// `index` must be within the memory.
    pub fn write_page(&mut self, index: usize, page: &Page) -> Result<(), RuntimeError> {
        match &mut self.memory {
            Memory::Sparse(memory, _) => {
                memory.write_page(self.program.get_initial_memory(), index, page);
                if memory.exceeds_line_limit(self.program.get_initial_memory()) {
                    let mut dense = self.program.create_memory()?;
                    memory.copy_to(&mut dense)?;
                    self.memory = Memory::Dense(dense, WorkingSet::default());
                }
            }
            Memory::Dense(memory, _) => memory.get_bytes_mut().as_chunks_mut().0[index] = *page,
        }
        Ok(())
    }

    /// Sets the pages from `first_index`, which are within the memory, to their initial content XOR
    /// `differences`.
    pub fn write_differences(
        &mut self,
        first_index: usize,
        differences: &[Page],
    ) -> Result<(), RuntimeError> {
        let (program, mut is_populated) = (self.program.clone(), false);
        let end = (first_index + differences.len()) * PAGE_BYTES;
        for (index, difference) in (first_index..).zip(differences) {
            if let Memory::Dense(memory, _) = &mut self.memory
                && !std::mem::replace(&mut is_populated, true)
            {
                memory.populate_range(index * PAGE_BYTES..end);
            }
            let sources = program.get_initial_memory().get_page(index).iter().zip(difference);
            self.edit_page(index, |page| {
                page.iter_mut().zip(sources).for_each(|(byte, (old, bits))| *byte = old ^ bits);
            })?;
        }
        Ok(())
    }

    /// `index` must be within the memory.
    #[inline]
    pub fn edit_page(
        &mut self,
        index: usize,
        edit: impl FnOnce(&mut Page),
    ) -> Result<(), RuntimeError> {
        if let Memory::Dense(memory, _) = &mut self.memory {
            edit(&mut memory.get_bytes_mut().as_chunks_mut().0[index]);
            return Ok(());
        }
        let mut page = *self.program.get_initial_memory().get_page(index);
        self.read_changed_page(index)
            .into_iter()
            .for_each(|changed| page.copy_from_slice(&changed));
        edit(&mut page);
        self.write_page(index, &page)
    }

    /// Extends the memory with zeros to `memory_bytes`.
    pub fn grow_memory(&mut self, memory_bytes: usize) -> Result<(), RuntimeError> {
        assert!(
            memory_bytes >= self.get_memory_bytes(),
            "a memory shrinks to {memory_bytes} bytes"
        );
        check_monitor(|monitor| monitor.reserve_memory(memory_bytes))?;
        match &mut self.memory {
            Memory::Sparse(memory, _) => memory.grow_to(memory_bytes),
            Memory::Dense(memory, _) => memory.set_size(memory_bytes)?,
        }
        Ok(())
    }

    /// Returns the bits of each mutable guest global.
    #[inline]
    pub fn get_globals(&self) -> &[u128] {
        self.globals.as_deref().unwrap_or(self.program.get_initial_globals())
    }

    pub fn set_globals(&mut self, values: &[u128]) -> Result<(), RuntimeError> {
        let initial = self.program.get_initial_globals();
        if values.len() != initial.len() {
            return Err(RuntimeError::InvalidSnapshot(format!(
                "global_count={}, expected_count={}",
                values.len(),
                initial.len()
            )));
        }
        self.globals = (values != initial).then(|| values.to_vec());
        Ok(())
    }
}
