//! Writes one workload's period to a self-contained file, and verifies such a file.

use std::{
    collections::{BTreeSet, VecDeque},
    io::{self, Read, Write},
    sync::Arc,
};

use tailfold_client::Client;
use tailfold_protocol::{
    Error, OutputOffset, Timestamp,
    effect::{EncodedCause, InputMarks},
    pause::Skip,
    records::{InputBatch, InputRecord},
    step::Position,
};
use tailfold_runtime::{Runtime, Workload};

use crate::{
    AuditError, Auditor, Period, TableVersionReport, WorkloadVerification,
    authors::AuthorCounter,
    export_file::{Frame, FrameReader, FrameWriter},
    period::PeriodHistory,
    replay::{PendingMigration, Replay, create_mismatch, get_first_input},
    source::WorkloadSource,
    span::Span,
    table_evidence::{EvidenceWriter, ProvenTables},
};

fn describe_replay(
    app: String,
    key: String,
    start: Position,
    [from_time, to_time]: [Option<Timestamp>; 2],
    replay: &mut Replay,
    tables: BTreeSet<TableVersionReport>,
    authors: AuthorCounter,
) -> WorkloadVerification {
    let end = replay.workload.get_position();
    WorkloadVerification {
        app,
        key,
        from_time,
        to_time,
        fired_timer_count: end.timer_count,
        unfired_timer_count: replay.count_due_timers(to_time),
        from_offset: start.next_input_offset,
        to_offset: end.next_input_offset,
        output_count: end.output_tail.0 - start.output_tail.0,
        snapshot_count: replay.snapshot_count,
        chain_hash: end.chain_hash,
        state_digest: replay.workload.compute_state_digest(),
        tables: tables.into_iter().collect(),
        tokens: authors.into_summaries(),
    }
}

/// Returns the frame of the timers that have led from `start` to `end` and precede the input of `span`. That
/// input follows the period, so the frame has only what selects the timers and their tables.
fn build_closing_frame(span: &Span, start: OutputOffset, end: Position) -> Result<Frame, Error> {
    let (input, mut mark) = (get_first_input(&span.inputs)?, Vec::new());
    let InputMarks { restored_time, imported_at, original_time, table_version, .. } =
        input.cause.get_marks();
    let marks = InputMarks {
        restored_time,
        imported_at,
        original_time,
        table_version,
        ..InputMarks::default()
    };
    let cause = EncodedCause::default().with_marks(&marks, &mut mark);
    let mut inputs = InputBatch::default();
    inputs.push(&InputRecord { data: &[], cause, ..input });
    let outputs = span.select_outputs(start..end.output_tail)?;
    Ok(Frame::ClosingTimers { span: Span { inputs, outputs, snapshots: Vec::new() }, end })
}

/// Takes no replay thread, because a slow reader of the export can block the write.
async fn write_frames<W: Write + Send + 'static>(
    mut writer: FrameWriter<W>,
    frames: Vec<Frame>,
) -> io::Result<FrameWriter<W>> {
    let write = move || writer.write_frames(&frames).map(|()| writer);
    tokio::task::spawn_blocking(write).await?
}

impl Auditor {
    /// Verifies `period` and writes it to `writer` on a blocking thread. A refusal of the period
    /// precedes the first write.
    pub async fn export_period(
        &self,
        client: &Client,
        app: &str,
        key: &str,
        period: Period,
        writer: impl Write + Send + 'static,
    ) -> Result<WorkloadVerification, AuditError> {
        client.record_read("export", app, Some(key)).await?;
        let app_id = client.find_application(app).await?;
        let admission = self.admit_scan(app_id).await?;
        let source = WorkloadSource::new(client, app_id, key.into(), &admission);
        let start_replay = || async {
            let opened = PeriodHistory::open(self, &source, period).await?;
            Ok((opened.start_replay().await?, opened))
        };
        let (mut replay, opened) = source.retry_after_trim(start_replay).await?;
        let (history, times) = (&opened.history, [opened.from_time, opened.to_time]);
        let (snapshot, mut replay) = history
            .auditor
            .run_job(move || Ok((replay.workload.capture_snapshot().encode(), replay)))
            .await?;

        let start = snapshot.manifest.position;
        let boundaries = Vec::from_iter(replay.migrations.iter().map(|next| next.boundary.clone()));
        let is_in_period = |skip: &&Skip| {
            let is_passed = skip.offset == start.next_input_offset
                && skip.timer_index.is_some_and(|index| index < start.timer_count);
            let is_closing = skip.offset == history.range.end
                && skip.timer_index.is_some()
                && opened.to_time.is_some();
            !is_passed && (history.range.contains(&skip.offset) || is_closing)
        };
        let mut deployment_ids = vec![snapshot.manifest.running_deployment];
        deployment_ids.extend(boundaries.iter().map(|boundary| boundary.deployment));
        let (app, key) = (app.to_owned(), key.to_owned());
        let mut frames = vec![Frame::Header {
            app: app.clone(),
            key: key.clone(),
            snapshot: snapshot.manifest,
            boundaries,
            skips: history.skips.iter().filter(is_in_period).cloned().collect(),
            times,
        }];
        for id in deployment_ids {
            let loaded = history.load_program(id).await?;
            frames.push(Frame::Module {
                deployment: history.get_deployment(id)?.clone_for_replay(),
                module: loaded.module,
            });
        }
        frames.extend(snapshot.chunks.into_iter().map(Frame::Chunk));
        let mut writer = write_frames(FrameWriter::new(writer), frames).await?;

        let mut authors = AuthorCounter::default();
        let mut reader = history.create_reader(history.range.clone(), true);
        let mut evidence_writer = EvidenceWriter::default();
        replay.trace_table_reads();
        while let Some(mut span) = reader.read_span().await? {
            let replay_span = move || {
                replay.replay_span(&span)?;
                let evidence = evidence_writer.build_evidence(&replay.take_table_reads())?;
                Ok((replay, span, evidence_writer, evidence))
            };
            let evidence;
            (replay, span, evidence_writer, evidence) =
                match history.auditor.run_job(replay_span).await {
                    // Trimmed outputs are omitted from a read, which then looks like a mismatch.
                    Err(AuditError::Mismatch { offset: requested, .. })
                        if let first = source.count_inputs(None).await?
                            && requested < first =>
                    {
                        let last = history.committed.next_input_offset.max(first);
                        return Err(AuditError::OffsetBeforeHorizon { requested, first, last });
                    }
                    result => result?,
                };
            authors.count_inputs(&span.inputs);
            if start.timer_count > 0
                && get_first_input(&span.inputs)?.offset == start.next_input_offset
            {
                span.outputs = span.select_outputs(start.output_tail..OutputOffset(u64::MAX))?;
            }
            let frames = evidence.map(Frame::Tables).into_iter().chain([Frame::Span(span)]);
            writer = write_frames(writer, frames.collect()).await?;
        }
        if let Some((span, time)) = opened.read_closing_span(&replay).await? {
            let committed = history.committed;
            let fire_timers = move || {
                let output_start = replay.workload.get_position().output_tail;
                replay.fire_timers(&get_first_input(&span.inputs)?, time, &committed)?;
                replay.check_timer_outputs(&span)?;
                let evidence = evidence_writer.build_evidence(&replay.take_table_reads())?;
                let mut frames = Vec::from_iter(evidence.map(Frame::Tables));
                frames.push(build_closing_frame(
                    &span,
                    output_start,
                    replay.workload.get_position(),
                )?);
                Ok((frames, replay, evidence_writer))
            };
            let frames;
            (frames, replay, evidence_writer) = history.auditor.run_job(fire_timers).await?;
            writer = write_frames(writer, frames).await?;
        }
        replay.check_committed_position(&history.committed)?;
        let position = replay.workload.get_position();
        let report = history
            .auditor
            .run_job(move || {
                Ok(describe_replay(
                    app,
                    key,
                    start,
                    times,
                    &mut replay,
                    evidence_writer.versions,
                    authors,
                ))
            })
            .await?;
        write_frames(writer, vec![Frame::End { position, state_digest: report.state_digest }])
            .await?;
        Ok(report)
    }
}

