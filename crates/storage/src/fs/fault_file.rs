//! Disk faults for real processes, which benchmarks and fault tests control through a JSON file.

#![expect(clippy::disallowed_methods, reason = "the simulator has its own file system")]

use std::{
    io::{self, ErrorKind},
    num::NonZero,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};

use parking_lot::Mutex;
use serde::Deserialize;

use super::{File, FileSystem, OsFileSystem, WriteMode};

pub const FAULT_FILE_VARIABLE: &str = "TAILFOLD_DISK_FAULT_FILE";
const RELOAD_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the operating system's file system. If `TAILFOLD_DISK_FAULT_FILE` is set, it injects the
/// faults that the named file describes.
pub fn open_data_file_system() -> Arc<dyn FileSystem> {
    let Some(path) = std::env::var_os(FAULT_FILE_VARIABLE) else { return Arc::new(OsFileSystem) };
    tracing::warn!(?path, "{FAULT_FILE_VARIABLE} is set; disk faults can be injected");
    Arc::new(FaultyFileSystem::new(path.into()))
}

/// The content of the fault file. A missing or malformed file means no fault.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(default)]
struct Faults {
    /// Added to each sync and synchronous write.
    write_delay_ms: u64,
    /// Each sync and synchronous write that starts during a stall waits for its end.
    stall: Option<PeriodicStall>,
    /// The reported free space. A write that would grow a file by more fails.
    available_bytes: Option<u64>,
    fail_sync: bool,
    /// The limit on the writes and syncs of the whole process, like that of a cloud disk.
    max_iops: Option<NonZero<u32>>,
}

/// A stall starts whenever the Unix time plus `phase_ms` is a multiple of `period_ms`.
#[derive(Clone, Copy, Deserialize)]
struct PeriodicStall {
    length_ms: u64,
    period_ms: NonZero<u32>,
    #[serde(default)]
    phase_ms: u32,
}

impl PeriodicStall {
    fn compute_remaining_time(self, unix_time: Duration) -> Duration {
        let time_us = unix_time.as_micros() as u64 + 1000 * u64::from(self.phase_ms);
        let elapsed = Duration::from_micros(time_us % (1000 * u64::from(self.period_ms.get())));
        Duration::from_millis(self.length_ms).saturating_sub(elapsed)
    }
}

impl Faults {
    fn apply_to_sync(self) -> io::Result<()> {
        let stall_time = self.stall.map_or(Duration::ZERO, |stall| {
            stall.compute_remaining_time(UNIX_EPOCH.elapsed().unwrap_or_default())
        });
        std::thread::sleep(stall_time + Duration::from_millis(self.write_delay_ms));
        if self.fail_sync {
            Err(io::Error::other("injected fault: the sync failed"))
        } else {
            Ok(())
        }
    }
}

#[derive(Clone)]
struct FaultyFileSystem {
    fault_path: PathBuf,
    cache: Arc<Mutex<Option<(Instant, Faults)>>>,
    /// The earliest start of the next operation under `max_iops`.
    next_operation_at: Arc<Mutex<Instant>>,
}

impl FaultyFileSystem {
    fn new(fault_path: PathBuf) -> Self {
        Self {
            fault_path,
            cache: Arc::default(),
            next_operation_at: Arc::new(Instant::now().into()),
        }
    }

    fn get_faults(&self) -> Faults {
        let mut cache = self.cache.lock();
        cache.take_if(|(loaded_at, _)| loaded_at.elapsed() >= RELOAD_INTERVAL);
        let load_faults = || {
            let content = std::fs::read(&self.fault_path).unwrap_or_default();
            (Instant::now(), serde_json::from_slice(&content).unwrap_or_default())
        };
        cache.get_or_insert_with(load_faults).1
    }

    fn wait_for_operation(&self, faults: Faults) {
        let Some(max_iops) = faults.max_iops else { return };
        let (mut next_operation_at, now) = (self.next_operation_at.lock(), Instant::now());
        let start = now.max(*next_operation_at);
        *next_operation_at = start + Duration::from_secs(1) / max_iops.get();
        drop(next_operation_at);
        std::thread::sleep(start - now);
    }

