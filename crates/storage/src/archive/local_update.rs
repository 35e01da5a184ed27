//! A conditional replacement of a file in a shared directory, without a lock that a frozen process
//! could hold.
//!
//! A writer creates its staging file, removes those of all other writers, reads the file, and then
//! renames its staging file. Of two overlapping writers, at least one loses its staging file, so no
//! other rename succeeds between a successful writer's read and its rename.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
};

use super::{ObjectUpdate, skip_missing};

pub(super) fn update_file(path: &Path, update: &mut ObjectUpdate<'_>) -> io::Result<()> {
    let (directory, name) = path.parent().zip(path.file_name()).expect("an object has a name");
    let prefix = format!("{}.staged-", name.display());
    let mut staged = (tempfile::Builder::new().prefix(&prefix).rand_bytes(16))
        .permissions(fs::Permissions::from_mode(0o666))
        .tempfile_in(directory)?;
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        if name.to_string_lossy().starts_with(&prefix) && !staged.path().ends_with(&name) {
            skip_missing(fs::remove_file(directory.join(name)))?;
        }
    }
    staged.write_all(&update(skip_missing(fs::read(path))?.map(Into::into))?)?;
    staged.as_file().sync_data()?;
    staged.persist(path)?;
    fs::File::open(directory)?.sync_all()
}
