//! Consumer groups. A shard stores each group's coordinator, generation and offsets, and the
//! coordinating gateway keeps the members in memory.

mod administration;
mod api;
mod coordinator;
mod fence;
mod identity;
mod members;
mod membership;
mod offsets;

pub(crate) use self::{
    api::GroupApi, coordinator::Coordinators, fence::ConnectionStamp, offsets::decode_commit,
};
