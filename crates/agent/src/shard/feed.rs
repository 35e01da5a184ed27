//! Handles a leader's feed: inputs, verdicts and assignments.

use arrayvec::ArrayVec;
use tailfold_protocol::{
    InputOffset, WorkloadIndex,
    agent::{FeedBatch, FeedItem},
    codec::{DecodeError, batch::measure_batch, decode_prefix},
    prefetch::prefetch_value,
    timer::FoldPoint,
};

use super::{
    queues::Queues,
    table::{PREFETCH_GROUP_SIZE, Slots},
};
use crate::{priority::Priority, scope::Scope};

/// About the size of one group of small inputs.
const PREFETCHED_FEED_BYTES: usize = 2048;
/// An instance is prefetched this many inputs ahead. The lines of a whole group would exceed the
/// processor's queue of misses, so that no fold could overlap them.
const INSTANCE_PREFETCH_DISTANCE: usize = 1;

pub fn handle_feed(
    scope: &mut Scope<'_>,
    slots: &mut Slots,
    queues: &mut Queues,
    batch: &FeedBatch,
) -> Result<(), DecodeError> {
    let version = scope.network.get_wire_version(scope.port.main);
    scope.port.report.acknowledged_bytes += measure_batch::<FeedBatch>(version, &batch.0) as u64;
    scope.port.pacing.record_feed(scope.now);
    let (mut remainder, mut group) =
        (batch.0.as_slice(), ArrayVec::<_, PREFETCH_GROUP_SIZE>::new());
    while !remainder.is_empty() {
        while !remainder.is_empty() && !group.is_full() {
            group.push(decode_prefix(&mut remainder)?);
        }
        prefetch_value(&remainder[..remainder.len().min(PREFETCHED_FEED_BYTES)]);
        slots.prefetch_slots(group.iter().filter_map(|item| match item {
            FeedItem::Input { workload, .. } | FeedItem::StepCommitted { workload, .. } => {
                Some(*workload)
            }
            _ => None,
        }));
        let folded: ArrayVec<_, PREFETCH_GROUP_SIZE> =
            group.iter().filter_map(get_input_workload).collect();
        let mut upcoming = folded.into_iter();
        upcoming
            .by_ref()
            .take(INSTANCE_PREFETCH_DISTANCE)
            .for_each(|index| slots.prefetch_instance(index));
        for item in group.drain(..) {
            if let Some(index) = get_input_workload(&item).and_then(|_| upcoming.next()) {
                slots.prefetch_instance(index);
            }
            handle_item(scope, slots, queues, item);
        }
    }
    Ok(())
}

fn get_input_workload(item: &FeedItem<'_>) -> Option<WorkloadIndex> {
    let FeedItem::Input { workload, .. } = item else { return None };
    Some(*workload)
}

#[inline]
fn handle_item(scope: &mut Scope<'_>, slots: &mut Slots, queues: &mut Queues, item: FeedItem<'_>) {
    let slot = match item {
        FeedItem::Input { workload, input } => {
            scope.port.is_report_due = true;
            let Some(slot) = slots.find_slot(workload) else {
                let is_bulk = Priority::from_input(&input) == Priority::Bulk;
                scope.port.request_assignment(workload, is_bulk.then_some(input.offset));
                return;
            };
            if slot.handle_input(scope, &input) {
                scope.port.report.has_immediate_steps = true;
                queues.mark_dirty(slot);
                return;
            }
            slot
        }
        FeedItem::StepCommitted { workload, next_input_offset: offset, timer_count } => {
            let Some(slot) = slots.find_slot(workload) else { return };
            if !slot.handle_commit(scope, FoldPoint { offset, timer_count }) {
                return;
            }
            slot
        }
        FeedItem::StepRefused { workload, verdict, end, position, end_timer_count } => {
            let end = FoldPoint { offset: end, timer_count: end_timer_count };
            let Some(slot) = slots.find_slot(workload) else { return };
            slot.handle_refusal(scope, verdict, end, position);
            slot
        }
        FeedItem::Progress { workload, position, is_snapshot_point, is_tracked } => {
            let Some(slot) = slots.find_slot(workload) else { return };
            slot.handle_progress(scope, position, is_snapshot_point, is_tracked);
            slot
        }
        FeedItem::Assign(assignment) => {
            scope.port.is_report_due = true;
            let slot = slots.find_or_add_slot(&assignment);
            let request = scope.port.requested_assignments.remove(&assignment.workload);
            slot.handle_assignment(scope, *assignment);
            if let Some(request) = request {
                if request.needs_snapshot {
                    slot.request_snapshot();
                }
                request
                    .first_bulk_offset
                    .into_iter()
                    .for_each(|offset| slot.record_bulk_work(offset));
            }
            slot
        }
        FeedItem::SnapshotRequest(workload) => {
            let Some(slot) = slots.find_slot(workload) else {
                let bulk_offset = Some(InputOffset(u64::MAX));
                scope.port.request_assignment(workload, bulk_offset).needs_snapshot = true;
                return;
            };
            slot.request_snapshot();
            slot
        }
        FeedItem::Delta { workload, delta } => {
            let Some(slot) = slots.find_slot(workload) else { return };
            slot.handle_delta(scope, &delta);
            slot
        }
        FeedItem::SnapshotDue(workload) => {
            slots.find_slot(workload).into_iter().for_each(|slot| slot.handle_due_snapshot(scope));
            return;
        }
        FeedItem::Probe => return scope.port.is_report_due = true,
        FeedItem::Query(query) => {
            scope.port.is_report_due = true;
            let Some(slot) = slots.find_slot(query.workload) else {
                scope.port.request_assignment(query.workload, None);
                // The leader must repeat the assignment before the query.
                scope.port.send_report(scope.network);
                return crate::slot::send_reply(scope, &query, None);
            };
            slot.handle_query(scope, query);
            slot
        }
        FeedItem::Release(workload) => {
            slots.find_slot(workload).into_iter().for_each(|slot| slot.release(scope));
            return;
        }
        FeedItem::CommittedThrough(time) => {
            scope.port.committed_time = time;
            return;
        }
        FeedItem::ChunkStored { size_bytes, app } => {
            if let Some(app) = app {
                scope.uploader.record_stored_chunk(scope.now, app, size_bytes as usize);
            }
            return;
        }
    };
    queues.mark_runnable(slot);
}
