//! Reads the inputs in the checkpoints of a log node that is not running.

use std::{path::Path, sync::Arc};

use tailfold_protocol::{AppId, GroupId, Timestamp, WorkloadIndex, records::InputBatch};
use tailfold_shard_state::{ShardState, WorkloadTable};
use tailfold_storage::{
    GroupStore, ManualExecutor, Query, ReadResult, Storage, StorageError, StoreConfig,
    fs::OsFileSystem,
};

use crate::node::get_group_directory;

/// Passes the retained inputs of `app` in `shard` that are stamped after `time` to `visit`, by
/// workload key and in offset order. Blocks.
pub fn visit_stored_inputs<E: From<StorageError>>(
    data_directory: &Path,
    shard: GroupId,
    app: AppId,
    time: Timestamp,
    mut visit: impl FnMut(&str, &InputBatch) -> Result<(), E>,
) -> Result<(), E> {
    let storage = Storage::new(StoreConfig::default(), Arc::new(OsFileSystem));
    let (path, mut workloads) =
        (get_group_directory(data_directory, shard), WorkloadTable::default());
    let load_workload = &mut |index, state: &[u8]| workloads.load_workload(index, state);
    let (store, checkpoint) =
        GroupStore::open(&storage, &path, shard, ManualExecutor::new(), 0, load_workload)?;
    let Some(checkpoint) = checkpoint else { return Ok(()) };
    let state = ShardState::decode_checkpoint(&checkpoint.service_state, workloads)
        .map_err(StorageError::Malformed)?;
    let workloads = state.workloads.iter_from(WorkloadIndex(0));
    for (index, workload) in workloads.filter(|(_, workload)| workload.app == app) {
        let mut from =
            match store.plan_read(Query::OffsetAtTime { workload: index, time }).execute()? {
                ReadResult::Offset(offset) => offset,
                other => unreachable!("OffsetAtTime returned {other:?}"),
            };
        while let query = (Query::Inputs { workload: index, from, limit: u32::MAX })
            && let ReadResult::Inputs(inputs) = store.plan_read(query).execute()?
            && let Some(last) = inputs.iter().last()
        {
            from = last.map_err(StorageError::Malformed)?.offset + 1;
            visit(&workload.key, &inputs)?;
        }
    }
    Ok(())
}
