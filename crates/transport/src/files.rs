//! Reads and atomic writes of configuration files.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::Path,
};

use serde::{Serialize, de::DeserializeOwned};

use crate::TransportError;

/// Returns a `map_err` argument for a failed `operation` on `path`.
pub fn map_file_error(
    operation: &'static str,
    path: &Path,
) -> impl FnOnce(io::Error) -> TransportError {
    move |cause| TransportError::File { operation, path: path.to_owned(), cause }
}

/// Reads a text file without its byte order mark.
pub fn read_text(path: &Path) -> Result<String, TransportError> {
    let text = fs::read_to_string(path).map_err(map_file_error("read", path))?;
    Ok(text.strip_prefix('\u{feff}').map(str::to_owned).unwrap_or(text))
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, TransportError> {
    serde_json::from_str(&read_text(path)?)
        .map_err(|error| TransportError::from_invalid_file(path, error))
}

pub fn check_format_version(path: &Path, actual: u32, expected: u32) -> Result<(), TransportError> {
    if actual == expected {
        return Ok(());
    }
    let reason =
        format!("format_version={actual}, but this release reads format_version={expected}");
    Err(TransportError::from_invalid_file(path, reason))
}

/// Replaces `path` with a file of mode 0600. A reader sees the old or the new content, never a
/// part. The write is not synced; see [`sync_file_system`].
pub fn replace_file(path: &Path, content: &str) -> Result<(), TransportError> {
    let write_file = || {
        let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(Path::new(".")))?;
        file.write_all(content.as_bytes())?;
        file.persist(path)?;
        Ok(())
    };
    write_file().map_err(map_file_error("write", path))
}

pub fn write_json<T: Serialize>(path: &Path, value: &T) -> Result<(), TransportError> {
    let text = serde_json::to_string_pretty(value)
        .map_err(|error| TransportError::from_invalid_file(path, error))?;
    replace_file(path, &(text + "\n"))
}

/// Creates `path` and its missing parents with mode 0700.
pub fn create_private_directory(path: &Path) -> Result<(), TransportError> {
    let mut builder = fs::DirBuilder::new();
    builder.recursive(true).mode(0o700).create(path).map_err(map_file_error("create", path))
}

/// Makes all writes to the file system that contains `path` durable. One call costs less than
/// a sync of each of the thousands of files in a large cluster directory.
pub fn sync_file_system(path: &Path) -> Result<(), TransportError> {
    let sync_files = || Ok(rustix::fs::syncfs(fs::File::open(path)?)?);
    sync_files().map_err(map_file_error("sync", path))
}
