//! The version in force while a thread encodes or decodes one value.
//!
//! Serde passes no context to a field, so the codec's entry points set it in a thread-local
//! variable for the duration of their call.

use std::{any::type_name, cell::Cell};

use serde::Serialize;

use super::{EncodeError, encode_into, older_serializer::encode_older_into};
use crate::version::FormatVersion;

#[derive(Clone, Copy)]
pub(crate) struct Scope {
    pub version: FormatVersion,
    /// Whether the omission of a field that differs from its default is an error.
    pub is_lossless: bool,
}

thread_local! {
    static CURRENT: Cell<Scope> = const { Cell::new(Scope::new(FormatVersion::LATEST)) };
}

impl Scope {
    pub const fn new(version: FormatVersion) -> Self {
        Self { version, is_lossless: false }
    }

    #[inline]
    pub fn get_current() -> Self {
        CURRENT.get()
    }

    /// Calls `function` with this scope in force.
    #[inline]
    pub fn enter<T>(self, function: impl FnOnce() -> T) -> T {
        struct Guard(Scope);
        impl Drop for Guard {
            fn drop(&mut self) {
                CURRENT.set(self.0);
            }
        }
        let _guard = Guard(CURRENT.replace(self));
        function()
    }

    /// Appends the encoding of `value` to `buffer`, which is unchanged after an error.
    pub fn encode_into<T: Serialize + ?Sized>(
        self,
        value: &T,
        buffer: &mut Vec<u8>,
    ) -> Result<(), EncodeError> {
        let start = buffer.len();
        let result = self.enter(|| match self.version {
            FormatVersion::LATEST => {
                encode_into(value, buffer);
                Ok(())
            }
            older => encode_older_into(older, value, buffer),
        });
        result.inspect_err(|_| buffer.truncate(start))
    }

    /// Checks that this scope permits the omission of a field whose value is `value`, and which the
    /// version `added_in` added. An optional part that is later than `added_in` does not prevent it.
    pub fn check_omission<T: Serialize + Default>(
        self,
        added_in: FormatVersion,
        value: &T,
    ) -> Result<(), EncodeError> {
        let encode = |value: &T| {
            let mut buffer = Vec::new();
            Self { version: added_in, ..self }.encode_into(value, &mut buffer).ok().map(|()| buffer)
        };
        if self.is_lossless && encode(value) != encode(&T::default()) {
            let name = type_name::<T>().rsplit("::").next().unwrap_or_default();
            return Err(EncodeError(format!("a value of type {}", name.trim_end_matches('>'))));
        }
        Ok(())
    }
}
