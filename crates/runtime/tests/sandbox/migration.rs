//! Migrations between deployments, and the chain hash.

use tailfold_example_modules::{COUNTER, LEDGER};
use tailfold_protocol::deployment::MigrationVerdict;

use crate::*;

/// Imports the C counter's state and emits its first field.
fn build_successor(import_body: &str) -> String {
    build_module(&format!(
        r#"(func (export "import_state") (param i32) (call $read (i32.const 0)) {import_body})
        (func (export "apply") (param i32 i64 i64) (call $emit (i32.const 0) (i32.const 8)))"#
    ))
}

fn create_counter() -> Workload {
    let mut workload = create_workload(COUNTER);
    for _ in 0..3 {
        apply_data(&mut workload, b"ab").unwrap();
    }
    workload
}

#[test]
fn moves_the_state_and_completes_a_capture_in_progress() {
    let mut workload = create_counter();
    let (position, digest) = (workload.get_position(), workload.compute_state_digest());
    workload.begin_snapshot();
    let target = load_deployment(build_successor(""), 2, GuestLimits::SMALL);
    assert_eq!(workload.migrate_to(&target).unwrap(), MigrationVerdict::Migrated);
    assert_ne!(workload.get_position().chain_hash, position.chain_hash);
    assert_eq!(apply_data(&mut workload, b""), Ok(vec![3u64.to_le_bytes().to_vec()]));
    let manifest = workload.continue_snapshot(1).unwrap().encode().manifest;
    assert_eq!((manifest.position, manifest.state_digest), (position, digest));
}

#[test]
fn continues_on_the_old_module_after_a_failed_migration() {
    let no_import = build_module(r#"(func (export "apply") (param i32 i64 i64))"#);
    let cases = [
        (build_successor("unreachable").into_bytes(), "import_state failed: trap"),
        (build_successor("(loop br 0)").into_bytes(), "import_state failed: gas limit"),
        (no_import.into_bytes(), "does not export `import_state`"),
        (LEDGER.to_vec(), "import_state failed: the state is not JSON"),
    ];
    for (source, expected) in cases {
        let mut workload = create_counter();
        let digest = workload.compute_state_digest();
        let verdict = workload.migrate_to(&load_deployment(source, 2, GuestLimits::SMALL)).unwrap();
        assert!(
            matches!(&verdict, MigrationVerdict::Failed { reason } if reason.contains(expected)),
            "{verdict:?}"
        );
        assert_eq!(workload.compute_state_digest(), digest);

        let mut restored = restore_copy(&mut workload);
        assert_eq!(restored.get_position().deployment, DeploymentId(2));
        assert_eq!(restored.get_program().get_deployment().id, DeploymentId(1));
        assert_eq!(
            apply_data(&mut restored, b"c").unwrap(),
            [br#"{"input_count":4,"byte_count":7}"#]
        );
    }
}

#[test]
fn applies_new_limits_to_the_same_module_without_export_state() {
    let source = build_successor("");
    let mut workload = create_workload(&source);
    let limits = GuestLimits { output_bytes_per_input: 4, ..GuestLimits::SMALL };
    assert_eq!(
        workload.migrate_to(&load_deployment(source, 2, limits)).unwrap(),
        MigrationVerdict::Migrated
    );
    assert_eq!(
        apply_data(&mut workload, b""),
        Err("output size limit exceeded: limit_bytes=4".into())
    );
}

#[test]
fn chain_hash_covers_each_part_of_the_history() {
    let compute_chain_hash =
        |source: &[u8], timestamp_us, data: &[u8], limits: Option<GuestLimits>| {
            let mut workload = create_workload(source);
            let input = InputRecord {
                offset: Default::default(),
                timestamp: Timestamp(timestamp_us),
                data,
                cause: Default::default(),
            };
            workload.apply_input(&input, 0, &mut Vec::new()).unwrap();
            if let Some(limits) = limits {
                workload.migrate_to(&load_deployment(source, 2, limits)).unwrap();
            }
            workload.get_position().chain_hash
        };
    let hashes = std::collections::BTreeSet::from([
        compute_chain_hash(COUNTER, 0, b"a", None),
        compute_chain_hash(COUNTER, 1, b"a", None),
        compute_chain_hash(COUNTER, 0, b"b", None),
        compute_chain_hash(COUNTER, 0, b"", None),
        compute_chain_hash(LEDGER, 0, b"a", None),
        compute_chain_hash(COUNTER, 0, b"a", Some(GuestLimits::SMALL)),
        compute_chain_hash(
            COUNTER,
            0,
            b"a",
            Some(GuestLimits { stack_size: 999, ..GuestLimits::SMALL }),
        ),
    ]);
    assert_eq!(hashes.len(), 7);
}

/// Follows the documented format, which stored histories depend on.
#[test]
fn chain_link_is_the_hash_of_the_input_and_its_outputs() {
    use sha2::{Digest, Sha256};
    for length in [3u32, 9000] {
        let (mut workload, data) = (create_counter(), vec![b'x'; length as usize]);
        let previous = workload.get_position().chain_hash;
        let output = apply_data(&mut workload, &data).unwrap().remove(0);
        let fields: [&[u8]; 8] = [
            &previous.0,
            &[0],
            &3u64.to_le_bytes(),
            &3000i64.to_le_bytes(),
            &length.to_le_bytes(),
            &data,
            &(output.len() as u32).to_le_bytes(),
            &output,
        ];
        let expected: [u8; 32] = match fields.concat() {
            preimage if preimage.len() <= 8192 => Sha256::digest(preimage).into(),
            preimage => blake3::hash(&preimage).into(),
        };
        assert_eq!(workload.get_position().chain_hash.0, expected);
    }
}
