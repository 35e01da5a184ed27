//! The requests with which consumers join a group, stay in it and leave it.

use std::{ops::RangeInclusive, time::Duration};

use bytes::Bytes;
use kafka_protocol::{
    ResponseError,
    messages::{
        HeartbeatRequest, HeartbeatResponse, JoinGroupRequest, JoinGroupResponse,
        LeaveGroupRequest, LeaveGroupResponse, SyncGroupRequest, SyncGroupResponse,
        leave_group_response::MemberResponse,
    },
};
use tailfold_fair_limit::FairPermit;

use super::{
    api::{GroupApi, report_result},
    identity::create_member_id,
    membership::{MAX_APP_COUNT, MemberSettings, PROTOCOL_TYPE},
};
use crate::{OUTPUT_TOPIC_SUFFIX, access::Caller, error::Refusal};

const SESSION_TIMEOUTS_MS: RangeInclusive<i32> = 1000..=30 * 60 * 1000;
const MAX_PROTOCOL_COUNT: usize = 16;
const MAX_NAME_BYTES: usize = 255;
/// Covers the names and the fixed size of a member.
const OVERHEAD_BYTES: usize = 1024;
/// From this version of `JoinGroup`, a new dynamic member receives its id before it joins.
const MEMBER_ID_REQUIRED_VERSION: i16 = 4;
/// From this version, `LeaveGroup` has a list of members.
const MEMBER_LIST_VERSION: i16 = 3;

/// Bytes that a group retains, charged to the token that sent them.
struct ChargedBytes {
    bytes: Vec<u8>,
    _charge: FairPermit,
}

impl AsRef<[u8]> for ChargedBytes {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn retain_bytes(caller: &Caller, bytes: &[u8]) -> Result<Bytes, Refusal> {
    let permit = caller.broker.limits.members.create_permit(caller.create_requester());
    let charge = (permit.try_acquire(OVERHEAD_BYTES + bytes.len()))
        .map_err(Refusal::map_transient(ResponseError::CoordinatorNotAvailable))?;
    Ok(Bytes::from_owner(ChargedBytes { bytes: bytes.into(), _charge: charge }))
}

fn parse_settings(
    caller: &Caller,
    client_id: &str,
    request: &JoinGroupRequest,
) -> Result<MemberSettings, Refusal> {
    let timeout_ms = request.session_timeout_ms;
    if !SESSION_TIMEOUTS_MS.contains(&timeout_ms) {
        let message = format!("session_timeout_ms={timeout_ms}, expected {SESSION_TIMEOUTS_MS:?}");
        return Err(Refusal::new(ResponseError::InvalidSessionTimeout, message));
    } else if request.protocol_type != *PROTOCOL_TYPE
        || request.protocols.len() > MAX_PROTOCOL_COUNT
        || request.protocols.iter().any(|protocol| protocol.name.len() > MAX_NAME_BYTES)
    {
        let message =
            format!("expected at most {MAX_PROTOCOL_COUNT} protocols of type {PROTOCOL_TYPE:?}");
        return Err(Refusal::new(ResponseError::InconsistentGroupProtocol, message));
    } else if let Some(id) = &request.group_instance_id
        && !(1..=MAX_NAME_BYTES).contains(&id.len())
    {
        let message =
            format!("group_instance_id has {} bytes, expected 1 to {MAX_NAME_BYTES}", id.len());
        return Err(Refusal::new(ResponseError::InvalidRequest, message));
    }
    let session_timeout = Duration::from_millis(timeout_ms as u64);
    let protocols = (request.protocols.iter())
        .map(|protocol| Ok((protocol.name.to_string(), retain_bytes(caller, &protocol.metadata)?)));
    let settings = MemberSettings {
        client_id: client_id[..client_id.floor_char_boundary(MAX_NAME_BYTES)].to_owned(),
        session_timeout,
        rebalance_timeout: u64::try_from(request.rebalance_timeout_ms)
            .map_or(session_timeout, Duration::from_millis),
        protocols: protocols.collect::<Result<_, Refusal>>()?,
        apps: Vec::new(),
    };
    Ok(MemberSettings { apps: list_consumed_apps(caller, &settings), ..settings })
}

/// A member of an unrestricted token counts for the empty name, which no application has, if its
/// subscription names none.
fn list_consumed_apps(caller: &Caller, settings: &MemberSettings) -> Vec<String> {
    if let Some(app) = &caller.grant.app {
        return vec![app.clone()];
    }
    let topics = settings.list_topics().into_iter().flatten();
    let apps = topics.filter_map(|topic| topic.strip_suffix(OUTPUT_TOPIC_SUFFIX));
    let apps = apps.filter(|app| app.len() <= MAX_NAME_BYTES).take(MAX_APP_COUNT);
    let apps = Vec::from_iter(apps.map(str::to_owned));
    if apps.is_empty() { vec![String::new()] } else { apps }
}

impl GroupApi<'_> {
    pub async fn join_group(
        self,
        client_id: &str,
        version: i16,
        request: JoinGroupRequest,
    ) -> JoinGroupResponse {
        let mut reported_id = request.member_id.clone();
        let join = async {
            let settings = parse_settings(self.caller, client_id, &request)?;
            let mut id = request.member_id.to_string();
            if id.is_empty() {
                let instance_id = request.group_instance_id.as_deref();
                id = create_member_id(instance_id, self.caller.broker.draw_random());
                let (reserved_id, timeout) = (id.clone(), settings.session_timeout);
                self.run_operation(&request.group_id, move |group, now| {
                    group.membership.reserve_id(reserved_id, now + timeout)
                })
                .await?;
                if version >= MEMBER_ID_REQUIRED_VERSION && instance_id.is_none() {
                    reported_id = id.into();
                    return Err(Refusal::new(
                        ResponseError::MemberIdRequired,
                        "join again with the member id",
                    ));
                }
            }
            self.wait_for_operation(&request.group_id, |group, now, waiter| {
                group.membership.join_member(now, id, settings, waiter)
            })
            .await
        };
        let result = join.await;
        result.unwrap_or_else(|refusal| {
            JoinGroupResponse::default()
                .with_error_code(refusal.report_code())
                .with_member_id(reported_id)
        })
    }

