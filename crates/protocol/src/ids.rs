//! Identifiers, offsets and digests.

use std::{fmt, ops::Add, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::Error;

macro_rules! define_integer_id {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl Add<$integer> for $name {
            type Output = Self;

            fn add(self, count: $integer) -> Self {
                Self(self.0 + count)
            }
        }
    };
}

define_integer_id!(
    /// A Raft group: a shard in `0..shard_count`, or [`GroupId::METADATA`].
    GroupId(u32)
);
define_integer_id!(
    /// An event loop of a log node. A group has the same lane on every node.
    LaneId(u16)
);
define_integer_id!(
    /// An application. Dense from 0, assigned by the metadata group.
    AppId(u32)
);
define_integer_id!(
    /// A deployment of one application. Dense from 1.
    DeploymentId(u32)
);
define_integer_id!(
    /// A directive of one application. Derived from its time, so that a rewind reuses none.
    DirectiveId(u64)
);
define_integer_id!(
    /// A workload within its shard. Dense from 0 in the order of first inputs; never reused.
    WorkloadIndex(u32)
);
define_integer_id!(
    /// An offset in a workload's input log. Dense from 0.
    InputOffset(u64)
);
define_integer_id!(
    /// An offset in a workload's output log. Dense from 0.
    OutputOffset(u64)
);
define_integer_id!(
    /// An offset in a workload's sequence of snapshot chunks. Dense from 0.
    ChunkOffset(u64)
);
define_integer_id!(
    /// The commit position of an output among all outputs of its shard. Dense from 0 in the shard
    /// and its store. In requests and responses it jumps ahead at each known rewind.
    OutputSequence(u64)
);
define_integer_id!(
    /// A producer session in one shard. Assigned by the shard and never reused.
    ProducerId(u64)
);
define_integer_id!(
    /// An index in a Raft log.
    LogIndex(u64)
);
define_integer_id!(
    /// A Raft term.
    Term(u64)
);
define_integer_id!(
    /// Pairs a response with its request on one connection.
    RequestId(u64)
);
define_integer_id!(
    /// A connection of one event loop. Never reused.
    ConnectionId(u64)
);

impl GroupId {
    /// The group that replicates the cluster map.
    pub const METADATA: Self = Self(u32::MAX);

    /// Returns the group's name in a sentence.
    pub fn describe_group(self) -> String {
        if self == Self::METADATA { "the metadata group".into() } else { format!("shard {self}") }
    }
}

/// The role that a certificate grants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Log,
    Agent,
    Gateway,
    Client,
}

impl Role {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Log => "log",
            Self::Agent => "agent",
            Self::Gateway => "gateway",
            Self::Client => "client",
        }
    }
}

/// A node's identity, written as `log-0` or `agent-17`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId {
    pub role: Role,
    pub index: u32,
}

impl NodeId {
    /// The first index of the agents that start from a join file.
    pub const FIRST_JOINED_INDEX: u32 = 1 << 31;

    pub fn is_joined_agent(self) -> bool {
        self.role == Role::Agent && self.index >= Self::FIRST_JOINED_INDEX
    }

    pub const fn new(role: Role, index: u32) -> Self {
        Self { role, index }
    }
}

impl Serialize for NodeId {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            (self.role, self.index).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for NodeId {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
        } else {
            Deserialize::deserialize(deserializer).map(|(role, index)| Self { role, index })
        }
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.role.as_str(), self.index)
    }
}

impl FromStr for NodeId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse_parts = || {
            let (role_name, index) = text.split_once('-')?;
            let roles = [Role::Log, Role::Agent, Role::Gateway, Role::Client];
            let role = roles.into_iter().find(|role| role.as_str() == role_name)?;
            Some(Self { role, index: index.parse().ok()? })
        };
        parse_parts().ok_or_else(|| {
            Error::InvalidRequest(format!(
                "invalid node id {text:?}: expected log-N, agent-N, gateway-N or client-N"
            ))
        })
    }
}

/// A BLAKE3 hash. Serializes as hexadecimal text in human-readable formats.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Digest(pub [u8; 32]);

impl Digest {
    pub fn from_content(content: &[u8]) -> Self {
        Self(blake3::hash(content).into())
    }

    /// Parses the result of `Display`.
    pub fn from_hex(text: &str) -> Option<Self> {
        blake3::Hash::from_hex(text).ok().map(|hash| Self(hash.into()))
    }

    /// Returns the first four bytes, which stored outputs carry as a chain check.
    pub fn get_prefix(&self) -> [u8; 4] {
        [self.0[0], self.0[1], self.0[2], self.0[3]]
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&blake3::Hash::from(self.0).to_hex())
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{self:.16}")
    }
}

impl Serialize for Digest {
    #[inline]
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            serializer.serialize_bytes(&self.0)
        }
    }
}

impl<'de> Deserialize<'de> for Digest {
    #[inline]
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            let hash = blake3::Hash::from_hex(String::deserialize(deserializer)?);
            Ok(Self(hash.map_err(serde::de::Error::custom)?.into()))
        } else {
            serde_bytes::deserialize(deserializer).map(Self)
        }
    }
}
