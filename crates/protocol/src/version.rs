//! The version of the wire protocol and of the stored formats.
//!
//! One number covers both. A connection uses the highest version that its two ends support. A
//! group stores in the cluster's active version, which rises once every node supports a higher one.
//!
//! # Changing a format
//!
//! - A new field takes `#[serde(default, with = "since_v5")]`. Its default must mean version 4's
//!   behavior.
//! - A new enum variant goes last. The codec refuses to encode it in an older version.
//! - A new error names its substitute in `Error::find_substitute`.
//! - A change in how entries apply needs an active version that has it: see
//!   [`FormatVersion::require`].

use std::fmt;

use serde::{Deserialize, Serialize, Serializer, ser};

use crate::{
    Error, NodeId,
    codec::{DecodeError, scope::Scope},
};

/// The steps that resolve a node's refusal to run beside older ones.
pub const UPGRADE_ADVICE: &str = "a rolling upgrade needs release 0.4 with format version 4 active; \
                                  complete that upgrade first, or stop every node and start all \
                                  with this release";

/// A version of the wire protocol and of the stored formats. The default is the version of data
/// that states none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
#[serde(try_from = "u8")]
pub enum FormatVersion {
    /// Release 0.1.
    #[default]
    V1 = 1,
    /// Release 0.2.
    V2 = 2,
    /// Release 0.3.
    V3 = 3,
    /// Release 0.4.
    V4 = 4,
    /// Release 0.5.
    V5 = 5,
}

impl FormatVersion {
    /// The version of new clusters, and of every encoding that stays in memory.
    pub const LATEST: Self = Self::V5;
    /// The oldest version of a connection and of a new entry. Older data only opens and replays.
    pub const OLDEST_LIVE: Self = Self::V4;
    /// The versions that this release reads and writes, oldest first.
    pub const SUPPORTED: [Self; 5] = [Self::V1, Self::V2, Self::V3, Self::V4, Self::V5];

    /// Refuses `feature` with [`Error::VersionNotActive`] unless `self`, the active version, is at
    /// least `required`. `feature` starts the error's sentence, as in "pausing a workload".
    pub fn require(self, required: Self, feature: &str) -> Result<(), Error> {
        if self >= required {
            return Ok(());
        }
        Err(Error::VersionNotActive { feature: feature.to_owned(), required, active: self })
    }
}

impl Serialize for FormatVersion {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if *self > Scope::get_current().version {
            return Err(ser::Error::custom(format_args!("a value of format version {self}")));
        }
        serializer.serialize_u8((*self).into())
    }
}

impl From<FormatVersion> for u8 {
    fn from(version: FormatVersion) -> Self {
        version as Self
    }
}

impl TryFrom<u8> for FormatVersion {
    type Error = DecodeError;

    fn try_from(number: u8) -> Result<Self, DecodeError> {
        let version = Self::SUPPORTED.into_iter().find(|version| *version as u8 == number);
        version.ok_or(DecodeError::UnsupportedVersion(number))
    }
}

impl fmt::Display for FormatVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (*self as u8).fmt(formatter)
    }
}

/// What one lane of a log node knows about the versions of other nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct VersionStatus {
    /// The latest version that the log node supports.
    #[serde(default, with = "reported")]
    pub supported_version: FormatVersion,
    /// While `supported_version` is not active: the nodes that have no connection in it. Only the
    /// metadata group's lane lists them.
    pub pending_nodes: Vec<NodeId>,
    /// The nodes that were recently refused because they lack the active version.
    pub refused_nodes: Vec<NodeId>,
}

/// Defines a serde `with` module for a field that `$version` added. Older versions omit the field
/// and decode it as its default. Human-readable formats always carry it.
macro_rules! define_field_module {
    ($name:ident, $version:ident) => {
        #[doc = concat!("For a field that [`FormatVersion::", stringify!($version), "`] added.")]
        pub mod $name {
            use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::Error};

            use super::{FormatVersion, Scope};

            #[inline]
            pub fn serialize<T: Serialize + Default, S: Serializer>(
                value: &T,
                serializer: S,
            ) -> Result<S::Ok, S::Error> {
                let scope = Scope::get_current();
                if scope.version >= FormatVersion::$version || serializer.is_human_readable() {
                    return value.serialize(serializer);
                }
                scope.check_omission(FormatVersion::$version, value).map_err(S::Error::custom)?;
                serializer.serialize_unit()
            }

            #[inline]
            pub fn deserialize<'a, T: Deserialize<'a> + Default, D: Deserializer<'a>>(
                deserializer: D,
            ) -> Result<T, D::Error> {
                let version = Scope::get_current().version;
                if version >= FormatVersion::$version || deserializer.is_human_readable() {
                    return T::deserialize(deserializer);
                }
                Ok(T::default())
            }
        }
    };
}

define_field_module!(since_v2, V2);
define_field_module!(since_v3, V3);
define_field_module!(since_v4, V4);
define_field_module!(since_v5, V5);

/// Defines a module like `$base` for an `Option` that an older peer can do without. Also a lossless
/// encoding omits it.
macro_rules! define_optional_field_module {
    ($name:ident, $base:ident, $version:ident) => {
        #[doc = concat!("Like [`", stringify!($base), "`], but also a lossless encoding omits the field.")]
        pub mod $name {
            use serde::{Serialize, Serializer};

            pub use super::$base::deserialize;
            use super::{FormatVersion, Scope, $base};

            pub fn serialize<T: Serialize, S: Serializer>(
                value: &Option<T>,
                serializer: S,
            ) -> Result<S::Ok, S::Error> {
                let is_sent = Scope::get_current().version >= FormatVersion::$version;
                $base::serialize(&value.as_ref().filter(|_| is_sent), serializer)
            }
        }
    };
}

define_optional_field_module!(optional_since_v4, since_v4, V4);
define_optional_field_module!(optional_since_v5, since_v5, V5);

/// For a field that reports a version. A peer receives at most the version of its connection,
/// since it cannot decode a later one.
pub(crate) mod reported {
    use serde::Serializer;

    pub use super::since_v2::deserialize;
    use super::{FormatVersion, Scope, since_v2};

    pub fn serialize<S: Serializer>(
        version: &FormatVersion,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let scope = Scope::get_current();
        let limit = if scope.is_lossless { FormatVersion::LATEST } else { scope.version };
        since_v2::serialize(&limit.min(*version), serializer)
    }
}
