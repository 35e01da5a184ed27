//! Compares two states that different modules can hold. Performs no I/O.

use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use tailfold_protocol::InputOffset;
use tailfold_runtime::{QueryError, RuntimeError, Workload};

use crate::{
    Payload, StateChange,
    report::remove_line_breaks,
    state_diff::{list_changes, parse_state},
};

/// What shows a state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum StateView {
    Query,
    /// `export_state`, if the answers of `query` are equal or absent.
    Export,
}

/// A workload whose two states at the end of the period differ.
#[derive(Clone, Debug, Serialize)]
pub struct StateDifference {
    pub key: String,
    /// The number of inputs that both states follow.
    pub offset: InputOffset,
    pub view: StateView,
    /// The guest's JSON, a [`Payload`] for other bytes, or `None` if the call is absent or fails.
    pub committed: Option<Box<RawValue>>,
    pub candidate: Option<Box<RawValue>>,
    /// From `committed` to `candidate`. Empty unless both are JSON.
    pub changes: Vec<StateChange>,
}

/// Returns the first view in which the committed and the candidate's state in `workloads` differ.
pub fn compare_states(
    key: &str,
    mut workloads: [&mut Workload; 2],
    query_argument: &[u8],
) -> Result<Option<StateDifference>, RuntimeError> {
    for view in [StateView::Query, StateView::Export] {
        let [committed, candidate] =
            workloads.each_mut().map(|workload| read_view(workload, view, query_argument));
        let texts = [committed?, candidate?];
        if texts[0] == texts[1] {
            continue;
        }
        let changes = match texts.each_ref().map(|text| parse_state(text.as_ref()?).ok()) {
            // A migration can reorder a hash set.
            [Some(left), Some(right)] if left.format_sorted() == right.format_sorted() => continue,
            [Some(left), Some(right)] => list_changes(&left, &right),
            _ => Vec::new(),
        };
        let [committed, candidate] = texts.map(|text| text.map(encode_on_one_line));
        let (key, offset) = (key.to_owned(), workloads[0].get_position().next_input_offset);
        return Ok(Some(StateDifference { key, offset, view, committed, candidate, changes }));
    }
    Ok(None)
}

fn read_view(
    workload: &mut Workload,
    view: StateView,
    query_argument: &[u8],
) -> Result<Option<Vec<u8>>, RuntimeError> {
    match view {
        StateView::Export => workload.export_state(),
        StateView::Query => match workload.run_query(query_argument) {
            Err(QueryError::Runtime(error)) => Err(error),
            result => Ok(result.ok()),
        },
    }
}

fn encode_on_one_line(text: Vec<u8>) -> Box<RawValue> {
    match serde_json::from_slice(&text) {
        Ok(json) => remove_line_breaks(json),
        Err(_) => to_raw_value(&Payload(text)).expect("a payload is JSON"),
    }
}
