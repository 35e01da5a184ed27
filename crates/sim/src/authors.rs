//! The tokens for which the simulated gateways append, and the check of each input's author.

use tailfold_protocol::{
    Digest,
    author::Author,
    effect::InputCause,
    records::{InputBatch, InputRecord},
    version::FormatVersion,
};

use crate::{
    check::{Violation, ensure},
    simulation::Simulation,
};

/// Two tokens share each name, and one batch holds the workloads of several tokens.
pub fn select_author(key: &str) -> Option<Author> {
    let index = Digest::from_content(key.as_bytes()).0[0] % 4;
    Some(Author::new(&Digest([index; 32]), &format!("token-{}", index / 2)))
}

/// Requires that each appended input of the workload `key`, and each copy of one, has the token of
/// [`select_author`], and that no timer or message has one. With `requires_author` false, an input can
/// precede format version 5.
pub fn check_authors(
    key: &str,
    inputs: &InputBatch,
    requires_author: bool,
) -> Result<(), Violation> {
    let author = select_author(key);
    for InputRecord { offset, cause, .. } in inputs.iter().flatten() {
        let actual = cause.get_marks().author;
        let expected = match cause.decode().expect("the shard saved a valid cause") {
            None if actual.is_some() || requires_author => author.as_ref().map(Author::as_mark),
            Some(InputCause::DismissTimers { .. }) => continue,
            _ => None,
        };
        ensure!(
            actual == expected,
            Audit,
            "input {offset} of {key} has the author {actual:?}, expected {expected:?}"
        );
    }
    Ok(())
}

impl Simulation {
    pub fn requires_authors(&self) -> bool {
        self.profile.has_authors
            && self.world.config.initial_map.active_version == FormatVersion::LATEST
    }
}
