//! Splits a stream of JSON text into tokens. The buffer holds one chunk, or one longer token.

use std::borrow::Cow;

use serde::de::Error as _;
use serde_json::{Error, Result};

use super::MARKER;

pub struct Scanner<'a> {
    read_chunk: &'a mut dyn FnMut(&mut Vec<u8>) -> bool,
    buffer: Vec<u8>,
    /// The index in `buffer` of the next byte. The byte before it is kept too.
    position: usize,
    discarded_bytes: usize,
}

impl<'a> Scanner<'a> {
    pub fn new(read_chunk: &'a mut dyn FnMut(&mut Vec<u8>) -> bool) -> Self {
        Self { read_chunk, buffer: vec![b' '], position: 1, discarded_bytes: 0 }
    }

    #[cold]
    pub fn create_error(&self, expected: &str) -> Error {
        let offset = self.discarded_bytes + self.position - 1;
        Error::custom(format_args!("the state is not JSON: expected {expected} at byte {offset}"))
    }

    /// Returns the byte that is `distance` bytes after the next one.
    #[inline]
    fn peek_byte(&mut self, distance: usize) -> Option<u8> {
        self.buffer.get(self.position + distance).copied().or_else(|| self.fill_buffer(distance))
    }

    #[cold]
    fn fill_buffer(&mut self, distance: usize) -> Option<u8> {
        self.discarded_bytes += self.buffer.drain(..self.position - 1).len();
        self.position = 1;
        while self.buffer.len() <= 1 + distance && (self.read_chunk)(&mut self.buffer) {}
        self.buffer.get(1 + distance).copied()
    }

    /// Skips whitespace and returns the first byte of the next token.
    pub fn peek_token(&mut self) -> Option<u8> {
        loop {
            match self.peek_byte(0)? {
                b' ' | b'\t' | b'\n' | b'\r' => self.position += 1,
                byte => return Some(byte),
            }
        }
    }

    /// Returns whether a marker precedes the next token.
    pub fn is_marked(&mut self) -> bool {
        self.peek_token().is_some() && self.buffer[self.position - 1] == MARKER
    }

    /// Skips `text` if it comes next.
    pub fn skip_text(&mut self, text: &str) -> bool {
        self.peek_token();
        let is_match =
            text.bytes().enumerate().all(|(index, byte)| self.peek_byte(index) == Some(byte));
        self.position += if is_match { text.len() } else { 0 };
        is_match
    }

    pub fn expect_text(&mut self, text: &str) -> Result<()> {
        if self.skip_text(text) { Ok(()) } else { Err(self.create_error(text)) }
    }

    fn take_text(&mut self, length: usize) -> Result<&str> {
        self.position += length;
        str::from_utf8(&self.buffer[self.position - length..self.position])
            .map_err(|_| self.create_error("UTF-8"))
    }

    /// Returns the end of the string that starts at `start`, and whether it has an escape.
    fn measure_string(&mut self, start: usize) -> Result<(usize, bool)> {
        let (mut end, mut has_escape) = (start + 1, false);
        loop {
            match self.peek_byte(end) {
                None => return Err(self.create_error("the end of a string")),
                Some(b'"') => return Ok((end + 1, has_escape)),
                Some(b'\\') => (end, has_escape) = (end + 2, true),
                Some(_) => end += 1,
            }
        }
    }

    pub fn read_string(&mut self) -> Result<Cow<'_, str>> {
        if self.peek_token() != Some(b'"') {
            return Err(self.create_error("a string"));
        }
        let (length, has_escape) = self.measure_string(0)?;
        let text = self.take_text(length)?;
        Ok(if has_escape {
            Cow::Owned(serde_json::from_str(text)?)
        } else {
            text[1..length - 1].into()
        })
    }

    /// Replaces the next string with its content.
    pub fn unquote_string(&mut self) -> Result<()> {
        let content = self.read_string()?.into_owned();
        self.position -= content.len();
        self.buffer[self.position..][..content.len()].copy_from_slice(content.as_bytes());
        Ok(())
    }

    /// Returns the text of the next value.
    pub fn read_value_text(&mut self) -> Result<&str> {
        self.peek_token();
        let (mut length, mut depth) = (0, 0usize);
        while let Some(byte) = self.peek_byte(length) {
            match byte {
                b',' | b':' | b']' | b'}' | ..=b' ' if depth == 0 => break,
                b'"' => length = self.measure_string(length)?.0 - 1,
                b'[' | b'{' => depth += 1,
                b']' | b'}' => depth -= 1,
                _ => {}
            }
            length += 1;
        }
        self.take_text(length)
    }
}
