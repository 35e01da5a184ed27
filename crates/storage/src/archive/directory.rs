//! The writes of a `file:` archive. Each stages its content in a file, and then renames it. An
//! upload stages it in a separate directory, in which the object's deletion finds what a crash has left.
//!
//! Only the owner can read an object, unless the root is a group's shared directory (mode `g+ws`).

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
};

use bytes::Bytes;
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::xxh3_64;

use super::{ObjectUpdate, skip_missing};

/// The set-group-id bit and the group's write permission.
const SHARED_DIRECTORY_MODE: u32 = 0o2020;

#[derive(Clone)]
pub(super) struct ArchiveDirectory {
    /// It is never created, because it can be a mount point.
    pub root: PathBuf,
    /// Holds the files of the uploads in progress. It is below `root`.
    pub staging_directory: PathBuf,
    /// If present, a change fails unless it reaches this volume.
    pub pinned_volume: Option<VolumeId>,
}

/// The device and the inode of the root. The default matches no directory.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct VolumeId(u64, u64);

impl ArchiveDirectory {
    pub fn pin_volume(&self) -> Self {
        Self { pinned_volume: Some(self.read_volume_id().unwrap_or_default()), ..self.clone() }
    }

    fn read_volume_id(&self) -> io::Result<VolumeId> {
        self.require_root().map(|root| VolumeId(root.dev(), root.ino()))
    }

    /// Success shows that what the caller has opened or created before is on the pinned volume.
    fn verify_volume(&self) -> io::Result<()> {
        match self.pinned_volume {
            Some(pinned) if pinned != self.read_volume_id()? => Err(io::Error::other(format!(
                "another volume was mounted at {} during this job",
                self.root.display()
            ))),
            _ => Ok(()),
        }
    }

    pub fn require_root(&self) -> io::Result<fs::Metadata> {
        fs::metadata(&self.root).ok().filter(fs::Metadata::is_dir).ok_or_else(|| {
            let message = format!("{} is not a directory; create or mount it", self.root.display());
            io::Error::new(io::ErrorKind::NotADirectory, message)
        })
    }

    pub fn put_file(
        &self,
        path: &Path,
        pieces: &mut dyn Iterator<Item = io::Result<Bytes>>,
    ) -> io::Result<()> {
        let staged = self.create_upload_file(path)?;
        write_pieces(staged, pieces)?.persist(path)?;
        sync_parent(path)
    }

    /// Returns false if `source` cannot be opened. The kernel lets the file system or the file server
    /// copy the content if it can.
    pub fn copy_file(&self, source: &Path, path: &Path) -> io::Result<bool> {
        let Ok(mut source) = fs::File::open(source) else { return Ok(false) };
        let mut staged = self.create_upload_file(path)?;
        io::copy(&mut source, staged.as_file_mut())?;
        write_pieces(staged, [])?.persist(path)?;
        sync_parent(path).map(|()| true)
    }

    pub fn create_file(&self, path: &Path, content: Bytes) -> io::Result<()> {
        let staged = self.create_upload_file(path)?;
        write_pieces(staged, [Ok(content)])?.persist_noclobber(path)?;
        sync_parent(path)
    }

    /// Replaces a file conditionally, without a lock that a frozen process could hold.
    ///
    /// A writer creates its staging file, removes those of all other writers, reads the file, and
    /// then renames its staging file. Of two overlapping writers, at least one loses its staging
    /// file, so no other rename succeeds between a successful writer's read and its rename.
    pub fn update_file(&self, path: &Path, update: &mut ObjectUpdate<'_>) -> io::Result<()> {
        let prefix =
            format!("{}.staged-", path.file_name().expect("an object has a name").display());
        let staged = self.create_staging_file(path, get_parent(path), &prefix)?;
        remove_files(get_parent(path), &prefix, Some(staged.path()))?;
        let content = update(skip_missing(fs::read(path))?.map(Into::into));
        write_pieces(staged, [content])?.persist(path)?;
        sync_parent(path)
    }

    /// Durably removes the object at `path`, through its open directory, which no mount redirects.
    pub fn delete_file(&self, path: &Path) -> io::Result<()> {
        self.remove_upload_files(path)?;
        let parent = skip_missing(fs::File::open(get_parent(path)))?;
        self.verify_volume()?;
        let Some(parent) = parent else { return Ok(()) };
        let name = path.file_name().expect("an object has a name");
        let result = rustix::fs::unlinkat(&parent, name, rustix::fs::AtFlags::empty());
        skip_missing(result.map_err(io::Error::from))?.map_or(Ok(()), |()| parent.sync_all())
    }

