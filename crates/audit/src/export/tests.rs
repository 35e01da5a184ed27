//! Checks that the verification of an export detects every alteration.

use std::sync::LazyLock;

use tailfold_protocol::{
    DeploymentId, Digest, InputOffset, OutputOffset, Timestamp,
    codec::{decode_stored, decode_value, encode_stored},
    deployment::GuestLimits,
    effect::TimerId,
    records::{InputBatch, InputRecord, OutputBatch, OutputBody, OutputRecord},
    step::StepOutput,
};
use tailfold_runtime::RuntimeConfig;

use super::*;
use crate::span::Span;

static RUNTIME: LazyLock<Runtime> =
    LazyLock::new(|| Runtime::new(RuntimeConfig { cache_directory: None }).unwrap());

/// Returns an export of three inputs of the counter, after `edit_span` changes its span.
fn build_export(edit_span: impl FnOnce(&mut Span)) -> Vec<u8> {
    let prepared =
        RUNTIME.prepare_module(tailfold_example_modules::COUNTER, &GuestLimits::default()).unwrap();
    let deployment = prepared.create_deployment(DeploymentId(1), GuestLimits::default());
    let mut workload =
        Workload::new(&RUNTIME.load_program(&deployment, &prepared.bytes).unwrap()).unwrap();
    let snapshot = workload.capture_snapshot().encode();
    let (mut inputs, mut outputs) = (InputBatch::default(), OutputBatch::default());
    for offset in 0..3 {
        let input = InputRecord {
            offset: InputOffset(offset),
            timestamp: Timestamp(9),
            data: b"data",
            cause: Default::default(),
        };
        let mut encoded = Vec::new();
        workload.apply_input(&input, 0, &mut encoded).unwrap();
        inputs.push(&input);
        outputs.push(&OutputRecord {
            is_imported: false,
            timer_id: None,
            offset: OutputOffset(offset),
            input_offset: input.offset,
            chain_check: (offset == 1).then(|| workload.get_position().chain_hash.get_prefix()),
            body: decode_value::<StepOutput<'_>>(&encoded).unwrap().body,
        });
    }
    let last = workload.capture_snapshot().encode().manifest;
    let end = Frame::End { position: last.position, state_digest: last.state_digest };
    let mut span = Span { inputs, outputs: Some(outputs), snapshots: vec![last] };
    edit_span(&mut span);

    let mut file = Vec::new();
    let mut writer = FrameWriter::new(&mut file);
    for frame in [
        Frame::Header {
            skips: Vec::new(),
            times: [None; 2],
            app: "a".into(),
            key: "k".into(),
            snapshot: snapshot.manifest,
            boundaries: Vec::new(),
        },
        Frame::Module { deployment, module: prepared.bytes },
        Frame::Chunk(snapshot.chunks[0].clone()),
        Frame::Span(span),
        end,
    ] {
        writer.write_frames(&[frame]).unwrap();
    }
    file
}

#[test]
fn reports_every_altered_missing_or_added_byte() {
    let file = build_export(|_| {});
    let report = verify_export(&RUNTIME, &file[..]).unwrap();
    assert_eq!((report.to_offset.0, report.output_count, report.snapshot_count), (3, 3, 1));
    let is_reported =
        |file: &[u8]| matches!(verify_export(&RUNTIME, file), Err(AuditError::InvalidExport(_)));
    for index in 0..file.len() {
        let mut altered = file.clone();
        altered[index] ^= 1 << (index % 8);
        assert!(is_reported(&altered) && is_reported(&file[..index]), "index={index}");
    }
    assert!(is_reported(&[&file[..], &[0]].concat()));
}

