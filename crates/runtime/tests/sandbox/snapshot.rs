//! Capture and restore of snapshots.

use bytes::Bytes;
use proptest::prelude::*;
use tailfold_protocol::{Digest, limits::MAX_CHUNK_BYTES};
use tailfold_runtime::RuntimeError;

use crate::*;

/// The first input grows the memory to 4 MiB. Each input is written at the address that it starts
/// with.
static WRITER: LazyLock<Program> = LazyLock::new(|| {
    let source = build_module(
        r#"(data (i32.const 8192) "initial content")
        (func (export "apply") (param i32 i64 i64)
            (if (i64.eqz (local.get 1)) (then (drop (memory.grow (i32.const 63)))))
            (call $read (i32.const 0))
            (call $read (i32.load (i32.const 0))))"#,
    );
    load_deployment(source, 1, GuestLimits::SMALL)
});

fn write_random_bytes(workload: &mut Workload, address: u32, length: usize) {
    let mut data = vec![0; length];
    let seed = workload.get_position().chain_hash;
    blake3::Hasher::new_keyed(&seed.0).finalize_xof().fill(&mut data);
    data[..4].copy_from_slice(&address.to_le_bytes());
    apply_data(workload, &data).unwrap();
}

fn create_dense_workload() -> Workload {
    let mut workload = Workload::new(&WRITER).unwrap();
    for index in 0..4 {
        write_random_bytes(&mut workload, index << 20, 1 << 20);
    }
    workload
}

#[test]
fn splits_incompressible_state_into_reusable_chunks() {
    let mut workload = create_dense_workload();
    let before = workload.capture_snapshot().encode();
    assert!(before.chunks.iter().all(|chunk| chunk.len() <= MAX_CHUNK_BYTES));
    assert_eq!(restore_copy(&mut workload).compute_state_digest(), before.manifest.state_digest);

    write_random_bytes(&mut workload, 3 << 20, 100);
    let after = workload.capture_snapshot().encode().manifest;
    let is_new = |hash: &&Digest| !before.manifest.chunk_hashes.contains(hash);
    assert_eq!(after.chunk_hashes.iter().filter(is_new).count(), 2);
}

#[test]
fn captures_the_initial_position_while_inputs_overwrite_it() {
    let mut workload = create_dense_workload();
    let expected = workload.capture_snapshot().encode().manifest;
    workload.begin_snapshot();
    let captured = (0u32..)
        .find_map(|index| {
            write_random_bytes(&mut workload, index * 777_777 % (3 << 20), 50_000);
            workload.continue_snapshot(100_000)
        })
        .unwrap();
    assert!(workload.get_position().next_input_offset.0 > 40);
    assert_eq!(captured.encode().manifest, expected);
}

#[test]
fn restores_a_page_that_was_cleared() {
    let mut workload = Workload::new(&WRITER).unwrap();
    apply_data(&mut workload, &[0; 20_000]).unwrap();
    assert_eq!(restore_copy(&mut workload).compute_state_digest(), workload.compute_state_digest());
}

#[test]
fn refuses_a_snapshot_of_another_module_or_version() {
    let mut snapshot = create_dense_workload().capture_snapshot().encode();
    let other = load_deployment(tailfold_example_modules::COUNTER, 1, GuestLimits::SMALL);
    let result = Workload::restore(&other, &snapshot.manifest, &snapshot.chunks);
    assert!(matches!(result, Err(RuntimeError::ModuleMismatch { .. })));
    assert!(Workload::restore(&WRITER, &snapshot.manifest, &snapshot.chunks[1..]).is_err());

    snapshot.chunks[0] = [&[2], &snapshot.chunks[0][1..]].concat().into();
    snapshot.manifest.chunk_hashes[0] = Digest::from_content(&snapshot.chunks[0]);
    let error = Workload::restore(&WRITER, &snapshot.manifest, &snapshot.chunks).err().unwrap();
    assert!(error.to_string().contains("supported_version=1"), "{error}");
}

proptest! {
    /// The chunk hash is recomputed, so that the altered bytes reach the decoder.
    #[test]
    fn refuses_altered_content_or_restores_the_same_state(
        index in 0..64usize,
        byte in any::<u8>(),
        truncated_length in prop::option::weighted(0.2, 0..9000usize),
        is_compressed in any::<bool>(),
    ) {
        let mut workload = Workload::new(&WRITER).unwrap();
        write_random_bytes(&mut workload, 8000, 400);
        let mut snapshot = workload.capture_snapshot().encode();
        let alter_bytes = |mut bytes: Vec<u8>| {
            bytes[index] = byte;
            bytes.truncate(truncated_length.unwrap_or(usize::MAX));
            bytes
        };
        let chunk = if is_compressed {
            alter_bytes(snapshot.chunks[0].to_vec())
        } else {
            let content = alter_bytes(zstd::decode_all(&snapshot.chunks[0][1..]).unwrap());
            [vec![1], zstd::bulk::compress(&content, 1).unwrap()].concat()
        };
        snapshot.manifest.chunk_hashes[0] = Digest::from_content(&chunk);
        if let Ok(mut restored) = Workload::restore(&WRITER, &snapshot.manifest, &[Bytes::from(chunk)]) {
            prop_assert_eq!(restored.compute_state_digest(), workload.compute_state_digest());
        }
    }
}
