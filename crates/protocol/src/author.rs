//! Identifies the token that appended an input. journal/input-authors.md has the design.
//!
//! An input holds its author's name and id, and no reference to the cluster map. It therefore keeps its
//! meaning after a revocation, a rewind or a restore, and in an export.

use std::{borrow::Cow, fmt, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    Digest,
    effect::{EncodedCause, InputMarks},
};

const TOKEN_ID_BYTES: usize = 8;

/// The first bytes of a token's hash. It distinguishes tokens that have had the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TokenId([u8; TOKEN_ID_BYTES]);

impl TokenId {
    pub fn from_hash(token_hash: &Digest) -> Self {
        Self(*token_hash.0.first_chunk().expect("a digest is longer than an id"))
    }
}

impl fmt::Display for TokenId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", u64::from_be_bytes(self.0))
    }
}

/// The token that sent a request.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Author {
    pub name: Arc<str>,
    pub id: TokenId,
}

impl Author {
    pub fn new(token_hash: &Digest, name: &str) -> Self {
        Self { name: name.into(), id: TokenId::from_hash(token_hash) }
    }

    pub fn as_mark(&self) -> AuthorMark<'_> {
        AuthorMark { id: self.id, name: self.name.as_bytes() }
    }
}

/// An [`Author`] in [`InputMarks`]. A fold skips it without validating the name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AuthorMark<'a> {
    pub id: TokenId,
    name: &'a [u8],
}

impl<'a> AuthorMark<'a> {
    pub fn get_name(self) -> Cow<'a, str> {
        String::from_utf8_lossy(self.name)
    }

    /// Appends `tag`, the length of the name (1 byte), the id and the name.
    pub(crate) fn encode_into(self, tag: u8, buffer: &mut Vec<u8>) {
        let name_bytes = self.name.len().try_into().expect("the leader has checked the name");
        buffer.extend_from_slice(&[tag, name_bytes]);
        buffer.extend_from_slice(&self.id.0);
        buffer.extend_from_slice(self.name);
    }

    /// Advances `bytes` past the mark with `tag`, if they start with a complete one.
    #[inline]
    pub(crate) fn decode_prefix(tag: u8, bytes: &mut &'a [u8]) -> Option<Self> {
        let (name_bytes, remainder) = bytes.strip_prefix(&[tag])?.split_first()?;
        let (id, remainder) = remainder.split_first_chunk()?;
        let (name, remainder) = remainder.split_at_checked(usize::from(*name_bytes))?;
        *bytes = remainder;
        Some(Self { id: TokenId(*id), name })
    }
}

/// Returns the cause of an input that `author` appends. Replaces the content of `buffer`.
pub fn encode_author<'a>(author: Option<&Author>, buffer: &'a mut Vec<u8>) -> EncodedCause<'a> {
    let marks = InputMarks { author: author.map(Author::as_mark), ..InputMarks::default() };
    EncodedCause::default().with_marks(&marks, buffer)
}

/// Consecutive records of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuthorRun {
    pub start_index: u32,
    pub author: Option<Author>,
}

/// The authors of a batch's records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum BatchAuthors {
    #[default]
    None,
    /// The first author of the producer's session, which only a leader can abbreviate in this way.
    OfSession,
    /// In ascending order of `start_index`. The records before the first run have no author.
    Runs(Vec<AuthorRun>),
}

impl BatchAuthors {
    pub fn from_author(author: Option<&Author>) -> Self {
        let mut authors = Self::None;
        authors.push_run(0, author);
        authors
    }

    /// Gives `author` to the records from `start_index`.
    pub fn push_run(&mut self, start_index: u32, author: Option<&Author>) {
        if self.list_runs().last().and_then(|run| run.author.as_ref()) == author {
            return;
        }
        let run = AuthorRun { start_index, author: author.cloned() };
        match self {
            Self::Runs(runs) => runs.push(run),
            _ => *self = Self::Runs(vec![run]),
        }
    }

    pub fn list_runs(&self) -> &[AuthorRun] {
        match self {
            Self::Runs(runs) => runs,
            _ => &[],
        }
    }

    /// Returns the author if all records have the same one.
    pub fn find_sole_author(&self) -> Option<&Author> {
        match self.list_runs() {
            [AuthorRun { start_index: 0, author }] => author.as_ref(),
            _ => None,
        }
    }
}

/// Returns the cause of each record of a batch, and encodes it once for each run.
pub struct RecordCauses<'a> {
    remaining_runs: &'a [AuthorRun],
    cause: Vec<u8>,
}

impl<'a> RecordCauses<'a> {
    /// The records before the first of `runs` have `first_author`.
    pub fn new(first_author: Option<&Author>, runs: &'a [AuthorRun]) -> Self {
        let mut cause = Vec::with_capacity(EncodedCause::MAX_BYTES);
        encode_author(first_author, &mut cause);
        Self { remaining_runs: runs, cause }
    }

    /// `record_index` must not decrease between calls.
    #[inline]
    pub fn advance_to(&mut self, record_index: u32) -> EncodedCause<'_> {
        while let [run, later_runs @ ..] = self.remaining_runs
            && run.start_index <= record_index
        {
            encode_author(run.author.as_ref(), &mut self.cause);
            self.remaining_runs = later_runs;
        }
        EncodedCause(&self.cause)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_record_has_the_author_of_its_run() {
        let [first, second] = [1, 2].map(|byte| Author::new(&Digest([byte; 32]), "till"));
        let expected = [None, Some(&first), Some(&first), Some(&second), None, Some(&first)];
        let mut authors = BatchAuthors::None;
        (0..).zip(expected).for_each(|(index, author)| authors.push_run(index, author));
        assert_eq!((authors.list_runs().len(), authors.find_sole_author()), (4, None));
        let mut causes = RecordCauses::new(None, authors.list_runs());
        for (index, author) in (0..).zip(expected) {
            assert_eq!(causes.advance_to(index).get_marks().author, author.map(Author::as_mark));
        }
    }

    #[test]
    fn a_truncated_mark_is_a_malformed_cause() {
        let mut cause = Vec::new();
        encode_author(Some(&Author::new(&Digest([1; 32]), "till")), &mut cause);
        assert!((1..cause.len()).all(|length| EncodedCause(&cause[..length]).decode().is_err()));
    }
}
