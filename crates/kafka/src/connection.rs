//! Serves one connection. Requests start in order and responses leave in order. Only `Produce`
//! requests overlap, because their clients depend on pipelining.
//!
//! Any other request of up to [`UNCHARGED_BYTES`] waits for no share, so a `Fetch`, a commit or a
//! heartbeat is served however much memory its token holds.

use std::{convert::Infallible, future::ready, os::fd::RawFd, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{FutureExt, future::BoxFuture};
use kafka_protocol::messages::{ApiKey, MetadataRequest};
use tailfold_client::Client;
use tailfold_fair_limit::{FairPermit, Requester, UNCHARGED_BYTES};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{Semaphore, mpsc},
    time::timeout,
};

use crate::{
    access::Caller,
    broker::{Broker, BrokerConfig},
    configs::describe_configs,
    error::ConnectionError,
    fetch::{Fetcher, list_offsets},
    frames::{MAX_FRAME_BYTES, MEMORY_TIMEOUT, Request, read_frame, write_frame},
    groups::{ConnectionStamp, Coordinators, GroupApi, decode_commit},
    metadata::describe_cluster,
    peer_probe::PeerProbe,
    produce::{Appender, IdempotentProducers},
    sasl::{authenticate_connection, has_stable_sequences},
};

const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(30);
/// A connection is not read while its unanswered requests and unsent responses reach either limit.
const MAX_PENDING_COUNT: usize = 256;
const MAX_PENDING_BYTES: usize = 8 << 20;

/// Resolves to a frame, which is empty if the request has no response.
type PendingResponse = BoxFuture<'static, Result<Bytes, ConnectionError>>;

/// The Kafka side of a gateway.
pub struct KafkaServer {
    broker: Arc<Broker>,
    coordinators: Coordinators,
}

impl KafkaServer {
    pub fn new(config: BrokerConfig) -> Self {
        Self { broker: Arc::new(Broker::new(config)), coordinators: Coordinators::default() }
    }

    /// Tells the other gateways that this one serves, until the future is dropped. The connections
    /// of `client` should carry no appends, behind which a heartbeat would wait.
    pub fn send_heartbeats(&self, client: Client) -> impl Future<Output = ()> + use<> {
        let broker = self.broker.clone();
        async move {
            futures_util::future::join(
                broker.presence.send_heartbeats(broker.node, &client, &broker.client),
                broker.presence.confirm_revocations(&client, &broker.client),
            )
            .await;
        }
    }

    /// Serves `stream` until it closes, `shutdown` resolves or an absent gateway returns, then
    /// answers the started appends. `descriptor` is the TCP socket of `stream`, if it has one.
    /// `admit_token` receives the token's requester, and its result is kept until the connection closes.
    pub async fn serve_connection<
        Permit,
        Admission: Future<Output = Result<Permit, tailfold_protocol::Error>>,
    >(
        &self,
        mut stream: impl AsyncRead + AsyncWrite + Unpin,
        descriptor: Option<RawFd>,
        admit_token: impl FnOnce(Requester) -> Admission,
        shutdown: impl Future<Output = ()>,
    ) {
        let serve = async {
            let (coordinators, stamp) = (&self.coordinators, self.coordinators.stamp_connection());
            let authentication = authenticate_connection(&self.broker, &mut stream);
            let caller = timeout(AUTHENTICATION_TIMEOUT, authentication).await??;
            let _permit = admit_token(caller.create_requester()).await?;
            let (appender, fetcher) = Default::default();
            let probe = &PeerProbe::new(descriptor);
            let session = Session {
                caller,
                coordinators,
                stamp,
                probe,
                appender,
                fetcher,
                is_bootstrapping: false,
            };
            session.serve_requests(stream, shutdown).await
        };
        match serve.await {
            Ok(()) | Err(ConnectionError::Io(_) | ConnectionError::Timeout(_)) => {}
            Err(error) => {
                metrics::counter!("tailfold_kafka_errors_total", "code" => "ConnectionClosed")
                    .increment(1);
                tracing::info!(%error, "closed a Kafka connection");
            }
        }
    }
}

