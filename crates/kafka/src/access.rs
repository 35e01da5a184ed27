//! The token of a connection, and the topics that it can use.

use std::sync::Arc;

use kafka_protocol::ResponseError;
use tailfold_fair_limit::Requester;
use tailfold_protocol::{
    AppId, Digest, Error, GroupId,
    access::{Action, Grant, Scope},
    access_log::{Access, AccessTarget},
    author::Author,
    cluster::ClusterMap,
};
use tailfold_transport::Clock;
use tokio::time::timeout;

use crate::{
    OUTPUT_TOPIC_SUFFIX,
    broker::{Broker, SHARD_TIMEOUT},
    error::{ConnectionError, Refusal},
};

/// An authenticated connection.
pub(crate) struct Caller {
    pub broker: Arc<Broker>,
    pub grant: Grant,
    pub author: Author,
    /// Whether the client is known never to give a sequence of one epoch to other records.
    pub has_stable_sequences: bool,
    /// The version of the connection's `SaslAuthenticate` request, if it had one.
    pub authentication_version: Option<i16>,
    token_hash: Digest,
}

impl Caller {
    pub fn new(
        broker: Arc<Broker>,
        token_hash: Digest,
        has_stable_sequences: bool,
    ) -> Result<Self, Error> {
        let grant = broker.client.get_cluster_map().find_grant(&token_hash)?.clone();
        let author = Author::new(&token_hash, &grant.name);
        let caller = Self {
            broker,
            grant,
            author,
            has_stable_sequences,
            authentication_version: None,
            token_hash,
        };
        caller.check_token().map(|()| caller)
    }

    /// Adds a request that the token does not permit to the access log.
    pub fn record_refusal(&self, operation: &str, app: Option<&str>, key: Option<&str>) {
        let target = AccessTarget::new(operation, app, key);
        self.broker.client.record_refusal(Access::new_refusal(Some(self.author.clone()), target));
    }

    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.broker.client.get_cluster_map()
    }

    pub fn create_requester(&self) -> Requester {
        Requester::from_grant(&self.grant, &self.get_map())
    }

    /// Fails once the token is revoked or has expired.
    pub fn check_token(&self) -> Result<(), Error> {
        match self.get_map().find_grant(&self.token_hash)?.has_expired(Clock::read_system_time()) {
            true => Err(Error::Unauthenticated),
            false => Ok(()),
        }
    }

    /// Precedes a change. A gateway that is cut off would otherwise hold the change of a revoked
    /// token, and make it when it reconnects.
    pub async fn confirm_token(&self) -> Result<(), ConnectionError> {
        let Broker { presence, refresh_map, .. } = &*self.broker;
        if !presence.has_recent_contact() {
            timeout(SHARD_TIMEOUT, presence.wait_for_current_map(refresh_map)).await??;
            self.check_token()?;
        }
        Ok(())
    }

    /// Reads the cluster map, because an administrator can change this right of an existing token.
    pub fn allows_non_idempotent(&self) -> bool {
        self.get_map().find_grant(&self.token_hash).is_ok_and(Grant::allows_non_idempotent)
    }

    /// Authorizes before the lookup, so that a refusal does not reveal whether `app` exists.
    pub fn authorize_application(&self, action: Action, app: &str) -> Result<AppId, Refusal> {
        let scope = Scope::Workloads { app, key_prefix: &self.grant.key_prefix };
        (self.grant.authorize_action(action, scope))
            .inspect_err(|_| match action {
                Action::Append => self.record_refusal("append", Some(app), None),
                Action::ReadOutputs => self.record_refusal("outputs", Some(app), None),
                // An output topic is also looked up as an application, which `count_partitions` handles.
                _ => {}
            })
            .map_err(|error| Refusal::new(ResponseError::TopicAuthorizationFailed, error))?;
        (self.get_map().find_application(app))
            .map_err(|error| Refusal::new(ResponseError::UnknownTopicOrPartition, error))
    }

    /// Like [`Self::resolve_output`], and makes the consumer of an isolated gateway request metadata.
    pub fn resolve_leader(&self, topic: &str, partition: i32) -> Result<(AppId, GroupId), Refusal> {
        self.broker.presence.refuse_if_isolated(ResponseError::NotLeaderOrFollower)?;
        self.resolve_output(topic, partition)
    }

    pub fn can_read_outputs(&self, app: AppId) -> bool {
        can_read_outputs(&self.grant, &self.get_map(), app)
    }

    /// A name that is both an application and another one's output topic has the latter's count.
    pub fn count_partitions(&self, topic: &str) -> Result<usize, Refusal> {
        let describe = |app| self.authorize_application(Action::Describe, app);
        let count_inputs = || describe(topic).map(|_| 1);
        let count = match topic.strip_suffix(OUTPUT_TOPIC_SUFFIX).map(describe) {
            Some(Ok(_)) => Ok(self.get_map().shards.len()),
            Some(Err(refusal)) => count_inputs().or(Err(refusal)),
            None => count_inputs(),
        };
        count.inspect_err(|refusal| {
            if refusal.code == ResponseError::TopicAuthorizationFailed {
                self.record_refusal("topic", Some(topic), None);
            }
        })
    }

    fn check_partition(&self, topic: &str, partition: i32) -> Result<(), Refusal> {
        if (0..self.count_partitions(topic)? as i32).contains(&partition) {
            return Ok(());
        }
        let message = format!("topic {topic:?} has no partition {partition}");
        Err(Refusal::new(ResponseError::UnknownTopicOrPartition, message))
    }

    /// Returns the application that receives the records of a partition.
    pub fn resolve_input(&self, topic: &str, partition: i32) -> Result<AppId, Refusal> {
        self.check_partition(topic, partition)?;
        self.authorize_application(Action::Append, topic).map_err(|refusal| match refusal.code {
            ResponseError::UnknownTopicOrPartition => Refusal::new(
                ResponseError::TopicAuthorizationFailed,
                format!("topic {topic:?} is read-only; produce to the application's name"),
            ),
            _ => refusal,
        })
    }

    /// Returns the application and the shard whose outputs a partition holds.
    pub fn resolve_output(&self, topic: &str, partition: i32) -> Result<(AppId, GroupId), Refusal> {
        self.check_partition(topic, partition)?;
        let app = topic.strip_suffix(OUTPUT_TOPIC_SUFFIX).ok_or_else(|| {
            let message =
                format!("topic {topic:?} is write-only; consume {topic}{OUTPUT_TOPIC_SUFFIX}");
            Refusal::new(ResponseError::TopicAuthorizationFailed, message)
        })?;
        Ok((self.authorize_application(Action::ReadOutputs, app)?, GroupId(partition as u32)))
    }
}

pub(crate) fn can_read_outputs(grant: &Grant, map: &ClusterMap, app: AppId) -> bool {
    map.applications.get(app.0 as usize).is_some_and(|application| {
        let scope = Scope::Workloads { app: &application.name, key_prefix: &grant.key_prefix };
        grant.authorize_action(Action::ReadOutputs, scope).is_ok()
    })
}