#[test]
fn reports_an_edit_whose_checksums_were_recomputed() {
    type Edit = fn(&mut Span);
    let cases: [(Edit, &str); 6] = [
        (|span| span.inputs.0[3] ^= 1, "input 1: the chain hash differs"),
        (|span| *span.inputs.0.iter_mut().nth_back(1).unwrap() ^= 1, "input 3: the snapshot has"),
        (
            |span| span.outputs.as_mut().unwrap().0[10] ^= 1,
            "input 0: the outputs from offset 0 differ",
        ),
        (
            |span| span.outputs.as_mut().unwrap().0[0] ^= 1,
            "input 0: the committed outputs are not numbered",
        ),
        (|span| span.outputs.as_mut().unwrap().0.clear(), "input 0: committed_output_count=0"),
        (|span| span.snapshots[0].state_digest.0[0] ^= 1, "input 3: the snapshot's state_digest"),
    ];
    for (edit_span, expected) in cases {
        let error = verify_export(&RUNTIME, &build_export(edit_span)[..]).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn reads_a_span_with_the_outputs_of_many_timers() {
    // Incompressible, so that both sizes of the frame are large.
    let (mut data, mut outputs) = (vec![0; 33 << 20], OutputBatch::default());
    blake3::Hasher::new().finalize_xof().fill(&mut data);
    for (index, output) in (0..).zip(data.chunks(256)) {
        outputs.push(&OutputRecord {
            is_imported: false,
            offset: OutputOffset(index),
            input_offset: InputOffset(0),
            timer_id: Some(TimerId(index)),
            chain_check: None,
            body: OutputBody::Data(output),
        });
    }
    let file = build_export(|span| span.outputs = Some(outputs.clone()));
    let mut reader = FrameReader::new(&file[..]).unwrap();
    let last_frame = (0..4).map(|_| reader.read_frame().unwrap()).last();
    let Some(Frame::Span(span)) = last_frame else { panic!("the fourth frame is the span") };
    assert!(span.outputs.unwrap().0 == outputs.0);
}

#[test]
fn fuzz_exports() {
    let file = build_export(|_| {});
    let mut reader = FrameReader::new(&file[..]).unwrap();
    let frames: Vec<_> = std::iter::from_fn(|| reader.read_frame().ok()).collect();
    let encodings: Vec<_> = frames.iter().map(encode_stored).collect();
    for (index, frame) in frames.iter().enumerate() {
        // A mutation of a module's code would stop at its hash.
        let kept_bytes = if let Frame::Module { module, .. } = frame { module.len() } else { 0 };
        let (prefix, suffix) = encodings[index].split_at(encodings[index].len() - kept_bytes);
        if matches!(frame, Frame::Chunk(_)) {
            continue;
        }
        tailfold_fuzz::fuzz_parser(&[prefix], |mutated| {
            let Ok(frame) = decode_stored(&[mutated, suffix].concat()) else { return false };
            verify_edited_frames(&encodings, |frames| frames[index] = frame);
            true
        });
    }

    let Frame::Chunk(chunk) = &frames[2] else { panic!("the third frame is the chunk") };
    tailfold_fuzz::fuzz_parser(&[zstd::decode_all(&chunk[1..]).unwrap()], |content| {
        let chunk = [&chunk[..1], &zstd::bulk::compress(content, 1).unwrap()].concat();
        let error = verify_edited_frames(&encodings, |frames| {
            if let Frame::Header { snapshot, .. } = &mut frames[0] {
                snapshot.chunk_hashes = vec![Digest::from_content(&chunk)];
            }
            frames[2] = Frame::Chunk(chunk.into());
        });
        // The state digest is compared after the whole chunk is parsed.
        error.is_none_or(|error| error.to_string().contains("expected_digest"))
    });
}

fn verify_edited_frames(
    encodings: &[Vec<u8>],
    edit_frames: impl FnOnce(&mut [Frame]),
) -> Option<AuditError> {
    let mut frames: Vec<Frame> =
        encodings.iter().map(|bytes| decode_stored(bytes).unwrap()).collect();
    edit_frames(&mut frames);
    let mut file = Vec::new();
    FrameWriter::new(&mut file).write_frames(&frames).unwrap();
    verify_export(&RUNTIME, &file[..]).err()
}
