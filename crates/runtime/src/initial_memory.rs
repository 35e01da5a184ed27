//! A program's memory after its start function. Snapshots and sparse memories are relative to it.

use crate::{
    PAGE_BYTES, RuntimeError,
    executor::CompiledModule,
    memory::GuestMemory,
    region::{ZERO_PAGE, is_zero_page},
};

pub type Page = [u8; PAGE_BYTES];

pub struct InitialMemory {
    /// `None` is a zero page.
    pages: Vec<Option<Box<Page>>>,
    /// The indexes of the pages that differ from the module's data image.
    written_pages: Vec<usize>,
    constant_bytes: usize,
}

impl InitialMemory {
    pub fn new(module: &CompiledModule, started: &GuestMemory) -> Result<Self, RuntimeError> {
        let image = module.create_memory()?;
        let (image_pages, pages) =
            (image.get_bytes().as_chunks().0, started.get_bytes().as_chunks().0);
        let is_written =
            |index: &usize| pages[*index] != *image_pages.get(*index).unwrap_or(&ZERO_PAGE);
        Ok(Self {
            pages: pages
                .iter()
                .map(|page| (!is_zero_page(page)).then(|| Box::new(*page)))
                .collect(),
            constant_bytes: pages.iter().filter(|page| !is_zero_page(*page)).count() * PAGE_BYTES,
            written_pages: (0..pages.len()).filter(is_written).collect(),
        })
    }

    pub fn get_size_bytes(&self) -> usize {
        self.pages.len() * PAGE_BYTES
    }

    /// Returns the RAM that a copy takes if it shares nothing.
    pub fn get_constant_bytes(&self) -> usize {
        self.constant_bytes
    }

    /// A page past the end is zero.
    #[inline]
    pub fn get_page(&self, index: usize) -> &Page {
        self.pages.get(index).and_then(Option::as_deref).unwrap_or(&ZERO_PAGE)
    }

    /// Returns a copy that shares the unchanged pages of the data image.
    pub fn create_copy(&self, module: &CompiledModule) -> Result<GuestMemory, RuntimeError> {
        let mut memory = module.create_memory()?;
        memory.set_size(self.get_size_bytes())?;
        let pages = memory.get_bytes_mut().as_chunks_mut().0;
        self.written_pages.iter().for_each(|index| pages[*index] = *self.get_page(*index));
        Ok(memory)
    }
}
