//! `append --wait`: prints the outputs of each saved record, in the order of the records.

use std::{ffi::OsString, time::Duration};

use anyhow::{Context, anyhow};
use futures_util::{StreamExt, stream};
use tailfold_client::{AppendError, Client, Receipt};
use tailfold_protocol::{
    AppId, Error, OutputOffset,
    text::{format_duration, parse_duration},
};

use crate::{output::StdoutClosed, record_printer::RecordPrinter};

const MAX_CONCURRENT_WAIT_COUNT: usize = 256;

/// Turns `--wait 10s` into `--wait=10s`. The option's value is optional, so the parser could not
/// tell it from a following APP or KEY. A number with a missing or wrong unit is joined too, so that
/// the parser refuses it.
pub fn join_wait_value(
    arguments: impl Iterator<Item = OsString>,
) -> impl Iterator<Item = OsString> {
    let mut arguments = arguments.peekable();
    let is_duration = |text: &OsString| {
        let text = text.to_string_lossy();
        let number = text.trim_end_matches(char::is_alphabetic);
        parse_duration(&text).is_ok() || number.parse::<f64>().is_ok()
    };
    std::iter::from_fn(move || {
        let mut argument = arguments.next()?;
        if argument == "--wait"
            && let Some(value) = arguments.next_if(is_duration)
        {
            argument.extend(["=".into(), value]);
        }
        Some(argument)
    })
}

pub(super) struct OutputWaiter {
    pub client: Client,
    pub app: AppId,
    pub wait: Duration,
    pub printer: RecordPrinter,
    /// Whether the records have different keys, which the lines then show.
    pub prints_keys: bool,
}

/// Fails if the token cannot read the outputs of `key`.
pub(super) async fn check_permission(client: &Client, app: AppId, key: &str) -> Result<(), Error> {
    client.read_outputs(app, key, OutputOffset(u64::MAX), 0, Duration::ZERO).await.map(drop)
}

impl OutputWaiter {
    /// `keys` has the workload of each of `results`.
    pub async fn print_outputs(
        &mut self,
        keys: &[String],
        results: &[Result<Receipt, AppendError>],
    ) -> anyhow::Result<()> {
        let Self { client, app, wait, printer, prints_keys } = self;
        let saved = keys
            .iter()
            .zip(results)
            .filter_map(|(key, result)| Some((key, *result.as_ref().ok()?)));
        let waits = stream::iter(saved).map(|(key, receipt)| {
            let outputs = client.wait_for_outputs(*app, key, receipt, *wait);
            async move { (key, receipt, outputs.await) }
        });
        let mut waits =
            waits.buffered(MAX_CONCURRENT_WAIT_COUNT).ready_chunks(MAX_CONCURRENT_WAIT_COUNT);
        while let Some(chunk) = waits.next().await {
            let result = chunk.into_iter().try_for_each(|(key, receipt, outputs)| {
                let describe_input = || format!("input {} of workload {key:?} is saved", receipt.offset);
                let outputs = outputs.with_context(|| describe_input() + ", but its outputs are unreadable")?;
                printer.write_call_result(prints_keys.then_some(key), &receipt, outputs.as_ref())?;
                outputs.map(drop).ok_or_else(|| {
                    let (input, wait) = (describe_input(), format_duration(*wait));
                    anyhow!("{input}, but was not processed within {wait}; `tailfold status APP KEY` shows why")
                })
            });
            // A closed pipe must not look like the success of records that are not yet appended.
            printer.flush_lines().or_else(|error| error.downcast::<StdoutClosed>().map(drop))?;
            result?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn takes_no_number_after_wait_for_a_key() {
        for (values, is_joined) in
            [(["30s", "30", "1.5", "30sek"], true), (["ledger", "m1", "4711-eu", "--json"], false)]
        {
            for value in values {
                let arguments = join_wait_value(["--wait", value].into_iter().map(OsString::from));
                assert_eq!(arguments.count() == 1, is_joined, "value={value}");
            }
        }
    }
}