    pub async fn sync_group(self, request: SyncGroupRequest) -> SyncGroupResponse {
        let SyncGroupRequest { group_id, generation_id, member_id, assignments, .. } = request;
        let sync = async {
            let assignments = (assignments.iter())
                .map(|member| {
                    Ok((
                        member.member_id.to_string(),
                        retain_bytes(self.caller, &member.assignment)?,
                    ))
                })
                .collect::<Result<_, Refusal>>()?;
            self.wait_for_operation(&group_id, move |group, now, waiter| {
                group.membership.sync_member(now, (&member_id, generation_id), assignments, waiter);
            })
            .await
        };
        let result = sync.await;
        SyncGroupResponse::default()
            .with_error_code(report_result(&result))
            .with_assignment(result.unwrap_or_default())
    }

    pub async fn record_heartbeat(self, request: HeartbeatRequest) -> HeartbeatResponse {
        let HeartbeatRequest { group_id, generation_id, member_id, .. } = request;
        let heartbeat = self.run_operation(&group_id, move |group, now| {
            group.membership.record_heartbeat(now, &member_id, generation_id)
        });
        HeartbeatResponse::default().with_error_code(report_result(&heartbeat.await))
    }

    pub async fn leave_group(self, version: i16, request: LeaveGroupRequest) -> LeaveGroupResponse {
        let LeaveGroupRequest { group_id, member_id, members, .. } = request;
        let removal = self.run_operation(&group_id, move |group, now| {
            let membership = &mut group.membership;
            if version < MEMBER_LIST_VERSION {
                return membership.remove_member(now, &member_id).map(|()| Vec::new());
            }
            let results = members.into_iter().map(|member| {
                // An administrator names a static member only by its instance.
                let found_id = (member.group_instance_id.as_deref())
                    .filter(|_| member.member_id.is_empty())
                    .and_then(|instance_id| membership.find_instance(instance_id));
                let result =
                    membership.remove_member(now, found_id.as_deref().unwrap_or(&member.member_id));
                MemberResponse::default()
                    .with_member_id(member.member_id)
                    .with_group_instance_id(member.group_instance_id)
                    .with_error_code(result.err().map_or(0, |error| error.code()))
            });
            Ok(results.collect())
        });
        let result = removal.await;
        LeaveGroupResponse::default()
            .with_error_code(report_result(&result))
            .with_members(result.unwrap_or_default())
    }
}
