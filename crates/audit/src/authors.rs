//! The tokens that appended inputs, in reports.

use std::collections::BTreeMap;

use serde::Serialize;
use tailfold_protocol::{
    author::AuthorMark,
    records::{InputBatch, InputRecord},
};

/// Every field is absent for an input that the cluster created, or that precedes format version 5.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub struct AuthorReport {
    /// The name of the token that appended the input, or the original of a redriven one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
    /// Differs between two tokens that have had the same name.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub token_id: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub redriven_by: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub redriven_by_id: Option<String>,
}

impl AuthorReport {
    pub fn from_input(input: &InputRecord<'_>) -> Self {
        let describe = |mark: AuthorMark<'_>| (mark.get_name().into_owned(), mark.id.to_string());
        let marks = input.cause.get_marks();
        let (token, token_id) = marks.author.map(describe).unzip();
        let (redriven_by, redriven_by_id) = marks.redriven_by.map(describe).unzip();
        Self { token, token_id, redriven_by, redriven_by_id }
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl std::fmt::Display for AuthorReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let parts = [
            ("", &self.token, &self.token_id),
            ("redriven by ", &self.redriven_by, &self.redriven_by_id),
        ];
        let parts = parts.into_iter().filter_map(|(label, name, id)| {
            Some(format!("{label}{} ({})", name.as_ref()?, id.as_ref()?))
        });
        formatter.write_str(&Vec::from_iter(parts).join(", "))
    }
}

/// The inputs of a period that have one author.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AuthorSummary {
    #[serde(flatten)]
    pub author: AuthorReport,
    pub first_offset: u64,
    pub last_offset: u64,
    pub input_count: u64,
}

#[derive(Default)]
pub(crate) struct AuthorCounter(BTreeMap<AuthorReport, AuthorSummary>);

impl AuthorCounter {
    pub fn count_inputs(&mut self, inputs: &InputBatch) {
        let inputs = Vec::from_iter(inputs.iter().flatten());
        for run in inputs.chunk_by(|left, right| left.cause == right.cause) {
            let (author, first_offset) = (AuthorReport::from_input(&run[0]), run[0].offset.0);
            if author.is_empty() {
                continue;
            }
            let empty = AuthorSummary { author, first_offset, last_offset: 0, input_count: 0 };
            let summary = self.0.entry(empty.author.clone()).or_insert(empty);
            summary.last_offset = run[run.len() - 1].offset.0;
            summary.input_count += run.len() as u64;
        }
    }

    pub fn into_summaries(self) -> Vec<AuthorSummary> {
        self.0.into_values().collect()
    }
}
