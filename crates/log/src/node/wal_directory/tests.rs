use tailfold_storage::fs::MemoryFileSystem;

use super::*;
use crate::node::encode_checksummed;

const OWNER: &str = "log-0 of cluster a";
const INTERNAL: &str = "/data/wal";
const DIRECTORIES: [&str; 3] = [INTERNAL, "/first", "/second"];
const FILE_NAMES: [&str; 2] = ["00000001.wal", "00000002.wal"];

fn prepare_wal(disk: &MemoryFileSystem, directory: &str, pair_id: u64) -> Result<(), NodeError> {
    let (data_directory, wal_directory) = (Path::new("/data"), Path::new(directory));
    DirectoryPair { file_system: disk, data_directory, wal_directory }
        .prepare_wal(OWNER.into(), pair_id)
}

fn read_file(disk: &MemoryFileSystem, path: &Path) -> Vec<u8> {
    let file = disk.open_file(path, WriteMode::Buffered).unwrap();
    let mut bytes = vec![0; file.get_size_bytes().unwrap() as usize];
    file.read_exact_at(&mut bytes, 0).unwrap();
    bytes
}

fn build_content(name: &str) -> Vec<u8> {
    name.repeat(BLOCK_SIZE_BYTES / 4).into()
}

/// Returns a disk with a WAL in `directory`.
fn create_disk(directory: &str) -> MemoryFileSystem {
    let disk = MemoryFileSystem::new();
    disk.create_directory(INTERNAL.as_ref()).unwrap();
    prepare_wal(&disk, directory, 0).unwrap();
    for name in FILE_NAMES {
        let file = disk.create_file(&Path::new(directory).join(name), WriteMode::Buffered).unwrap();
        file.write_all_at(&build_content(name), 0).unwrap();
    }
    disk.restore_image(&disk.capture_image());
    disk
}

#[track_caller]
fn assert_only_copy(disk: &MemoryFileSystem, directory: &str) {
    let paths = disk.list_files().into_iter().map(|(path, _)| path);
    let is_wal_file = |path: &PathBuf| path.extension().is_some_and(|extension| extension == "wal");
    let expected_paths = FILE_NAMES.map(|name| Path::new(directory).join(name));
    assert_eq!(paths.filter(is_wal_file).collect::<Vec<_>>(), expected_paths);
    for (path, name) in expected_paths.iter().zip(FILE_NAMES) {
        assert!(read_file(disk, path) == build_content(name), "{path:?} differs");
    }
    // Only an internal WAL has the identity file of release 0.2.
    let is_compatible = read_file(disk, "/data/identity".as_ref()) == encode_checksummed(&OWNER);
    assert_eq!(is_compatible, directory == INTERNAL);
}

/// Returns whether the move completed within `operation_count` disk operations.
fn interrupt_move(disk: &MemoryFileSystem, to: &str, pair_id: u64, operation_count: u64) -> bool {
    disk.halt_after(operation_count);
    let result = prepare_wal(disk, to, pair_id);
    assert!(result.is_ok() || disk.is_halted(), "{result:?}");
    disk.resume();
    result.is_ok()
}

#[test]
fn a_move_survives_a_crash_at_any_operation_and_a_power_loss_in_the_next_start() {
    let mut seed = 0;
    for (from, to) in DIRECTORIES.into_iter().flat_map(|from| DIRECTORIES.map(|to| (from, to))) {
        for (first_count, mut is_first_complete) in (0..).map(|count| (count, false)) {
            for next in DIRECTORIES {
                for second_count in 0.. {
                    let disk = create_disk(from);
                    is_first_complete = interrupt_move(&disk, to, 1, first_count);
                    let is_second_complete = interrupt_move(&disk, next, 2, second_count);
                    seed += 1;
                    disk.lose_power(seed);
                    for (pair_id, directory) in (3..).zip([next, from, to]) {
                        prepare_wal(&disk, directory, pair_id).unwrap();
                        assert_only_copy(&disk, directory);
                    }
                    if is_second_complete {
                        break;
                    }
                }
            }
            if is_first_complete {
                break;
            }
        }
    }
}

#[test]
fn a_move_that_fills_the_disk_can_be_reverted() {
    let disk = create_disk(INTERNAL);
    disk.set_capacity_bytes(Some(disk.get_used_bytes() + 4 * BLOCK_SIZE_BYTES as u64));
    let error = prepare_wal(&disk, "/first", 1).unwrap_err();
    assert!(matches!(&error, NodeError::Io { path, .. } if path.starts_with("/first")), "{error}");
    prepare_wal(&disk, INTERNAL, 2).unwrap();
    assert_only_copy(&disk, INTERNAL);
}

#[test]
fn follows_a_wal_to_another_mount_point() {
    let disk = create_disk("/first");
    disk.create_directory("/second".as_ref()).unwrap();
    for name in disk.list_directory("/first".as_ref()).unwrap() {
        let [from, to] = ["/first", "/second"].map(|directory| Path::new(directory).join(&name));
        disk.rename_file(&from, &to).unwrap();
    }
    for directory in ["/second", INTERNAL] {
        prepare_wal(&disk, directory, 1).unwrap();
        assert_only_copy(&disk, directory);
    }
}

#[test]
fn repairs_either_identity_file() {
    for path in ["/data/identity", "/first/wal-identity"].map(Path::new) {
        let disk = create_disk("/first");
        let expected_bytes = read_file(&disk, path);
        disk.flip_bit(path, 8 * 20);
        prepare_wal(&disk, "/first", 1).unwrap();
        assert_eq!(read_file(&disk, path), expected_bytes);
        assert_only_copy(&disk, "/first");
    }
}

#[test]
fn never_overwrites_or_adopts_another_wal() {
    for (from, to) in [(INTERNAL, "/first"), ("/first", INTERNAL), ("/first", "/first")] {
        let disk = create_disk(from);
        disk.create_directory(to.as_ref()).unwrap();
        if from == to {
            let identity = WalIdentity { owner: OWNER.into(), pair_id: 7 };
            replace_file(&disk, to.as_ref(), WAL_IDENTITY_FILE, &identity).unwrap();
        } else {
            disk.create_file(&Path::new(to).join(FILE_NAMES[0]), WriteMode::Buffered).unwrap();
        }
        let expected_files = disk.list_files();
        let result = prepare_wal(&disk, to, 1);
        assert!(matches!(result, Err(NodeError::ForeignWal { .. })), "{result:?}");
        assert_eq!(disk.list_files(), expected_files);
    }
}
