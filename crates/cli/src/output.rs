//! Results on stdout, as text for people or as JSON.

use std::{
    borrow::Cow,
    io::{self, Write},
};

use serde::Serialize;

#[derive(Clone, Copy, clap::Args)]
pub struct OutputArguments {
    /// Print JSON instead of text
    #[arg(long, help_heading = "Output")]
    pub json: bool,
}

impl OutputArguments {
    /// Prints `value` as one line of JSON, or else the result of `format_text` and a newline.
    ///
    /// A closed pipe is not an error here, so that a later failure still sets the exit status.
    pub fn print_result<T: Serialize>(
        self,
        value: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> anyhow::Result<()> {
        match self.write_result(value, format_text) {
            Err(error) if error.is::<StdoutClosed>() => Ok(()),
            result => result,
        }
    }

    /// Like [`Self::print_result`], but a closed pipe is an error.
    pub fn write_result<T: Serialize>(
        self,
        value: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> anyhow::Result<()> {
        let text = if self.json { serde_json::to_string(value)? } else { format_text(value) };
        write_stdout(format!("{}\n", text.trim_end_matches('\n')).as_bytes())
    }
}

/// The reader of stdout has exited, as `head` does. The command ends with status 0.
#[derive(Debug, thiserror::Error)]
#[error("stdout is closed")]
pub struct StdoutClosed;

/// Writes and flushes `bytes`. Unlike `println!`, does not panic on a closed pipe.
pub fn write_stdout(bytes: &[u8]) -> anyhow::Result<()> {
    let mut stdout = io::stdout().lock();
    stdout.write_all(bytes).and_then(|()| stdout.flush()).map_err(|error| match error.kind() {
        io::ErrorKind::BrokenPipe => StdoutClosed.into(),
        _ => anyhow::Error::new(error).context("cannot write to stdout"),
    })
}

/// Explains on stderr a result that is valid and can also be the effect of a mistyped argument.
pub fn print_note(text: &str) {
    // There is no other channel on which to report a failure of stderr.
    let _ = writeln!(io::stderr(), "note: {text}");
}

/// Escapes control characters, so that text from a user cannot drive the terminal or fake a line.
pub fn escape_controls(text: &str) -> Cow<'_, str> {
    if !text.contains(char::is_control) {
        return text.into();
    }
    let mut escaped = String::with_capacity(text.len() + 8);
    for character in text.chars() {
        if character.is_control() {
            escaped.extend(character.escape_default());
        } else {
            escaped.push(character);
        }
    }
    escaped.into()
}

/// Returns a payload as one line: its text if it is UTF-8, or else `base64:` and its encoding.
pub fn format_payload(data: &[u8]) -> Cow<'_, str> {
    use base64::prelude::*;
    match str::from_utf8(data) {
        Ok(text) if !text.contains('\0') => escape_controls(text),
        _ => format!("base64:{}", BASE64_STANDARD.encode(data)).into(),
    }
}

/// Aligns `rows` in columns below `header`.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let rows = rows.into_iter().map(|row| row.map(|cell| escape_controls(&cell).into_owned()));
    let rows: Vec<_> = std::iter::once(header.map(str::to_owned)).chain(rows).collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let format_row = |row: &[String; N]| {
        let cells = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  "));
        cells.collect::<String>().trim_end().to_owned() + "\n"
    };
    rows.iter().map(format_row).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn payloads_contain_no_control_characters() {
        assert_eq!(format_payload("é\x1b[2J\n".as_bytes()), "é\\u{1b}[2J\\n");
        assert_eq!(format_payload(&[0xff, 0]), "base64:/wA=");
    }

    #[test]
    fn aligns_columns() {
        let table = format_table(["ID", "STATE"], [["log-10".to_owned(), "up".to_owned()]]);
        assert_eq!(table, "ID      STATE\nlog-10  up\n");
    }
}
