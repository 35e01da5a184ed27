//! The compile cache on disk: reuse, damage and directory permissions.

use std::{
    fs,
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
};

use tailfold_example_modules::COUNTER;

use crate::*;

/// Runs the counter in a new runtime, and returns the files of compiled code.
fn run_with_cache(directory: &Path) -> Vec<PathBuf> {
    let runtime = Runtime::new(RuntimeConfig { cache_directory: Some(directory.into()) }).unwrap();
    let program = runtime.load_source(COUNTER, DeploymentId(1), GuestLimits::SMALL).unwrap();
    assert!(apply_data(&mut Workload::new(&program).unwrap(), b"a").is_ok());
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|extension| extension == "cwasm")).collect()
}

#[test]
fn reuses_a_valid_file_and_replaces_a_damaged_one() {
    let parent = tempfile::tempdir().unwrap();
    let directory = parent.path().join("cache");
    let path = run_with_cache(&directory).remove(0);
    let (inode, content) = (path.metadata().unwrap().ino(), fs::read(&path).unwrap());
    run_with_cache(&directory);
    assert_eq!(path.metadata().unwrap().ino(), inode);

    let mut damaged = content.clone();
    damaged[content.len() / 2] ^= 1;
    fs::write(&path, damaged).unwrap();
    run_with_cache(&directory);
    assert!(fs::read(&path).unwrap() == content);
}

#[test]
fn ignores_a_directory_that_other_users_can_write() {
    let directory = tempfile::tempdir().unwrap();
    fs::set_permissions(&directory, fs::Permissions::from_mode(0o777)).unwrap();
    assert!(run_with_cache(directory.path()).is_empty());
}
