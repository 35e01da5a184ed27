//! Finds the values that the source's `query` shows and its export omits.
//!
//! The target may answer in another form. So a changed answer is no loss if the source gives its own
//! answer again after it imports an export, which proves that the export has every value.

use serde_json::value::RawValue;

use super::{
    LossCheck, StateLoss, View,
    check::{Check, Exports, Modules, Side},
    comparison::{Change, Comparison, Declarations},
    initial_state::InitialValue,
    json::parse_document,
};
use crate::RuntimeError;

/// The relative difference between two sums of the same `f64` values that counts as rounding. The
/// precision of `f32` would hide a cent in a balance of 10,000.
const MAX_F64_ERROR: f64 = 1e-12;

fn is_rounding_error(before: &RawValue, after: &RawValue) -> bool {
    let texts = [before.get(), after.get()];
    let [Ok(before), Ok(after)] = texts.map(str::parse::<f64>) else { return false };
    texts.iter().any(|text| text.contains(['.', 'e']))
        && before.is_finite()
        && (before - after).abs() <= MAX_F64_ERROR * before.abs().max(1.0)
}

/// Returns whether `answer` is `export`, perhaps without the carriage returns with which the SDK marks values.
fn is_export_repeated(answer: &[u8], export: &[u8]) -> bool {
    answer == export || answer.iter().eq(export.iter().filter(|byte| **byte != b'\r'))
}

/// How an answer differs from the source's.
enum Difference<'a> {
    Values(Vec<Change<'a>>),
    /// Either answer is not JSON.
    Bytes,
}

/// The source's answer and export, and the paths at which the answer may change.
struct Reference<'a> {
    answer: &'a [u8],
    export: &'a [u8],
    declarations: Declarations<'a>,
}

impl<'a> Reference<'a> {
    /// Compares the `answer` of an instance that has `export`. An answer can list a hash set or a hash
    /// map, so its arrays may have another order if `export` shows that a collection has one.
    fn find_difference(&self, answer: &'a [u8], export: &[u8]) -> Option<Difference<'a>> {
        let Some((old, new)) = parse_document(self.answer).zip(parse_document(answer)) else {
            return (answer != self.answer).then_some(Difference::Bytes);
        };
        let mut comparison = Comparison::new(old, new, self.declarations.clone());
        let has_other_order = comparison.has_reorderings()
            && parse_document(self.export).zip(parse_document(export)).is_some_and(|(old, new)| {
                Comparison::new(old, new, Declarations::new(&[]))
                    .finish_with_order(true)
                    .has_other_order
            });
        comparison = comparison.finish_with_order(has_other_order);
        let mut changes = comparison.changes;
        changes.retain(|change| {
            !change.after.is_some_and(|after| is_rounding_error(change.before, after))
        });
        (!changes.is_empty()).then_some(Difference::Values(changes))
    }
}

impl<M: Modules> Check<'_, M> {
    /// Adds the undeclared changes of the answer to `loss`. Leaves both instances unchanged.
    pub(super) fn compare_answers(
        &mut self,
        [instance, imported]: [&mut M::Instance; 2],
        exports: Exports<'_>,
        check: LossCheck,
        loss: &mut StateLoss,
    ) -> Result<(), RuntimeError> {
        let is_strict = check == LossCheck::RunWithAnswers;
        let declared = self.deployment.allowed_changes.list_query_paths();
        let declarations = Declarations::new(&declared);
        let Some(before) = self.modules.read_view(instance, View::Query)? else { return Ok(()) };
        let repeats_export = is_export_repeated(&before, exports.before);
        // A `query` that needs an argument can show nothing without one.
        let is_empty = matches!(&before[..], b"" | b"null" | b"[]" | b"{}");
        if is_empty || declarations.covers_value() || (repeats_export && !is_strict) {
            return Ok(());
        }
        let mut after = self.modules.read_view(imported, View::Query)?;
        let reference = Reference { answer: &before, export: exports.before, declarations };
        if after.as_ref().map_or(repeats_export, |after| {
            (repeats_export && is_export_repeated(after, exports.after))
                || reference.find_difference(after, exports.after).is_none()
        }) {
            return Ok(());
        }
        let (mut after_export, is_decided) = (exports.after.to_vec(), is_strict && after.is_some());
        // The source's import can be written for its predecessor's export, which a rollback produces.
        for state in [exports.before, exports.after].into_iter().filter(|_| !is_decided) {
            let Some(mut copy) = self.modules.import_into_source(state)? else { continue };
            let Some(answer) = self.modules.read_view(&mut copy, View::Query)? else { continue };
            let export = self.modules.read_view(&mut copy, View::Export)?.unwrap_or_default();
            if reference.find_difference(&answer, &export).is_none() {
                return Ok(());
            } else if after.is_none() {
                (after, after_export) = (Some(answer), export);
            }
        }
        let after = after.unwrap_or_default();
        match reference.find_difference(&after, &after_export).expect("the answer differs") {
            Difference::Bytes => loss.add_changed_bytes(View::Query, &before, &after),
            Difference::Values(mut changes) => {
                let initial = self.read_initial_view(Side::Source, View::Query)?;
                let initial = InitialValue::parse(&initial);
                self.remove_initial_fields(View::Query, &before, initial.as_ref(), &mut changes)?;
                changes
                    .iter()
                    .for_each(|change| loss.add_change(View::Query, change, initial.as_ref()));
            }
        }
        Ok(())
    }
}