struct Session<'a> {
    caller: Caller,
    coordinators: &'a Coordinators,
    stamp: ConnectionStamp,
    probe: &'a PeerProbe,
    appender: Appender,
    fetcher: Fetcher,
    /// Whether the last `Metadata` request asked only for the brokers, as a new librdkafka client does.
    is_bootstrapping: bool,
}

impl Session<'_> {
    async fn serve_requests(
        mut self,
        stream: impl AsyncRead + AsyncWrite,
        shutdown: impl Future<Output = ()>,
    ) -> Result<(), ConnectionError> {
        let (mut reader, mut writer) = tokio::io::split(stream);
        let pending_bytes = &Semaphore::new(MAX_PENDING_BYTES);
        let (sender, mut responses) = mpsc::channel(MAX_PENDING_COUNT);
        let (broker, probe) = (self.caller.broker.clone(), self.probe);
        let (presence, peer_return) = (&broker.presence, broker.presence.wait_for_return());
        let read_requests = async move {
            loop {
                let requests = &self.caller.broker.limits.requests;
                let charge = requests.create_permit(self.caller.create_requester());
                let (frame, mut charge) = read_frame(&mut reader, MAX_FRAME_BYTES, charge).await?;
                let request = Request::parse(frame)?;
                self.caller.check_token()?;
                let api = format!("{:?}", request.envelope.api_key);
                metrics::counter!("tailfold_kafka_requests_total", "api" => api).increment(1);
                let (response, size_bytes) = if request.envelope.api_key == ApiKey::Produce {
                    let held_bytes = MAX_PENDING_BYTES - pending_bytes.available_permits();
                    presence
                        .start_unless_isolated(self.start_produce(request, &mut charge, held_bytes))
                        .await?
                } else {
                    // Only one large response exists at a time, also if the client reads none.
                    let idle_bytes = (MAX_PENDING_BYTES - UNCHARGED_BYTES) as u32;
                    drop(pending_bytes.acquire_many(idle_bytes).await);
                    let (api_key, is_bootstrapping) =
                        (request.envelope.api_key, self.is_bootstrapping);
                    let run = self.run_request(request, &mut charge);
                    match api_key {
                        // These have their own short timeouts.
                        ApiKey::Metadata | ApiKey::Fetch => run.await?,
                        ApiKey::InitProducerId => presence.start_unless_isolated(run).await?,
                        // librdkafka would ask this gateway for its topics, and lose that request
                        // without a retry once the coordinator's broker list omits this gateway.
                        ApiKey::FindCoordinator if is_bootstrapping => {
                            presence.start_unless_isolated(run).await?
                        }
                        _ => presence.complete_unless_isolated(run).await?,
                    }
                };
                let permit =
                    pending_bytes.acquire_many(size_bytes.min(MAX_PENDING_BYTES) as u32).await;
                let _ = sender.send((response, charge, permit)).await;
                if self.stamp.is_fenced() {
                    return Err(ConnectionError::Fenced);
                }
            }
        };
        let read_until_shutdown = async {
            Ok(tokio::select! {
                biased;
                () = shutdown => Ok(()),
                () = peer_return => Ok(()),
                Err::<Infallible, ConnectionError>(error) = read_requests => Err(error),
            })
        };
        let write_responses = async {
            while let Some((response, _charge, _permit)) =
                probe.serve_until(&mut writer, responses.recv()).await?
            {
                let frame = presence.complete_unless_isolated(response).await?;
                write_frame(&mut writer, probe.strip_probe(&frame)).await?;
            }
            Ok::<_, ConnectionError>(())
        };
        tokio::try_join!(read_until_shutdown, write_responses)?.0
    }

    /// Also returns the memory in bytes that the request holds until its response is sent. The
    /// connection's earlier requests hold `held_bytes`.
    async fn start_produce(
        &mut self,
        request: Request,
        charge: &mut FairPermit,
        held_bytes: usize,
    ) -> Result<(PendingResponse, usize), ConnectionError> {
        if held_bytes + request.body.len() > UNCHARGED_BYTES {
            charge.grow_to(request.body.len(), Some(MEMORY_TIMEOUT)).await?;
        }
        self.caller.confirm_token().await?;
        let pending = self.appender.start_request(&self.caller, &request, charge).await?;
        let size_bytes = pending.size_bytes;
        charge.shrink_to(size_bytes);
        Ok((pending.encode_response(request.envelope).boxed(), size_bytes))
    }

    /// Like [`Self::start_produce`] for a complete response, whose charge replaces `charge`.
    async fn run_request(
        &mut self,
        request: Request,
        charge: &mut FairPermit,
    ) -> Result<(PendingResponse, usize), ConnectionError> {
        let response = self.answer_request(&request).await?;
        // A fetch can have waited for outputs beyond the token's lifetime.
        self.caller.check_token()?;
        let (size_bytes, mut requester) = (response.len(), self.caller.create_requester());
        requester.app = requester.app.or(self.fetcher.find_application());
        *charge = self.caller.broker.limits.outputs.create_permit(requester);
        if size_bytes > UNCHARGED_BYTES {
            charge.set_amount(size_bytes);
        }
        Ok((ready(Ok(response)).boxed(), size_bytes))
    }

    async fn answer_request(&mut self, request: &Request) -> Result<Bytes, ConnectionError> {
        let (caller, envelope) = (&self.caller, request.envelope);
        let groups = GroupApi {
            caller,
            coordinators: self.coordinators,
            stamp: &self.stamp,
            probe: self.probe,
        };
        if let ApiKey::OffsetCommit | ApiKey::OffsetDelete | ApiKey::DeleteGroups = envelope.api_key
        {
            caller.confirm_token().await?;
        }
        macro_rules! respond {
            ($handler:expr $(, $argument:expr)*) => {
                envelope.encode_response(&$handler($($argument,)* request.decode_body()?).await)
            };
        }
        match envelope.api_key {
            ApiKey::ApiVersions => {
                self.caller.has_stable_sequences |= has_stable_sequences(request);
                envelope.encode_versions()
            }
            ApiKey::Metadata => {
                let body: MetadataRequest = request.decode_body()?;
                self.is_bootstrapping =
                    envelope.version > 0 && body.topics.as_ref().is_some_and(Vec::is_empty);
                envelope.encode_response(&describe_cluster(caller, envelope.version, body).await)
            }
            ApiKey::InitProducerId => respond!(
                IdempotentProducers::allocate_producer_id,
                &mut self.appender.idempotent,
                caller
            ),
            ApiKey::Fetch => {
                respond!(Fetcher::fetch_outputs, &mut self.fetcher, caller, envelope.version)
            }
            ApiKey::ListOffsets => respond!(list_offsets, caller),
            ApiKey::FindCoordinator => respond!(GroupApi::find_coordinator, groups),
            ApiKey::JoinGroup => {
                respond!(GroupApi::join_group, groups, &request.client_id, envelope.version)
            }
            ApiKey::SyncGroup => respond!(GroupApi::sync_group, groups),
            ApiKey::Heartbeat => respond!(GroupApi::record_heartbeat, groups),
            ApiKey::LeaveGroup => respond!(GroupApi::leave_group, groups, envelope.version),
            ApiKey::OffsetCommit => {
                envelope.encode_response(&groups.commit_offsets(decode_commit(request)?).await)
            }
            ApiKey::OffsetFetch => respond!(GroupApi::fetch_offsets, groups),
            ApiKey::ListGroups => envelope.encode_response(&groups.list_groups().await),
            ApiKey::DescribeGroups => respond!(GroupApi::describe_groups, groups),
            ApiKey::DeleteGroups => respond!(GroupApi::delete_groups, groups),
            ApiKey::OffsetDelete => respond!(GroupApi::delete_offsets, groups),
            ApiKey::DescribeConfigs => {
                envelope.encode_response(&describe_configs(caller, request.decode_body()?))
            }
            _ => Err(envelope.build_unsupported_error()),
        }
    }
}
