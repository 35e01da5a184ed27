//! What each certificate and token may do on the native protocol.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tailfold_bench::{cluster::deploy_guest, guests::Guest};
use tailfold_client::{AppendError, Client, ClientConfig, SubscribeOptions};
use tailfold_cluster::{ClusterDirectory, ClusterSettings, NodeSpec};
use tailfold_protocol::{
    AppId, ConnectionId, Error, GroupId, InputOffset, LaneId, MonotonicTime, NodeId, Now,
    OutputOffset, RequestId, Role,
    access::{Grant, Token, TokenRole},
    agent::AgentMessage,
    machine::{Event, Network, StateMachine, Target},
    message::{Message, Request},
    metadata::Change,
    records::AppendRecord,
    replication::ReplicationMessage,
};
use tailfold_transport::{Endpoint, NodeConfig};

use crate::support::{acquire_cluster_permit, start_cluster, wait_until};

const LOG_NODE: NodeId = NodeId::new(Role::Log, 0);
const AGENT: NodeId = NodeId::new(Role::Agent, 0);

/// Sends messages and then a request, and ends at the response or the disconnection.
struct Probe {
    target: Target,
    messages: Vec<Message>,
    connection: Option<ConnectionId>,
    is_answered: Option<bool>,
}

impl StateMachine for Probe {
    fn handle_event(&mut self, _now: Now, event: Event, _network: &mut dyn Network) {
        match event {
            Event::Message { message: Message::Response { .. }, .. } => {
                self.is_answered = Some(true)
            }
            Event::Disconnected { .. } => _ = self.is_answered.get_or_insert(false),
            _ => {}
        }
    }

    fn poll(&mut self, _now: Now, network: &mut dyn Network) -> Option<MonotonicTime> {
        if self.connection.is_none() {
            let connection = *self.connection.insert(network.connect(&self.target));
            let request = Message::Request {
                id: RequestId(1),
                group: GroupId(0),
                request: Request::GetLaneStatus,
            };
            self.messages
                .iter()
                .chain([&request])
                .for_each(|message| network.send(connection, message));
        }
        None
    }

    fn begin_shutdown(&mut self, _now: Now) {}

    fn is_stopped(&self) -> bool {
        self.is_answered.is_some()
    }
}

/// Returns whether `server` keeps the connection of `sender` open after `messages`.
fn is_accepted(sender: &NodeConfig, server: &NodeConfig, messages: Vec<Message>) -> Result<bool> {
    let target =
        Target { node: server.id, address: server.listen_address.clone(), lane: LaneId(0) };
    let mut probe = Probe { target, messages, connection: None, is_answered: None };
    Endpoint::open(sender)?.create_event_loop()?.run(&mut probe)?;
    probe.is_answered.context("the probe did not finish")
}

#[tokio::test(flavor = "multi_thread")]
async fn each_certificate_permits_only_the_messages_of_its_role() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster("--agents 1").await?;
    let directory = ClusterDirectory::open(&cluster.get_path())?;
    let admin_config = cluster.get_access().client_config;
    let admin_token = Message::Authenticate(admin_config.token.clone().context("no token")?);
    let log_node = directory.load_node(LOG_NODE)?;
    let agent = directory.load_node(AGENT)?;
    let batch = ReplicationMessage::Batch {
        probe: None,
        health: Default::default(),
        is_link_needed: false,
        messages: Vec::new(),
    };
    let report =
        Message::Agent { shard: GroupId(0), message: AgentMessage::Report(Default::default()) };

    for sender in ["client-0", "gateway-0", "agent-0"] {
        let sender = directory.load_node(sender.parse()?)?;
        let probe =
            |message: Message| is_accepted(&sender, &log_node, vec![admin_token.clone(), message]);
        ensure!(probe(admin_token.clone())?, "{} cannot connect", sender.id);
        ensure!(
            !probe(Message::Replication(batch.clone()))?,
            "{} can send Raft messages",
            sender.id
        );
        ensure!(
            !probe(Message::ClusterMap(admin_config.cluster_map.clone().into()))?,
            "{} can send a map",
            sender.id
        );
        ensure!(sender.id == AGENT || !probe(report.clone())?, "{} can send steps", sender.id);
        ensure!(
            !is_accepted(&sender, &agent, Vec::new())?,
            "{} can connect to an agent",
            sender.id
        );
    }
    ensure!(
        !is_accepted(&directory.load_node("log-1".parse()?)?, &log_node, vec![report])?,
        "a log node can send steps"
    );

    let other_path = tempfile::tempdir()?;
    let other_node = NodeSpec::new_client("log-1".parse()?);
    let other = ClusterDirectory::create(
        other_path.path(),
        &ClusterSettings::default(),
        std::slice::from_ref(&other_node),
    )?;
    ensure!(
        !is_accepted(&other.load_node(other_node.id)?, &log_node, Vec::new())?,
        "another cluster's node is accepted"
    );

    let app = deploy_guest(&Client::connect(admin_config).await?, Guest::Ledger).await?;
    let agent_client = Client::connect(ClientConfig::from_node(&agent)?).await?;
    let permitted = list_permitted_operations(&agent_client, app, "m").await?;
    ensure!(
        permitted == ["read_outputs", "subscribe", "read_inputs"],
        "an agent may {permitted:?}"
    );

    let gateway = directory.load_node("gateway-0".parse()?)?;
    let gateway_client = Client::connect(ClientConfig::from_node(&gateway)?).await?;
    gateway_client.apply_change(Change::RemoveNode { node: gateway.id }, None).await?;
    wait_until("the removed gateway is refused", async || {
        list_permitted_operations(&gateway_client, app, "m")
            .await
            .is_ok_and(|permitted| permitted.is_empty())
    })
    .await?;
    ensure!(
        gateway_client.register_node(gateway.id, &gateway.advertised_address, "").await.is_err()
    );
    Ok(())
}