    fn wrap_file(&self, file: Arc<dyn File>, mode: WriteMode) -> Arc<dyn File> {
        Arc::new(FaultyFile { file_system: self.clone(), file, mode })
    }
}

impl FileSystem for FaultyFileSystem {
    fn create_file(&self, path: &Path, mode: WriteMode) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(OsFileSystem.create_file(path, mode)?, mode))
    }

    fn open_file(&self, path: &Path, mode: WriteMode) -> io::Result<Arc<dyn File>> {
        Ok(self.wrap_file(OsFileSystem.open_file(path, mode)?, mode))
    }

    fn rename_file(&self, from: &Path, to: &Path) -> io::Result<()> {
        OsFileSystem.rename_file(from, to)
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        OsFileSystem.remove_file(path)
    }

    fn shrink_file(&self, path: &Path, size_bytes: u64) -> io::Result<bool> {
        OsFileSystem.shrink_file(path, size_bytes)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        OsFileSystem.create_directory(path)
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<String>> {
        OsFileSystem.list_directory(path)
    }

    fn sync_directory(&self, path: &Path) -> io::Result<()> {
        self.get_faults().apply_to_sync()?;
        OsFileSystem.sync_directory(path)
    }

    fn get_available_bytes(&self, path: &Path) -> io::Result<u64> {
        self.get_faults().available_bytes.map_or_else(|| OsFileSystem.get_available_bytes(path), Ok)
    }
}

struct FaultyFile {
    file_system: FaultyFileSystem,
    file: Arc<dyn File>,
    mode: WriteMode,
}

impl FaultyFile {
    fn check_space(&self, faults: Faults, size_bytes: u64) -> io::Result<()> {
        match faults.available_bytes {
            Some(available_bytes)
                if size_bytes.saturating_sub(self.get_size_bytes()?) > available_bytes =>
            {
                Err(ErrorKind::StorageFull.into())
            }
            _ => Ok(()),
        }
    }
}

impl File for FaultyFile {
    fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.file.read_exact_at(buffer, offset)
    }

    fn write_all_at(&self, buffer: &[u8], offset: u64) -> io::Result<()> {
        let faults = self.file_system.get_faults();
        self.check_space(faults, offset + buffer.len() as u64)?;
        self.file_system.wait_for_operation(faults);
        if self.mode == WriteMode::DirectSynchronous {
            faults.apply_to_sync()?;
        }
        self.file.write_all_at(buffer, offset)
    }

    fn sync(&self) -> io::Result<()> {
        let faults = self.file_system.get_faults();
        self.file_system.wait_for_operation(faults);
        faults.apply_to_sync()?;
        self.file.sync()
    }

    fn allocate_space(&self, size_bytes: u64) -> io::Result<()> {
        self.check_space(self.file_system.get_faults(), size_bytes)?;
        self.file.allocate_space(size_bytes)
    }

    fn get_size_bytes(&self) -> io::Result<u64> {
        self.file.get_size_bytes()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn periodic_stall_delays_a_sync_until_its_end() {
        let json = r#"{"stall": {"length_ms": 50, "period_ms": 2000, "phase_ms": 100}}"#;
        let stall = serde_json::from_str::<Faults>(json).unwrap().stall.unwrap();
        let delays_ms = [1899, 1900, 1930, 1950, 3910].map(|time_ms| {
            stall.compute_remaining_time(Duration::from_millis(time_ms)).as_millis()
        });
        assert_eq!(delays_ms, [0, 50, 20, 0, 40]);
    }

    #[test]
    fn injects_the_faults_that_the_file_describes() {
        let directory = tempfile::tempdir().unwrap();
        let (fault_path, path) = (directory.path().join("faults"), directory.path().join("data"));
        let file = FaultyFileSystem::new(fault_path.clone())
            .create_file(&path, WriteMode::Buffered)
            .unwrap();
        file.write_all_at(b"abc", 0).and_then(|()| file.sync()).unwrap();

        std::fs::write(&fault_path, r#"{"available_bytes": 0, "fail_sync": true}"#).unwrap();
        std::thread::sleep(RELOAD_INTERVAL);
        file.write_all_at(b"xyz", 0).unwrap();
        assert_eq!(file.write_all_at(b"d", 3).unwrap_err().kind(), ErrorKind::StorageFull);
        assert!(file.sync().is_err());
    }
}
