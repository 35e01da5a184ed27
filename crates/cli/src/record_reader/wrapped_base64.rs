//! Recognizes input whose start can have a base64 value on several lines.

/// The line widths of `base64` and MIME, and of `openssl base64` and PEM.
const WRAP_WIDTHS: [usize; 2] = [76, 64];
/// Input that has only unpadded lines of this width is accepted, as records of a fixed 48 bytes.
const FIXED_RECORD_WIDTH: usize = 64;

/// Returns whether `first_line` and `buffer`, which follows it, can be wrapped values: the longest
/// line has one of [`WRAP_WIDTHS`], and another line follows an unpadded one of that width.
pub(super) fn can_be_wrapped(first_line: &[u8], buffer: &[u8]) -> bool {
    let lines = buffer.split(|byte| *byte == b'\n').map(<[u8]>::trim_ascii_end);
    let lines =
        Vec::from_iter([first_line].into_iter().chain(lines.filter(|line| !line.is_empty())));
    let width = lines.iter().map(|line| line.len()).max().unwrap_or(0);
    let is_full = |line: &&[u8]| line.len() == width && !line.ends_with(b"=");
    // The buffer can end inside a line.
    let is_cut = buffer.last().is_some_and(|byte| !byte.is_ascii_whitespace());
    let complete_lines = &lines[..lines.len() - usize::from(is_cut)];
    WRAP_WIDTHS.contains(&width)
        && !first_line.ends_with(b" ")
        && lines[..lines.len() - 1].iter().any(is_full)
        && !(width == FIXED_RECORD_WIDTH && complete_lines.iter().all(is_full))
}

/// The leading lines of the input, while all are unpadded and have one of [`WRAP_WIDTHS`].
#[derive(Clone, Copy, Default)]
pub(super) enum WrapDetector {
    #[default]
    Start,
    FullLines {
        width: usize,
        line_count: u64,
    },
    /// After lines that can be a short wrapped value, or records.
    AfterValue {
        width: usize,
    },
    Unwrapped,
}

impl WrapDetector {
    /// Takes a line without its ending, and returns whether it is the remainder of a wrapped value.
    /// Records of varying sizes often match after one full line, so that must be the whole input,
    /// or precede another wrapped value.
    pub(super) fn add_line(&mut self, line: &[u8], is_last_line: impl FnOnce() -> bool) -> bool {
        let has_no_suffix = !matches!(line.last(), Some(b'=' | b' '));
        match std::mem::replace(self, Self::Unwrapped) {
            Self::Start if has_no_suffix && WRAP_WIDTHS.contains(&line.len()) => {
                *self = Self::FullLines { width: line.len(), line_count: 1 };
                false
            }
            Self::FullLines { width, line_count } if has_no_suffix && line.len() == width => {
                *self = Self::FullLines { width, line_count: line_count + 1 };
                false
            }
            Self::FullLines { width, line_count } if line.len() <= width => {
                *self = Self::AfterValue { width };
                (line_count > 1 && line.len() < width) || is_last_line()
            }
            Self::AfterValue { width } if has_no_suffix && line.len() == width => {
                *self = Self::FullLines { width, line_count: 2 };
                false
            }
            _ => false,
        }
    }

    /// Returns whether the complete lines of `buffer`, which follows, end a wrapped value.
    pub(super) fn scan_buffer(mut self, buffer: &[u8]) -> bool {
        let mut lines = buffer.split_inclusive(|byte| *byte == b'\n').peekable();
        while let Self::FullLines { .. } | Self::AfterValue { .. } = self
            && let Some(line) = lines.next().filter(|line| line.ends_with(b"\n"))
        {
            let line = line.trim_ascii_end();
            if !line.is_empty() && self.add_line(line, || lines.peek().is_none()) {
                return true;
            }
        }
        false
    }
}