/// Verifies an export with no cluster. Blocks.
pub fn verify_export(
    runtime: &Runtime,
    reader: impl Read,
) -> Result<WorkloadVerification, AuditError> {
    let create_error = |expected: &str| AuditError::InvalidExport(format!("{expected} is missing"));
    let mut reader = FrameReader::new(reader)?;
    let Frame::Header { app, key, snapshot, boundaries, skips, times } = reader.read_frame()?
    else {
        return Err(create_error("the header"));
    };
    let Position { next_input_offset, output_tail, .. } = snapshot.position;
    if next_input_offset.0.max(output_tail.0) > i64::MAX as u64 {
        return Err(AuditError::InvalidExport(format!(
            "next_input_offset={next_input_offset} and output_tail={output_tail} must be below 2^63"
        )));
    }
    let mut read_program = || match reader.read_frame()? {
        Frame::Module { deployment, module } => Ok(runtime.load_program(&deployment, &module)?),
        _ => Err(create_error("a module")),
    };
    let program = read_program()?;
    let mut migrations = VecDeque::new();
    for boundary in boundaries {
        boundary.verdict.as_ref().ok_or_else(|| create_error("a migration verdict"))?;
        migrations.push_back(PendingMigration { boundary, target: read_program()? });
    }
    let chunks = snapshot.chunk_hashes.iter().map(|_| match reader.read_frame()? {
        Frame::Chunk(chunk) => Ok(chunk),
        _ => Err(create_error("a snapshot chunk")),
    });
    let workload = Workload::restore(&program, &snapshot, &chunks.collect::<Result<Vec<_>, _>>()?)?;

    let mut replay = Replay::new(workload, migrations);
    replay.workload.set_skips(&skips);
    replay.workload.set_key(key.as_str());
    let (mut tables, mut versions) = (Arc::new(ProvenTables::default()), BTreeSet::new());
    replay.workload.set_table_source(tables.clone());
    let mut authors = AuthorCounter::default();
    loop {
        match reader.read_frame()? {
            Frame::Tables(evidence) => {
                tables = tables.read_successor(evidence, &mut versions)?.into();
                replay.workload.set_table_source(tables.clone());
            }
            Frame::Span(span) if span.outputs.is_some() => {
                replay.replay_span(&span)?;
                authors.count_inputs(&span.inputs);
            }
            Frame::ClosingTimers { span, end } => {
                let time = times[1].ok_or_else(|| create_error("the time of the period's end"))?;
                let output_start = replay.workload.get_position().output_tail;
                replay.fire_timers(&get_first_input(&span.inputs)?, time, &end)?;
                replay.check_timer_outputs(&span)?;
                if span.select_outputs(output_start..end.output_tail)? != span.outputs {
                    return Err(create_mismatch(end.next_input_offset, "an output has no timer"));
                }
            }
            Frame::End { position, state_digest } => {
                replay.check_position(&position, "the end of the file")?;
                let report = describe_replay(
                    app,
                    key,
                    snapshot.position,
                    times,
                    &mut replay,
                    versions,
                    authors,
                );
                if report.state_digest != state_digest {
                    return Err(create_mismatch(
                        report.to_offset,
                        "the final state digest differs",
                    ));
                }
                return Ok(report);
            }
            _ => return Err(create_error("a span with its outputs")),
        }
    }
}

#[cfg(test)]
mod tests;
