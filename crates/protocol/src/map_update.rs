//! Sends each cluster map on a connection as its difference from the previous one, so that a change
//! costs no bytes for the other tokens and applications. Needs wire version 5.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    AppId, ConnectionId, Digest, RequestId,
    access::Grant,
    cluster::{Application, ClusterMap, RecoveredTokens},
    machine::Network,
    message::{Message, Response},
    metadata::MetadataResponse,
    version::FormatVersion,
};

/// The message that an update replaces.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum ReplacedMessage {
    ClusterMap,
    ClusterMapResponse(RequestId),
    ChangedResponse(RequestId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MapUpdate {
    replaced_message: ReplacedMessage,
    /// That of the connection's previous update. The first one starts from no tokens and applications.
    base_version: Option<u64>,
    /// The new map without the fields below.
    remainder: ClusterMap,
    application_count: u32,
    applications: Vec<(AppId, Option<Application>)>,
    tokens: Vec<(Digest, Option<Grant>)>,
    /// `None` if they are unchanged.
    recovered_tokens: Option<RecoveredTokens>,
}

/// The map of the last update that was sent or received on one connection.
#[derive(Default)]
pub struct MapBase(Option<(ConnectionId, Arc<ClusterMap>)>);

impl MapBase {
    fn take_map(&mut self, connection: ConnectionId) -> Option<Arc<ClusterMap>> {
        self.0.take().filter(|(other, _)| *other == connection).map(|(_, map)| map)
    }

    /// Sends `message`, as an update if it holds a map.
    pub fn send_message(
        &mut self,
        network: &mut dyn Network,
        connection: ConnectionId,
        message: &Message,
    ) {
        let has_updates = || {
            network.is_established(connection)
                && network.get_wire_version(connection) >= FormatVersion::V5
        };
        match find_map(message).filter(|_| has_updates()) {
            Some((replaced, map)) => {
                network.send(connection, &self.encode_update(connection, replaced, map))
            }
            None => network.send(connection, message),
        }
    }

    fn encode_update(
        &mut self,
        connection: ConnectionId,
        replaced_message: ReplacedMessage,
        map: &Arc<ClusterMap>,
    ) -> Message {
        let (applications, tokens, recovered_tokens) = Default::default();
        let remainder =
            ClusterMap { applications, tokens, recovered_tokens, ..ClusterMap::clone(map) };
        let previous = self.take_map(connection);
        let base = previous.as_deref().unwrap_or(&remainder);
        self.0 = Some((connection, map.clone()));
        Message::MapUpdate(Box::new(MapUpdate {
            replaced_message,
            base_version: previous.as_ref().map(|base| base.version),
            application_count: map.applications.len() as u32,
            applications: (map.applications.list_changes(&base.applications))
                .map(|(app, application)| (app, application.cloned()))
                .collect(),
            tokens: (map.tokens.list_changes(&base.tokens))
                .map(|(hash, grant)| (*hash, grant.cloned()))
                .collect(),
            recovered_tokens: (map.recovered_tokens != base.recovered_tokens)
                .then(|| map.recovered_tokens.clone()),
            remainder,
        }))
    }

    /// Returns the message that the sender passed to [`Self::send_message`], or `None` if `update`
    /// does not follow the previous one. The caller must then close the connection.
    pub fn decode_update(
        &mut self,
        connection: ConnectionId,
        update: MapUpdate,
    ) -> Option<Message> {
        let mut map = update.remainder;
        if let Some(version) = update.base_version {
            let base = self.take_map(connection).filter(|base| base.version == version)?;
            map.applications = base.applications.clone();
            map.tokens = base.tokens.clone();
            map.recovered_tokens = base.recovered_tokens.clone();
        }
        map.applications.apply_changes(update.application_count, update.applications);
        for (hash, grant) in update.tokens {
            match grant {
                Some(grant) => map.tokens.insert(hash, grant),
                None => drop(map.tokens.remove(&hash)),
            }
        }
        map.recovered_tokens = update.recovered_tokens.unwrap_or(map.recovered_tokens);
        let map = Arc::new(map);
        self.0 = Some((connection, map.clone()));
        let (id, response) = match update.replaced_message {
            ReplacedMessage::ClusterMap => return Some(Message::ClusterMap(map)),
            ReplacedMessage::ClusterMapResponse(id) => (id, MetadataResponse::ClusterMap(map)),
            ReplacedMessage::ChangedResponse(id) => (id, MetadataResponse::Changed(map)),
        };
        Some(Message::Response { id, result: Ok(Response::Metadata(response)) })
    }
}

fn find_map(message: &Message) -> Option<(ReplacedMessage, &Arc<ClusterMap>)> {
    match message {
        Message::ClusterMap(map) => Some((ReplacedMessage::ClusterMap, map)),
        Message::Response { id, result: Ok(Response::Metadata(response)) } => match response {
            MetadataResponse::ClusterMap(map) => {
                Some((ReplacedMessage::ClusterMapResponse(*id), map))
            }
            MetadataResponse::Changed(map) => Some((ReplacedMessage::ChangedResponse(*id), map)),
            _ => None,
        },
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        DeploymentId,
        access::Token,
        codec::{decode_value, encode_value},
    };

    const CONNECTION: ConnectionId = ConnectionId(1);

    fn add_merchant(map: &mut ClusterMap, number: u32) {
        let name = format!("merchant-{number}");
        map.tokens.insert(Token(name.clone()).compute_hash(), Grant::new_admin(&name));
        map.applications.push(Application { name, ..Application::default() });
    }

    /// Checks that the receiver has `map`, and returns the size of the update.
    fn transfer_map([sender, receiver]: &mut [MapBase; 2], map: &ClusterMap) -> usize {
        let message =
            sender.encode_update(CONNECTION, ReplacedMessage::ClusterMap, &map.clone().into());
        let bytes = encode_value(&message);
        let Ok(Message::MapUpdate(update)) = decode_value(&bytes) else { panic!("{message:?}") };
        let message = receiver.decode_update(CONNECTION, *update).unwrap();
        let received = find_map(&message).unwrap().1;
        assert!(**received == *map && encode_value(received) == encode_value(map));
        bytes.len()
    }

    #[test]
    fn an_update_has_no_bytes_of_unchanged_tokens_and_applications() {
        let (mut bases, mut map) = (Default::default(), ClusterMap::new(1, 3, Default::default()));
        (0..40_000).for_each(|number| add_merchant(&mut map, number));
        map.recovered_tokens.token_hashes = Arc::new(map.tokens.keys().copied().collect());
        assert!(transfer_map(&mut bases, &map) > 3_000_000);
        let before_rewind = map.clone();
        add_merchant(&mut map, 40_000);
        map.applications[7].latest_deployment = DeploymentId(2);
        let (hash, grant) =
            map.tokens.find_by_name("merchant-9").map(|(x, y)| (x, y.clone())).unwrap();
        map.tokens.remove(&hash);
        map.tokens.insert(Token("replacement".into()).compute_hash(), grant);
        for map in [&map, &map, &before_rewind] {
            let size_bytes = transfer_map(&mut bases, map);
            assert!(size_bytes < 300, "size_bytes={size_bytes}");
        }
    }

    #[test]
    fn a_scoped_client_receives_no_bytes_for_other_applications() {
        let mut map = ClusterMap::new(1, 3, Default::default());
        (0..40_000).for_each(|number| add_merchant(&mut map, number));
        let mut map = map.clone_without_tokens();
        map.restrict_to_scope(&Grant { app: Some("merchant-5".into()), ..Grant::new_admin("own") });
        assert!(transfer_map(&mut Default::default(), &map) < 100);
        assert_eq!(map.find_application("merchant-5"), Ok(AppId(5)));
        assert!(matches!(
            map.find_application("merchant-6"),
            Err(crate::Error::PermissionDenied(_))
        ));
    }

    #[test]
    fn rejects_an_update_whose_base_was_received_on_another_connection() {
        let (mut bases, map) = (Default::default(), ClusterMap::new(1, 3, Default::default()));
        transfer_map(&mut bases, &map);
        let [sender, receiver] = &mut bases;
        let message = sender.encode_update(CONNECTION, ReplacedMessage::ClusterMap, &map.into());
        let Message::MapUpdate(update) = message else { panic!("{message:?}") };
        assert!(receiver.decode_update(ConnectionId(2), *update).is_none());
    }
}