async fn list_permitted_operations(
    client: &Client,
    app: AppId,
    key: &str,
) -> Result<Vec<&'static str>> {
    let append =
        match client.append(&AppendRecord { app, key, idempotency_key: b"", data: b"{}" }).await {
            Err(AppendError::NotSaved(error)) => Err(error),
            result => Ok(_ = result?),
        };
    let options = SubscribeOptions { key_prefix: key.to_owned(), ..Default::default() };
    let change = Change::SetDraining { node: AGENT, is_draining: false };
    let results = [
        ("append", append),
        (
            "read_outputs",
            client.read_outputs(app, key, OutputOffset(0), 1, Duration::ZERO).await.map(drop),
        ),
        ("subscribe", client.subscribe(app, options).await.map(drop)),
        ("read_inputs", client.read_inputs(app, key, InputOffset(0), 1).await.map(drop)),
        ("administer", client.apply_change(change, None).await.map(drop)),
        // A permitted request is refused later, because the replica is already confirmed.
        (
            "force_confirm",
            match client.force_confirm(LOG_NODE, GroupId(0)).await {
                Err(Error::InvalidRequest(_)) => Ok(()),
                result => result,
            },
        ),
    ];
    let mut permitted = Vec::new();
    for (name, result) in results {
        match result {
            Err(Error::PermissionDenied(_) | Error::Unauthenticated) => {}
            result => permitted.push(result.map(|()| name).context(name)?),
        }
    }
    Ok(permitted)
}

#[tokio::test(flavor = "multi_thread")]
async fn each_token_permits_only_its_role_and_scope() -> Result<()> {
    let _permit = acquire_cluster_permit().await;
    let cluster = start_cluster("--agents 1").await?;
    let config = cluster.get_access().client_config;
    let admin = Client::connect(config.clone()).await?;
    let app = deploy_guest(&admin, Guest::Ledger).await?;
    let other_app = deploy_guest(&admin, Guest::Fraud).await?;
    let app_name = admin.get_cluster_map().applications[app.0 as usize].name.clone();
    let start_client = |token| Client::start(ClientConfig { token, ..config.clone() });

    ensure!(list_permitted_operations(&admin, app, "eu-1").await?.len() == 6);
    for token in [None, Some(Token("wrong".into()))] {
        ensure!(list_permitted_operations(&start_client(token)?, app, "eu-1").await?.is_empty());
    }
    for (role, expected) in [
        (TokenRole::Producer, &["append"][..]),
        (TokenRole::Consumer, &["read_outputs", "subscribe"]),
        (TokenRole::Auditor, &["read_outputs", "subscribe", "read_inputs"]),
        (TokenRole::Admin, &["append", "read_outputs", "subscribe", "read_inputs"]),
    ] {
        let name = format!("scoped-{role:?}").to_lowercase();
        let grant = Grant {
            role,
            app: Some(app_name.clone()),
            key_prefix: "eu-".into(),
            ..Grant::new_admin(&name)
        };
        let client = start_client(Some(admin.create_token(grant, None).await?))?;
        let permits_only = async |expected: &[&str]| {
            list_permitted_operations(&client, app, "eu-1")
                .await
                .is_ok_and(|actual| actual == expected)
        };
        wait_until(&format!("{name} permits {expected:?}"), async || permits_only(expected).await)
            .await?;
        ensure!(
            list_permitted_operations(&client, app, "us-1").await?.is_empty(),
            "{name}: another key"
        );
        ensure!(
            list_permitted_operations(&client, other_app, "eu-1").await?.is_empty(),
            "{name}: another app"
        );
        ensure!(
            client.fetch_cluster_map().await?.tokens.is_empty(),
            "{name} receives token hashes"
        );

        let options = SubscribeOptions { key_prefix: "eu-".into(), ..Default::default() };
        let subscription = client.subscribe(app, options).await;
        admin.apply_change(Change::RevokeToken { name: name.clone() }, None).await?;
        wait_until(&format!("{name} is revoked"), async || permits_only(&[]).await).await?;
        if let Ok(mut subscription) = subscription {
            wait_until("the subscription ends", async || subscription.try_next_batch().is_err())
                .await?;
        }
    }
    Ok(())
}
