//! The application's shared tables. `apply` and `handle_timer` can read them.

use serde::de::DeserializeOwned;

use crate::Outputs;

/// A value up to this size takes one call of the host, and no allocation.
const STACK_VALUE_BYTES: usize = 256;

#[cfg(target_arch = "wasm32")]
mod host {
    #[link(wasm_import_module = "tailfold")]
    unsafe extern "C" {
        pub fn lookup(
            table: *const u8,
            table_length: usize,
            key: *const u8,
            key_length: usize,
            value: *mut u8,
            value_capacity: usize,
        ) -> isize;
        /// The host only reads, and traps on a range outside the memory.
        pub safe fn open_raw_table(table: *const u8, table_length: usize) -> u32;
        pub fn read_raw_table(offset: u32, pointer: *mut u8, length: usize);
        pub safe fn load_raw_u8(offset: u32) -> u32;
        pub safe fn load_raw_u32(offset: u32) -> u32;
        pub safe fn load_raw_u64(offset: u32) -> u64;
    }
}

/// A table that does not exist pauses the workload. In a native test, it panics.
impl Outputs {
    /// Copies the start of the value to `buffer`, and returns its whole length.
    fn copy_value(&self, table: &str, key: &[u8], buffer: &mut [u8]) -> Option<usize> {
        #[cfg(target_arch = "wasm32")]
        {
            let (pointer, capacity) = (buffer.as_mut_ptr(), buffer.len());
            // SAFETY: the host writes at most `capacity` bytes.
            let length = unsafe {
                host::lookup(
                    table.as_ptr(),
                    table.len(),
                    key.as_ptr(),
                    key.len(),
                    pointer,
                    capacity,
                )
            };
            length.try_into().ok()
        }
        #[cfg(not(target_arch = "wasm32"))]
        {
            let value = self.test_host.tables.get_rows(table).find_value(key)?;
            let length = value.len().min(buffer.len());
            buffer[..length].copy_from_slice(&value[..length]);
            Some(value.len())
        }
    }

    fn read_value<T>(
        &self,
        table: &str,
        key: &[u8],
        consume: impl FnOnce(&[u8]) -> T,
    ) -> Option<T> {
        let (mut stack_buffer, mut heap_buffer) = ([0; STACK_VALUE_BYTES], Vec::new());
        let length = self.copy_value(table, key, &mut stack_buffer)?;
        Some(consume(stack_buffer.get(..length).unwrap_or_else(|| {
            heap_buffer.resize(length, 0);
            self.copy_value(table, key, &mut heap_buffer);
            &heap_buffer
        })))
    }

    pub fn contains_key(&self, table: &str, key: impl AsRef<[u8]>) -> bool {
        self.copy_value(table, key.as_ref(), &mut []).is_some()
    }

    /// Returns the row of `key`, which is a JSON object.
    pub fn lookup(&self, table: &str, key: impl AsRef<[u8]>) -> Option<Vec<u8>> {
        self.read_value(table, key.as_ref(), <[u8]>::to_vec)
    }

    /// Returns the parsed row of `key`.
    ///
    /// # Panics
    ///
    /// If the row is not a `T`. That is no error of the input's producer, so it opens a fault.
    pub fn lookup_json<T: DeserializeOwned>(
        &self,
        table: &str,
        key: impl AsRef<[u8]>,
    ) -> Option<T> {
        self.read_value(table, key.as_ref(), |value| {
            serde_json::from_slice(value).unwrap_or_else(|error| {
                panic!("a row does not have the expected type: {table}: {error}")
            })
        })
    }

    /// Opens a table that was published with `--format raw`. One is open at a time.
    pub fn open_raw_table(&mut self, table: &str) -> RawTable<'_> {
        #[cfg(target_arch = "wasm32")]
        let (size_bytes, bytes) =
            (host::open_raw_table(table.as_ptr(), table.len()), Default::default());
        #[cfg(not(target_arch = "wasm32"))]
        let bytes = self.test_host.tables.get_bytes(table);
        #[cfg(not(target_arch = "wasm32"))]
        let size_bytes = bytes.len() as u32;
        RawTable { size_bytes, bytes }
    }
}

/// A table of bytes, such as a model. Its numbers are little-endian, at any offset. Reading one is a
/// load instruction, and a read past the end traps.
#[derive(Clone, Copy)]
pub struct RawTable<'a> {
    size_bytes: u32,
    #[cfg(not(target_arch = "wasm32"))]
    bytes: &'a [u8],
    #[cfg(target_arch = "wasm32")]
    bytes: std::marker::PhantomData<&'a [u8]>,
}

impl RawTable<'_> {
    pub fn get_size_bytes(self) -> u32 {
        self.size_bytes
    }

    /// Fills `buffer` with the bytes from `offset` on. It calls the host, so it suits longer ranges.
    pub fn read_bytes(self, offset: u32, buffer: &mut [u8]) {
        #[cfg(target_arch = "wasm32")]
        // SAFETY: the host writes exactly `buffer.len()` bytes.
        unsafe {
            host::read_raw_table(offset, buffer.as_mut_ptr(), buffer.len());
        }
        #[cfg(not(target_arch = "wasm32"))]
        buffer.copy_from_slice(&self.bytes[offset as usize..][..buffer.len()]);
    }

    #[cfg(not(target_arch = "wasm32"))]
    fn read_array<const N: usize>(self, offset: u32) -> [u8; N] {
        let mut array = [0; N];
        self.read_bytes(offset, &mut array);
        array
    }

    #[inline]
    pub fn read_u8(self, offset: u32) -> u8 {
        #[cfg(target_arch = "wasm32")]
        return host::load_raw_u8(offset) as u8;
        #[cfg(not(target_arch = "wasm32"))]
        u8::from_le_bytes(self.read_array(offset))
    }

    #[inline]
    pub fn read_u32(self, offset: u32) -> u32 {
        #[cfg(target_arch = "wasm32")]
        return host::load_raw_u32(offset);
        #[cfg(not(target_arch = "wasm32"))]
        u32::from_le_bytes(self.read_array(offset))
    }

    /// Reads consecutive numbers, such as a tree's node, without the overflow checks of their offsets.
    #[inline]
    pub fn read_u32_array<const N: usize>(self, offset: u32) -> [u32; N] {
        // A table has at most 2 GiB, so an earlier read traps before an offset wraps.
        std::array::from_fn(|index| self.read_u32(offset.wrapping_add(4 * index as u32)))
    }

    #[inline]
    pub fn read_u64(self, offset: u32) -> u64 {
        #[cfg(target_arch = "wasm32")]
        return host::load_raw_u64(offset);
        #[cfg(not(target_arch = "wasm32"))]
        u64::from_le_bytes(self.read_array(offset))
    }

    #[inline]
    pub fn read_f32(self, offset: u32) -> f32 {
        f32::from_bits(self.read_u32(offset))
    }

    #[inline]
    pub fn read_f64(self, offset: u32) -> f64 {
        f64::from_bits(self.read_u64(offset))
    }
}
