//! Prints records, as one line of text each or in the JSON Lines form of the HTTP API.

use std::io::IsTerminal;

use tailfold_audit::CauseReport;
use tailfold_client::{Cursor, Receipt};
use tailfold_gateway::lines::{Encoding, LineEncoder};
use tailfold_protocol::{
    InputOffset,
    effect::TimerId,
    origin::InputOrigin,
    records::{InputRecord, KeyedOutput, OutputBatch, OutputBody, OutputRecord},
};

use crate::output::{OutputArguments, escape_controls, format_payload, write_stdout};

#[derive(clap::Args)]
pub struct PrinterArguments {
    #[command(flatten)]
    pub output: OutputArguments,
    /// With --json: `base64` puts every payload in `data`; `text` puts UTF-8 payloads in `text`
    #[arg(long, default_value = "base64", value_parser = ["base64", "text"], requires = "json", help_heading = "Output")]
    encoding: String,
}

impl PrinterArguments {
    pub fn create_printer(&self) -> RecordPrinter {
        match (self.output.json, self.encoding.as_str()) {
            (false, _) => RecordPrinter::Text(String::new()),
            (true, "text") => RecordPrinter::Json(LineEncoder::new(Encoding::Text)),
            (true, _) => RecordPrinter::Json(LineEncoder::new(Encoding::Base64)),
        }
    }
}

/// Buffers lines until `flush_lines`.
pub enum RecordPrinter {
    Text(String),
    Json(LineEncoder),
}

impl RecordPrinter {
    /// Returns whether a progress bar can be drawn without mixing with the records.
    pub fn is_redirected() -> bool {
        !std::io::stdout().is_terminal()
    }

    pub fn write_input(&mut self, record: &InputRecord<'_>, origin: Option<&InputOrigin>) {
        match self {
            Self::Text(text) => match CauseReport::from_input(record) {
                None | Some(CauseReport::Message { .. }) => {
                    write_body(text, (record.offset, None), OutputBody::Data(record.data))
                }
                Some(cause) => *text += &format!("{cause}\n"),
            },
            Self::Json(encoder) => encoder.write_input(record, origin),
        }
    }

    pub fn write_output(&mut self, record: &OutputRecord<'_>) {
        match self {
            Self::Text(text) => {
                write_body(text, (record.input_offset, record.timer_id), record.body)
            }
            Self::Json(encoder) => encoder.write_output(record),
        }
    }

    pub fn write_keyed_output(&mut self, record: &KeyedOutput<'_>) {
        match self {
            Self::Text(text) => {
                text.extend([&escape_controls(record.key), "\t"]);
                write_body(text, (record.input_offset, record.timer_id), record.body);
            }
            Self::Json(encoder) => encoder.write_keyed_output(record),
        }
    }

    /// `outputs` is `None` if the input is not processed. Text has a line for each output.
    pub fn write_call_result(
        &mut self,
        key: Option<&str>,
        receipt: &Receipt,
        outputs: Option<&OutputBatch>,
    ) -> anyhow::Result<()> {
        match self {
            Self::Text(text) => {
                for output in outputs.into_iter().flat_map(OutputBatch::iter) {
                    text.extend(key.map(|key| escape_controls(key) + "\t"));
                    write_body(text, (receipt.offset, None), output?.body);
                }
            }
            Self::Json(encoder) => encoder.write_call_result(key, receipt, outputs)?,
        }
        Ok(())
    }

    /// Text has no cursor lines.
    pub fn write_cursor(&mut self, cursor: &Cursor) {
        if let Self::Json(encoder) = self {
            encoder.write_cursor(cursor);
        }
    }

    pub fn take_lines(&mut self) -> Vec<u8> {
        match self {
            Self::Text(text) => std::mem::take(text).into_bytes(),
            Self::Json(encoder) => encoder.take_lines(),
        }
    }

    pub fn flush_lines(&mut self) -> anyhow::Result<()> {
        write_stdout(&self.take_lines())
    }
}

/// Returns the words that precede "input N" in a line about one of the timers before it.
pub fn format_timer_prefix(timer_id: Option<TimerId>) -> String {
    timer_id.map(|TimerId(id)| format!("timer {id} before ")).unwrap_or_default()
}

fn write_body(
    text: &mut String,
    (input_offset, timer_id): (InputOffset, Option<TimerId>),
    body: OutputBody<'_>,
) {
    match body {
        OutputBody::Data(data) => text.extend([&format_payload(data), "\n"]),
        OutputBody::Rejected { reason } => {
            let timer = format_timer_prefix(timer_id);
            *text +=
                &format!("rejected {timer}input {input_offset}: {}\n", escape_controls(reason));
        }
    }
}
