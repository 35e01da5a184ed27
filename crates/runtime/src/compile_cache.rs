//! Compiled modules on disk, shared by all processes of one user.
//!
//! One process compiles a module and the others map the same file, so they share its pages. Any
//! failure of the cache only costs a compilation.
//!
//! # Invariants
//!
//! - A file holds native code, so it is loaded only from a directory that this user owns and that
//!   no other user can access, and only if its checksum matches.
//! - A file is never modified after it is renamed into place.

use std::{
    env,
    fs::{self, DirBuilder, File, TryLockError},
    hash::{DefaultHasher, Hash, Hasher},
    io::{self, Read, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use rustix::process::geteuid;
use tailfold_protocol::Digest;
use wasmtime::{Engine, Module};

/// The process that holds the lock may be frozen, so the others then compile for themselves.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_FILE_COUNT: usize = 512;

pub fn get_default_directory() -> PathBuf {
    let read_path = |name| env::var_os(name).map(PathBuf::from).filter(|path| path.is_absolute());
    // A container runtime sets `HOME=/` for a user without a home directory.
    let home = read_path("HOME").filter(|home| home != Path::new("/"));
    match read_path("XDG_CACHE_HOME").or_else(|| Some(home?.join(".cache"))) {
        Some(cache_home) => cache_home.join("tailfold/compiled"),
        None => env::temp_dir().join(format!("tailfold-compiled-{}", geteuid().as_raw())),
    }
}

pub struct CompileCache {
    directory: PathBuf,
}

impl CompileCache {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory }
    }

    pub fn load_or_compile(&self, engine: &Engine, bytes: &[u8]) -> wasmtime::Result<Module> {
        let log_failure = |error: io::Error| {
            tracing::warn!(%error, directory = ?self.directory, "cannot use the compile cache");
        };
        if let Err(error) = self.create_private_directory() {
            log_failure(error);
            return Module::from_binary(engine, bytes);
        }
        // The key covers the compiled bytes, which are not those of the stored module.
        let hash = Digest::from_content(bytes);
        let mut engine_hasher = DefaultHasher::new();
        engine.precompile_compatibility_hash().hash(&mut engine_hasher);
        let path = self.directory.join(format!("{hash}-{:016x}.cwasm", engine_hasher.finish()));

        let lock_file = File::create(path.with_extension("lock"));
        let deadline = Instant::now() + LOCK_TIMEOUT;
        loop {
            let is_locked_elsewhere = lock_file
                .as_ref()
                .is_ok_and(|file| matches!(file.try_lock(), Err(TryLockError::WouldBlock)));
            if let Some(module) = load_file(engine, &path, hash) {
                return Ok(module);
            }
            if !is_locked_elsewhere || Instant::now() >= deadline {
                break;
            }
            std::thread::sleep(LOCK_POLL_INTERVAL);
        }
        let module = Module::from_binary(engine, bytes)?;
        if let Err(error) = self.write_file(&path, hash, &module.serialize()?) {
            log_failure(error);
        }
        Ok(module)
    }

    fn create_private_directory(&self) -> io::Result<()> {
        DirBuilder::new().recursive(true).mode(0o700).create(&self.directory)?;
        let metadata = fs::symlink_metadata(&self.directory)?;
        if metadata.is_dir() && metadata.uid() == geteuid().as_raw() && metadata.mode() & 0o077 == 0
        {
            return Ok(());
        }
        Err(io::Error::other("it must be a directory of this user with mode 0700"))
    }

    /// Writes the code, then its checksum. The checksum also detects a file torn by power loss.
    fn write_file(&self, path: &Path, hash: Digest, code: &[u8]) -> io::Result<()> {
        let mut file = tempfile::NamedTempFile::new_in(&self.directory)?;
        file.write_all(code)?;
        file.write_all(blake3::keyed_hash(&hash.0, code).as_bytes())?;
        file.persist(path)?;
        self.remove_oldest_files()
    }

    fn remove_oldest_files(&self) -> io::Result<()> {
        let mut files: Vec<_> = fs::read_dir(&self.directory)?
            .flatten()
            .filter(|entry| {
                entry.path().extension().is_some_and(|name| name == "cwasm" || name == "lock")
            })
            .filter_map(|entry| Some((entry.metadata().ok()?.modified().ok()?, entry.path())))
            .collect();
        files.sort();
        for (_, path) in &files[..files.len().saturating_sub(MAX_FILE_COUNT)] {
            // Another process may have removed the file already.
            let _ = fs::remove_file(path);
        }
        Ok(())
    }
}

fn load_file(engine: &Engine, path: &Path, hash: Digest) -> Option<Module> {
    let mut file = File::open(path).ok()?;
    let metadata = file.metadata().ok().filter(|metadata| metadata.uid() == geteuid().as_raw())?;
    let code_bytes = metadata.len().checked_sub(blake3::OUT_LEN as u64)?;
    let mut hasher = blake3::Hasher::new_keyed(&hash.0);
    hasher.update_reader((&file).take(code_bytes)).ok()?;
    let mut checksum = [0; blake3::OUT_LEN];
    file.read_exact(&mut checksum).ok()?;
    if hasher.finalize() != checksum {
        return None;
    }
    // SAFETY: by the invariants above, this user's `Module::serialize` wrote the file for this
    // module, and it does not change while it is mapped.
    unsafe { Module::deserialize_open_file(engine, file) }.ok()
}
