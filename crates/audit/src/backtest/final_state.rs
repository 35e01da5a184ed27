//! Compares two states that different modules can hold. Performs no I/O.

use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use tailfold_protocol::InputOffset;
use tailfold_runtime::{QueryError, RuntimeError, Workload};

use crate::{
    Payload, StateChange,
    report::remove_line_breaks,
    state_diff::{Value, list_changes, parse_state},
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
    let mut read_texts = |view| {
        let [committed, candidate] =
            workloads.each_mut().map(|workload| read_view(workload, view, query_argument));
        Ok::<_, RuntimeError>([committed?, candidate?])
    };
    let answers = read_texts(StateView::Query)?;
    let (view, texts) = if answers[0] != answers[1] && !is_permutation(&answers) {
        (StateView::Query, answers)
    } else {
        // A migration can reorder a hash set, and with it an answer. Only the export shows what is a set.
        let exports = read_texts(StateView::Export)?;
        match &exports {
            [left, right] if left == right && is_same_json(&answers) => return Ok(None),
            [Some(left), Some(right)]
                if left != right
                    && is_permutation(&exports)
                    && workloads[0].has_same_values(left, right)? =>
            {
                return Ok(None);
            }
            _ if is_same_json(&answers) => (StateView::Export, exports),
            _ => (StateView::Query, answers),
        }
    };
    let changes = list_text_changes(&texts).unwrap_or_default();
    let [committed, candidate] = texts.map(|text| text.map(encode_on_one_line));
    let (key, offset) = (key.to_owned(), workloads[0].get_position().next_input_offset);
    Ok(Some(StateDifference { key, offset, view, committed, candidate, changes }))
}

/// One view of the committed state and of the candidate's.
type Texts = [Option<Vec<u8>>; 2];

fn parse_texts(texts: &Texts) -> Option<(Value, Value)> {
    let [left, right] = texts.each_ref().map(|text| parse_state(text.as_ref()?).ok());
    left.zip(right)
}

/// Returns `None` unless both texts are JSON.
fn list_text_changes(texts: &Texts) -> Option<Vec<StateChange>> {
    parse_texts(texts).map(|(left, right)| list_changes(&left, &right))
}

/// Returns whether the texts differ at most in whitespace and in the order of fields.
fn is_same_json(texts: &Texts) -> bool {
    texts[0] == texts[1] || list_text_changes(texts).is_some_and(|changes| changes.is_empty())
}

/// Returns whether both texts are JSON, and differ at most in the order of fields and elements.
fn is_permutation(texts: &Texts) -> bool {
    parse_texts(texts).is_some_and(|(left, right)| left.format_sorted() == right.format_sorted())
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