    /// Removes the content that uploads of the object at `path` have staged.
    fn remove_upload_files(&self, path: &Path) -> io::Result<()> {
        skip_missing(remove_files(&self.staging_directory, &self.get_upload_prefix(path), None))
            .map(drop)
    }

    fn create_upload_file(&self, path: &Path) -> io::Result<NamedTempFile> {
        self.create_staging_file(path, &self.staging_directory, &self.get_upload_prefix(path))
    }

    /// It is the same for nodes that mount the root at different paths.
    fn get_upload_prefix(&self, path: &Path) -> String {
        let name = path.strip_prefix(&self.root).unwrap_or(path);
        format!("{:016x}#", xxh3_64(name.as_os_str().as_encoded_bytes()))
    }

    /// Creates a file in `directory` that can become the object at `path`.
    fn create_staging_file(
        &self,
        path: &Path,
        directory: &Path,
        prefix: &str,
    ) -> io::Result<NamedTempFile> {
        let root_mode = self.require_root()?.permissions().mode();
        let is_shared = root_mode & SHARED_DIRECTORY_MODE == SHARED_DIRECTORY_MODE;
        let directory_mode = if is_shared { 0o770 } else { 0o700 };
        self.create_directory(get_parent(path), directory_mode)?;
        self.create_directory(directory, directory_mode)?;
        let staged = (tempfile::Builder::new().prefix(prefix).rand_bytes(16))
            .permissions(fs::Permissions::from_mode(directory_mode & 0o666))
            .tempfile_in(directory)?;
        // A volume that is mounted later lacks this file, so its rename fails.
        self.verify_volume().map(|()| staged)
    }

    /// Durably creates `path` and its ancestors below the root.
    fn create_directory(&self, path: &Path, mode: u32) -> io::Result<()> {
        if path == self.root || path.is_dir() {
            return Ok(());
        }
        self.create_directory(get_parent(path), mode)?;
        match fs::DirBuilder::new().mode(mode).create(path) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
            _ => sync_parent(path),
        }
    }
}

fn get_parent(path: &Path) -> &Path {
    path.parent().expect("an object is below the root")
}

/// Removes the files in `directory` whose names start with `prefix`, except `kept_path`.
fn remove_files(directory: &Path, prefix: &str, kept_path: Option<&Path>) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        if name.to_string_lossy().starts_with(prefix)
            && !kept_path.is_some_and(|path| path.ends_with(&name))
        {
            skip_missing(fs::remove_file(directory.join(name)))?;
        }
    }
    Ok(())
}

fn write_pieces(
    mut file: NamedTempFile,
    pieces: impl IntoIterator<Item = io::Result<Bytes>>,
) -> io::Result<NamedTempFile> {
    pieces.into_iter().try_for_each(|piece| file.write_all(&piece?))?;
    file.as_file().sync_data().map(|()| file)
}

fn sync_parent(path: &Path) -> io::Result<()> {
    fs::File::open(get_parent(path))?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn permits_reads_only_to_the_owner_or_to_the_group_of_a_shared_root() {
        for (root_mode, expected_bits) in [(0o755, 0o400), (0o777, 0o400), (0o2775, 0o440)] {
            let root = tempfile::tempdir().unwrap();
            fs::set_permissions(&root, fs::Permissions::from_mode(root_mode)).unwrap();
            let directory = ArchiveDirectory {
                root: root.path().into(),
                staging_directory: root.path().join("staging"),
                pinned_volume: None,
            };
            let paths = ["a/b/put", "a/b/created", "a/b/updated", "a/b", "a"]
                .map(|name| root.path().join(name));
            directory.put_file(&paths[0], &mut [Ok("x".into())].into_iter()).unwrap();
            directory.create_file(&paths[1], "x".into()).unwrap();
            directory.update_file(&paths[2], &mut |_| Ok("x".into())).unwrap();
            for path in paths {
                let mode = fs::metadata(&path).unwrap().permissions().mode();
                assert_eq!(mode & 0o447, expected_bits, "path={path:?}, root_mode={root_mode:o}");
            }
        }
    }
}
