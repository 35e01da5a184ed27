//! Handles a leader's feed: inputs, verdicts and assignments.

use arrayvec::ArrayVec;
use tailfold_protocol::{
    agent::{FeedBatch, FeedItem},
    codec::{DecodeError, batch::measure_batch},
};

use super::{
    Scope,
    queues::Queues,
    table::{PREFETCH_GROUP_SIZE, Slots},
};

pub fn handle_feed(
    scope: &mut Scope<'_>,
    slots: &mut Slots,
    queues: &mut Queues,
    batch: &FeedBatch,
) -> Result<(), DecodeError> {
    let version = scope.network.get_wire_version(scope.port.main);
    scope.port.report.acknowledged_bytes += measure_batch::<FeedBatch>(version, &batch.0) as u64;
    let mut items = batch.iter();
    let mut group = ArrayVec::<_, PREFETCH_GROUP_SIZE>::new();
    loop {
        for item in items.by_ref().take(PREFETCH_GROUP_SIZE) {
            group.push(item?);
        }
        if group.is_empty() {
            return Ok(());
        }
        prefetch_group(slots, &group);
        for item in group.drain(..) {
            handle_item(scope, slots, queues, item);
        }
    }
}

fn prefetch_group(slots: &mut Slots, group: &[FeedItem<'_>]) {
    let mut workloads = ArrayVec::<_, PREFETCH_GROUP_SIZE>::new();
    for item in group {
        if let FeedItem::Input { workload, .. } | FeedItem::StepCommitted { workload, .. } = item
            && let entry = (*workload, matches!(item, FeedItem::Input { .. }))
            && workloads.last() != Some(&entry)
        {
            workloads.push(entry);
        }
    }
    slots.prefetch_slots(workloads.iter().map(|(workload, _)| *workload));
    for (workload, _) in workloads.iter().filter(|(_, is_input)| *is_input) {
        if let Some(instance) = slots.find_slot(*workload).and_then(|slot| slot.get_instance()) {
            instance.workload.prefetch_instance();
        }
    }
}

#[inline]
fn handle_item(scope: &mut Scope<'_>, slots: &mut Slots, queues: &mut Queues, item: FeedItem<'_>) {
    let slot = match item {
        FeedItem::Input { workload, input } => {
            scope.port.is_report_due = true;
            let Some(slot) = slots.find_slot(workload) else {
                return scope.port.request_assignment(scope.network, workload);
            };
            if slot.handle_input(scope, &input) {
                queues.mark_dirty(slot);
                return;
            }
            slot
        }
        FeedItem::StepCommitted { workload, next_input_offset } => {
            let Some(slot) = slots.find_slot(workload) else { return };
            if !slot.handle_commit(scope, next_input_offset) {
                return;
            }
            slot
        }
        FeedItem::StepRefused { workload, verdict, end, position } => {
            let Some(slot) = slots.find_slot(workload) else { return };
            slot.handle_refusal(scope, verdict, end, position);
            slot
        }
        FeedItem::Progress { workload, position, is_snapshot_point } => {
            let Some(slot) = slots.find_slot(workload) else { return };
            slot.handle_progress(scope.now, position, is_snapshot_point);
            slot
        }
        FeedItem::Assign(assignment) => {
            scope.port.is_report_due = true;
            let slot = slots.find_or_add_slot(&assignment);
            if scope.port.requested_assignments.remove(&assignment.workload) == Some(true) {
                slot.request_snapshot();
            }
            slot.handle_assignment(scope, *assignment);
            slot
        }
        FeedItem::SnapshotRequest(workload) => {
            let Some(slot) = slots.find_slot(workload) else {
                scope.port.request_assignment(scope.network, workload);
                scope.port.requested_assignments.insert(workload, true);
                return;
            };
            slot.request_snapshot();
            slot
        }
        FeedItem::Probe => return scope.port.is_report_due = true,
        FeedItem::Query(query) => {
            scope.port.is_report_due = true;
            let Some(slot) = slots.find_slot(query.workload) else {
                scope.port.request_assignment(scope.network, query.workload);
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
            scope.uploader.record_stored_chunk(scope.now, app, size_bytes as usize);
            return;
        }
    };
    queues.mark_runnable(slot);
}
