//! Checks that a leader keeps the order of a producer session's batches.

use std::collections::BTreeMap;

use tailfold_protocol::{
    ConnectionId, Error, GroupId, ProducerId, RequestId,
    message::{Message, Request},
    shard::ShardRequest,
};

use super::{Violation, ensure};

#[derive(Default)]
pub struct SessionMonitor {
    /// The batches that a log node has received and whose response the client has not.
    unanswered: BTreeMap<(u64, RequestId), (GroupId, ProducerId, u64)>,
}

impl SessionMonitor {
    /// A sequence gap is legitimate only after the missing batch was refused or lost.
    pub fn observe_message(
        &mut self,
        connection: ConnectionId,
        message: &Message,
    ) -> Result<(), Violation> {
        // Both ends of a connection have this number.
        let link = connection.0 / 2;
        match message {
            Message::Request {
                id,
                group,
                request: Request::Shard(ShardRequest::Append(append)),
            } => {
                self.unanswered.insert((link, *id), (*group, append.producer, append.sequence));
            }
            Message::Response { id, result } => {
                if let Some((group, producer, _)) = self.unanswered.remove(&(link, *id))
                    && let &Err(Error::SequenceGap { expected, actual }) = result
                {
                    let mut earlier = self.unanswered.range((link, RequestId(0))..(link, *id));
                    ensure!(
                        earlier.all(|(_, batch)| *batch != (group, producer, expected)),
                        Linearizability,
                        "batch {actual} of producer {producer} overtook batch {expected} in shard {group}"
                    );
                }
            }
            _ => {}
        }
        Ok(())
    }
}
