//! The tails of all workloads, in pages, so that the table grows without copying.

use crate::record::Tails;

const WORKLOADS_PER_PAGE: usize = 256;

#[derive(Default)]
pub(crate) struct TailTable {
    pages: Vec<Box<[Tails]>>,
    len: u32,
}

impl TailTable {
    pub fn len(&self) -> u32 {
        self.len
    }

    #[inline]
    pub fn get_tails(&self, workload: u32) -> Tails {
        let page = self.pages.get(workload as usize / WORKLOADS_PER_PAGE);
        page.map_or_else(Tails::default, |page| page[workload as usize % WORKLOADS_PER_PAGE])
    }

    #[inline]
    pub fn set_tails(&mut self, workload: u32, tails: Tails) {
        let page_index = workload as usize / WORKLOADS_PER_PAGE;
        while self.pages.len() <= page_index {
            self.pages.push(vec![Tails::default(); WORKLOADS_PER_PAGE].into());
        }
        self.pages[page_index][workload as usize % WORKLOADS_PER_PAGE] = tails;
        self.len = self.len.max(workload + 1);
    }
}
