//! Mutates each level of the path from a manifest to a record, with valid checksums above it.

use std::{path::Path, sync::Arc};

use tailfold_fuzz::fuzz_parser;
use tailfold_protocol::{
    GroupId,
    codec::{decode_value, encode_value},
    version::FormatVersion,
};
use xxhash_rust::xxh3::xxh3_64;

use super::*;
use crate::{
    Storage, StorageError, StoreConfig,
    file::{Directory, FileKind, FileWriter},
    fs::MemoryFileSystem,
    manifest::Manifest,
    record::{Bound, Record, RecordCodec, Tails},
};

const RECORD_COUNT: u32 = 6;

/// Writes a segment and reads it in every way. `edit_part` replaces each encoding before its checksum.
fn write_and_read_segment(
    edit_part: &mut dyn FnMut(Vec<u8>) -> Vec<u8>,
) -> Result<(), StorageError> {
    let storage = Storage::new(StoreConfig::default(), Arc::new(MemoryFileSystem::new()));
    let directory = Directory::new(&storage, Path::new("/shard"), GroupId(0), 0);
    storage.file_system.create_directory(&directory.path).unwrap();
    let create_id = |index: u32| RecordId { workload: index / 3, key: index.into(), order: 0 };
    let (file, root) = FileWriter::write_file(&directory, FileKind::Segment, |file| {
        let (mut codec, mut block) = (RecordCodec::default(), Vec::new());
        for index in 0..RECORD_COUNT {
            let record =
                Record { id: create_id(index), sequence: u64::from(index) + 1, payload: &[0; 12] };
            codec.encode_record(&record, &mut block);
        }
        let handle = file.write_block(&edit_part(block))?;
        let entry = BlockEntry {
            first: create_id(0),
            last: codec.previous,
            record_count: RECORD_COUNT,
            handle,
        };
        let table = Table {
            stream: Stream::Outputs,
            record_count: RECORD_COUNT.into(),
            raw_bytes: handle.raw_bytes.into(),
            block_index: file.write_block(&edit_part(encode_value(&vec![entry])))?,
        };
        let tail_page = file.write_block(&edit_part(encode_value(&vec![Tails::default(); 2])))?;
        file.write_block(&edit_part(encode_value(&Root {
            tables: vec![table],
            tail_pages: vec![tail_page],
        })))
    })?;
    let extent = Extent {
        first_index: LogIndex(1),
        last_index: LogIndex(2),
        first_sequence: 1,
        sequence_end: u64::from(RECORD_COUNT) + 1,
        sealed_at: Timestamp(1),
        history_bytes: 1,
    };
    let segment = Segment {
        file,
        root,
        raw_bytes: 1,
        extent,
        stage: Stage::Final,
        changed_tails: None,
        held: None,
    };
    let manifest =
        Manifest { version: FormatVersion::LATEST, segments: vec![segment], ..Manifest::default() };
    let mut bytes = [&manifest.encode()[..12], &edit_part(encode_value(&manifest))].concat();
    bytes.extend(xxh3_64(&bytes).to_le_bytes());

    for segment in Manifest::decode(&bytes, &directory.path)?.segments {
        directory.adopt_file(&segment.file);
        let create_reader = |access| SegmentReader::new(&segment, access);
        let segments = std::slice::from_ref(&segment);
        let results = [
            create_reader(Access::Bulk)
                .scan_workload(
                    Scan {
                        workload: 1,
                        stream: Stream::Outputs,
                        bound: Bound::Key(4),
                        expected_count: 2,
                    },
                    &mut |_| true,
                )
                .map(drop),
            create_reader(Access::LocalQuery).scan_sequences(
                segment.extent.first_sequence,
                &Default::default(),
                &mut |_| true,
            ),
            read_tails(segments, Access::LocalQuery, 1).map(drop),
            read_all_tails(segments).map(drop),
        ];
        results.into_iter().collect::<Result<(), _>>()?;
    }
    Ok(())
}

#[test]
fn fuzz_segments_and_manifests() {
    let mut parts = Vec::new();
    let record_part = &mut |part: Vec<u8>| {
        parts.push(part.clone());
        part
    };
    write_and_read_segment(record_part).unwrap();
    for original in parts {
        fuzz_parser(&[&original], |mutated| {
            write_and_read_segment(&mut |part| {
                if part == original { mutated.to_vec() } else { part }
            })
            .is_ok()
        });
    }
}

/// These cases need two mutations, which a short run does not find.
#[test]
fn refuses_a_wrong_block_handle_in_a_file_with_a_wrong_size() {
    for (size_bytes, offset, stored_bytes, expected) in
        [(1 << 40, 0, u32::MAX, "block size limit"), (u64::MAX, u64::MAX - 1, 1, "exceeds 2^63")]
    {
        let result = write_and_read_segment(&mut |part| {
            let Ok(mut manifest) = decode_value::<Manifest>(&part) else { return part };
            let segment = &mut manifest.segments[0];
            Arc::get_mut(&mut segment.file).unwrap().size_bytes = size_bytes;
            (segment.root.offset, segment.root.stored_bytes) = (offset, stored_bytes);
            encode_value(&manifest)
        });
        let error = result.unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
