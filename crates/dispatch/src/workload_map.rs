//! A leader's value for each workload, in pages that are allocated at their first use.

use tailfold_protocol::{WorkloadIndex, prefetch::prefetch_value};

const VALUES_PER_PAGE: usize = 64;

/// Creating, growing or filling it never takes time in proportion to the number of workloads.
#[derive(Default)]
pub struct WorkloadMap<T> {
    pages: Vec<Option<Box<[T; VALUES_PER_PAGE]>>>,
    allocated_count: usize,
}

impl<T: Default> WorkloadMap<T> {
    pub fn get_size_bytes(&self) -> usize {
        self.allocated_count * size_of::<[T; VALUES_PER_PAGE]>()
    }

    /// `None` stands for the default value.
    #[inline]
    pub fn get(&self, index: WorkloadIndex) -> Option<&T> {
        let page = self.pages.get(index.0 as usize / VALUES_PER_PAGE)?.as_ref()?;
        Some(&page[index.0 as usize % VALUES_PER_PAGE])
    }

    #[inline]
    pub fn prefetch_workload(&self, index: WorkloadIndex) {
        self.get(index).into_iter().for_each(prefetch_value);
    }

    /// `index` must be that of an existing workload.
    #[inline]
    pub fn get_or_default(&mut self, index: WorkloadIndex) -> &mut T {
        let page_index = index.0 as usize / VALUES_PER_PAGE;
        if page_index >= self.pages.len() {
            self.pages.resize_with(page_index + 1, || None);
        }
        let create_page = || {
            self.allocated_count += 1;
            Box::new(std::array::from_fn(|_| T::default()))
        };
        &mut self.pages[page_index].get_or_insert_with(create_page)
            [index.0 as usize % VALUES_PER_PAGE]
    }
}
