//! Authorizes a connection's group requests and routes them to the coordinator.

use kafka_protocol::{
    ResponseError,
    messages::{BrokerId, FindCoordinatorRequest, FindCoordinatorResponse},
};
use tailfold_protocol::{
    Error,
    access::{Action, Grant, Scope},
    kafka::{GroupKey, KafkaCommand, KafkaResponse},
};
use tokio::{sync::oneshot, time::Instant};

use super::{
    coordinator::{Coordinators, Group, locate_group},
    fence::{ConnectionStamp, FENCED_CODE, RequestStamps, Stamp},
    membership::Waiter,
};
use crate::{
    access::{Caller, can_read_outputs},
    broker::describe_wrong_response,
    error::Refusal,
    metadata::describe_gateway,
    peer_probe::PeerProbe,
};

const MAX_GROUP_NAME_BYTES: usize = 255;
const GROUP_KEY_TYPE: i8 = 0;

/// The group requests of one connection.
#[derive(Clone, Copy)]
pub(crate) struct GroupApi<'a> {
    pub caller: &'a Caller,
    pub coordinators: &'a Coordinators,
    pub stamp: &'a ConnectionStamp,
    pub probe: &'a PeerProbe,
}

impl GroupApi<'_> {
    /// A group holds no outputs, so the token's own scope suffices.
    pub(super) fn authorize_consumer(self) -> Result<(), Refusal> {
        let grant = &self.caller.grant;
        let scope = Scope::Workloads {
            app: grant.app.as_deref().unwrap_or_default(),
            key_prefix: &grant.key_prefix,
        };
        (grant.authorize_action(Action::ReadOutputs, scope))
            .inspect_err(|_| self.caller.record_refusal("outputs", None, None))
            .map_err(|error| Refusal::new(ResponseError::GroupAuthorizationFailed, error))
    }

    fn resolve_group(self, name: &str) -> Result<GroupKey, Refusal> {
        self.authorize_consumer()?;
        if !(1..=MAX_GROUP_NAME_BYTES).contains(&name.len()) {
            let message = format!(
                "the group id has {} bytes, expected 1 to {MAX_GROUP_NAME_BYTES}",
                name.len()
            );
            return Err(Refusal::new(ResponseError::InvalidGroupId, message));
        }
        Ok(GroupKey { key_prefix: self.caller.grant.key_prefix.clone(), name: name.to_owned() })
    }

    fn find_owner(self) -> Option<tailfold_protocol::AppId> {
        self.caller.get_map().find_application(self.caller.grant.app.as_deref()?).ok()
    }

    /// Runs `operation` on the coordinator, if the token can read every application in which the
    /// group has offsets or members, and returns what the operation's waiter receives.
    pub(super) async fn wait_for_operation<T: Send + 'static>(
        self,
        name: &str,
        operation: impl FnOnce(&mut Group, Instant, Waiter<T>) + Send + 'static,
    ) -> Result<T, Refusal> {
        self.caller.broker.presence.refuse_if_isolated(ResponseError::NotCoordinator)?;
        let (waiter, response) = oneshot::channel();
        let (grant, map) = (self.caller.grant.clone(), self.caller.get_map());
        let authorize_and_run = move |group: &mut Group, now| {
            if grant.app.is_none()
                || (group.list_applications().all(|app| can_read_outputs(&grant, &map, app))
                    && covers_applications(&grant, &group.membership.list_applications()))
            {
                operation(group, now, waiter);
            } else {
                group
                    .membership
                    .replies
                    .push_reply(waiter, Err(ResponseError::GroupAuthorizationFailed));
            }
        };
        self.coordinators.submit_operation(
            &self.caller.broker,
            (self.resolve_group(name)?, self.find_owner()),
            Box::new(authorize_and_run),
        );
        let result = response.await.unwrap_or(Err(ResponseError::NotCoordinator));
        result.map_err(|code| Refusal::new(code, format!("consumer group {name:?}")))
    }

    /// Like [`Self::wait_for_operation`], for an operation that does not wait for other members.
    pub(super) async fn run_operation<T: Send + 'static>(
        self,
        name: &str,
        operation: impl FnOnce(&mut Group, Instant) -> Result<T, ResponseError> + Send + 'static,
    ) -> Result<T, Refusal> {
        let run_and_reply = move |group: &mut Group, now, waiter| {
            let result = operation(group, now);
            group.membership.replies.push_reply(waiter, result);
        };
        self.wait_for_operation(name, run_and_reply).await
    }

    /// Returns a stamp after which the client still awaited the current request's response, or fences
    /// the connection. A request can call it once.
    pub(super) async fn confirm_client(self) -> Stamp {
        let stamp = self.coordinators.stamps.take_stamp();
        if !self.probe.is_peer_connected().await {
            *self.stamp.0.lock() = None;
        }
        stamp
    }

    /// Like [`Self::run_operation`], for one that passes the request's stamps to the group's fence.
    pub(super) async fn run_change<T: Send + 'static>(
        self,
        name: &str,
        confirmed_at: Option<Stamp>,
        change: impl FnOnce(&mut Group, Instant, RequestStamps) -> Result<T, ResponseError>
        + Send
        + 'static,
    ) -> Result<T, Refusal> {
        let connection = self.stamp.0.lock().ok_or(FENCED_CODE);
        let counter = self.coordinators.stamps.clone();
        let operation = self.run_operation(name, move |group, now| {
            let stamps =
                RequestStamps { connection: connection?, confirmed_at, now: counter.take_stamp() };
            change(group, now, stamps)
        });
        let result = operation.await;
        if result.as_ref().is_err_and(|refusal| refusal.code == FENCED_CODE) {
            *self.stamp.0.lock() = None;
        }
        result
    }

    pub async fn find_coordinator(
        self,
        request: FindCoordinatorRequest,
    ) -> FindCoordinatorResponse {
        let broker = &self.caller.broker;
        let find = async {
            if request.key_type != GROUP_KEY_TYPE {
                return Err(Refusal::for_transaction());
            }
            let group = self.resolve_group(&request.key)?;
            let claim = async {
                // librdkafka asks only the gateway to which it is connected. The substitute claims
                // the group at its first request, or refuses that, and the client asks again.
                if let Some(substitute) = broker.select_substitute() {
                    return Ok(substitute);
                }
                let (shard, candidate) = (locate_group(broker, &group), broker.node);
                let command =
                    KafkaCommand::FindCoordinator { group, candidate, owner: self.find_owner() };
                match broker.send_command(shard, command).await? {
                    KafkaResponse::Coordinator(node) if node == candidate => {
                        // A takeover must precede the stamp of the connection that the client uses
                        // next. The client's next request reports a failure.
                        let _ = self.run_operation(&request.key, |_, _| Ok(())).await;
                        *self.stamp.0.lock() = Some(self.coordinators.stamps.take_stamp());
                        Ok(node)
                    }
                    KafkaResponse::Coordinator(node) => Ok(node),
                    other => Err(describe_wrong_response(other)),
                }
            };
            let gateway = claim.await.and_then(|node| {
                describe_gateway(self.caller, node)
                    .ok_or_else(|| Error::NotFound(format!("the coordinator {node}")))
            });
            gateway.map_err(Refusal::map_transient(ResponseError::CoordinatorNotAvailable))
        };
        let response = FindCoordinatorResponse::default().with_error_message(None);
        match find.await {
            Ok(gateway) => response
                .with_node_id(gateway.node_id)
                .with_host(gateway.host)
                .with_port(gateway.port),
            Err(refusal) => (response.with_node_id(BrokerId(-1)).with_port(-1))
                .with_error_code(refusal.report_code())
                .with_error_message(refusal.into_message()),
        }
    }
}

/// Compares names, because a member can subscribe to an application before it is deployed.
pub(super) fn covers_applications(grant: &Grant, apps: &[String]) -> bool {
    grant.app.as_ref().is_none_or(|own_app| apps.iter().all(|app| app == own_app))
}

/// Returns the `error_code` of a response.
pub(super) fn report_result<T>(result: &Result<T, Refusal>) -> i16 {
    result.as_ref().err().map_or(0, Refusal::report_code)
}
