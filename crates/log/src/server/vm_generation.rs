//! The VM generation counter of a VMClock device, which the hypervisor changes before it resumes
//! the guest from a snapshot. The offsets are those of `struct vmclock_abi` in Linux.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::Path,
    sync::atomic::{AtomicU64, Ordering},
};

use rustix::mm::{MapFlags, ProtFlags, mmap};

const MAGIC: &[u8] = b"VCLK";
const FLAGS_OFFSET: usize = 24;
const COUNTER_PRESENT_FLAG: u64 = 1 << 8;
const COUNTER_OFFSET: usize = 104;
const SIZE_BYTES: usize = COUNTER_OFFSET + size_of::<u64>();

#[derive(Clone, Copy)]
pub struct VmGeneration(&'static AtomicU64);

impl VmGeneration {
    /// Maps the counter until the process exits. Returns `None` if the host exposes none at `path`.
    pub fn open(path: &Path) -> io::Result<Option<Self>> {
        let file = match File::open(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let mut bytes = [0; SIZE_BYTES];
        file.read_exact_at(&mut bytes, 0)?;
        let flags =
            u64::from_le_bytes(*bytes[FLAGS_OFFSET..].first_chunk().expect("the flags fit"));
        if !bytes.starts_with(MAGIC) || flags & COUNTER_PRESENT_FLAG == 0 {
            return Ok(None);
        }
        // SAFETY: The new mapping is page-aligned and never unmapped, and the read above showed that
        // it covers the counter. A relaxed load of one word is valid on read-only memory.
        let counter = unsafe {
            let page = mmap(
                std::ptr::null_mut(),
                SIZE_BYTES,
                ProtFlags::READ,
                MapFlags::SHARED,
                &file,
                0,
            )?;
            &*page.byte_add(COUNTER_OFFSET).cast::<AtomicU64>()
        };
        Ok(Some(Self(counter)))
    }

    pub fn read_counter(self) -> u64 {
        u64::from_le(self.0.load(Ordering::Relaxed))
    }
}
