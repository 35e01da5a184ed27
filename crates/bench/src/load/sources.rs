//! Divides the workloads among producers, and connects each producer.

use std::{collections::BTreeMap, sync::Arc};

use tailfold_client::Client;
use tailfold_protocol::GroupId;
use tokio::task::JoinSet;

use super::{
    appender::{Appender, Destination},
    generator::Source,
    kafka::KafkaClients,
    options::AppendProtocol,
    profile::{AppPlan, ProducerSharing},
    readers::Readers,
};
use crate::cluster::{CLIENT_TIMEOUT, ClusterAccess};

/// The workloads that share a source. An index is that of an application or of a client.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Partition {
    Shard {
        app_index: usize,
        client_index: usize,
        shard: GroupId,
    },
    /// Of one application, or of all that have the native protocol.
    Producer {
        app_index: Option<usize>,
    },
    Connection {
        app_index: usize,
        connection_index: u32,
    },
}

/// Returns one source, with at least one workload, for each Rust producer and for each HTTP or Kafka
/// connection.
pub fn create_sources(
    sharing: ProducerSharing,
    access: &ClusterAccess,
    (clients, kafka): (&[Client], &KafkaClients<'_>),
    readers: &Readers,
    tasks: &mut JoinSet<anyhow::Result<()>>,
) -> anyhow::Result<Vec<Source>> {
    let Readers { client, apps, verifier, clock } = readers;
    let clients_per_app = clients.len().div_ceil(apps.len());
    let mut ranks_by_partition = BTreeMap::<_, Vec<u32>>::new();
    for (rank, workload) in (0..).zip(&verifier.workloads) {
        let (app_index, app) = (workload.app_index, &apps[workload.app_index]);
        let partition = match (app.plan.protocol, sharing) {
            (AppendProtocol::Native, ProducerSharing::PerShard) => {
                let index =
                    app_index * clients_per_app + workload.traffic.seed as usize % clients_per_app;
                let shard = client.locate_shard(app.id, &workload.key);
                Partition::Shard { app_index, client_index: index % clients.len(), shard }
            }
            (AppendProtocol::Native, _) => Partition::Producer {
                app_index: (sharing == ProducerSharing::PerApp).then_some(app_index),
            },
            _ => Partition::Connection {
                app_index,
                connection_index: rank % app.plan.connection_count,
            },
        };
        ranks_by_partition.entry(partition).or_default().push(rank);
    }
    let create_source = |(partition, ranks)| {
        let destination = match partition {
            Partition::Shard { app_index, client_index, shard } => Destination::Shard {
                producer: clients[client_index].create_producer(),
                app: apps[app_index].id,
                shard,
            },
            Partition::Producer { app_index } => {
                let client = clients[app_index.unwrap_or(0) % clients.len()].clone();
                let producer = Arc::new(client.create_producer().into());
                Destination::Producer { client, producer, apps: apps.clone() }
            }
            Partition::Connection { app_index, .. } => {
                connect_to_gateway(&apps[app_index].plan, access, kafka)?
            }
        };
        let (appender, task) = Appender::new(destination, verifier.clone(), *clock);
        tasks.spawn(task);
        Ok(Source::new(ranks, appender))
    };
    ranks_by_partition.into_iter().map(create_source).collect()
}

fn connect_to_gateway(
    app: &AppPlan,
    access: &ClusterAccess,
    kafka: &KafkaClients<'_>,
) -> anyhow::Result<Destination> {
    Ok(match app.protocol {
        AppendProtocol::Kafka | AppendProtocol::Librdkafka => {
            Destination::Kafka(kafka.create_destination(&app.name)?)
        }
        AppendProtocol::HttpLines => {
            Destination::HttpLines(access.connect_gateway(0, &app.name, CLIENT_TIMEOUT)?)
        }
        protocol => Destination::HttpSingle {
            connection: Arc::new(access.create_http_connection()?.into()),
            app_name: app.name.as_str().into(),
            is_call: protocol == AppendProtocol::HttpCall,
        },
    })
}
