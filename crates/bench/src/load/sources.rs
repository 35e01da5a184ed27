//! Divides the workloads among producers, and connects each producer.

use std::{collections::BTreeMap, sync::Arc};

use tailfold_client::Client;
use tailfold_protocol::GroupId;
use tokio::task::JoinSet;

use super::{
    appender::{Appender, Destination},
    generator::Source,
    kafka::KafkaClients,
    options::{AppendProtocol, LoadOptions},
    readers::Readers,
};
use crate::cluster::{CLIENT_TIMEOUT, ClusterAccess};

/// Returns one source for each HTTP or Kafka connection, or for each shard of each of `producers`.
/// A source has one application, and at least one workload.
pub fn create_sources(
    options: &LoadOptions,
    access: &ClusterAccess,
    (producers, kafka): (&[Client], &KafkaClients<'_>),
    readers: &Readers,
    tasks: &mut JoinSet<anyhow::Result<()>>,
) -> anyhow::Result<Vec<Source>> {
    let Readers { client, apps, verifier, clock } = readers;
    let producers_per_app = producers.len() / apps.len();
    let mut ranks_by_partition = BTreeMap::<_, Vec<u32>>::new();
    for (rank, workload) in (0..).zip(&verifier.workloads) {
        let app_index = readers.find_app_index(rank as usize);
        let (producer_index, partition) = match options.protocol {
            AppendProtocol::Native => (
                app_index * producers_per_app + workload.traffic.seed as usize % producers_per_app,
                client.locate_shard(apps[app_index].id, &workload.key).0,
            ),
            _ => (0, rank % options.connections),
        };
        ranks_by_partition.entry((app_index, producer_index, partition)).or_default().push(rank);
    }
    let create_source =
        |((app_index, producer_index, partition), ranks): ((usize, usize, _), _)| {
            let app = apps[app_index];
            let destination = match options.protocol {
                AppendProtocol::Native => Destination::Shard {
                    producer: producers[producer_index].create_producer(),
                    app: app.id,
                    shard: GroupId(partition),
                },
                AppendProtocol::Kafka | AppendProtocol::Librdkafka => {
                    Destination::Kafka(kafka.create_destination()?)
                }
                AppendProtocol::HttpLines => {
                    Destination::HttpLines(access.connect_gateway(0, app.name, CLIENT_TIMEOUT)?)
                }
                AppendProtocol::HttpSingle | AppendProtocol::HttpCall => Destination::HttpSingle {
                    connection: Arc::new(access.create_http_connection()?.into()),
                    is_call: options.protocol == AppendProtocol::HttpCall,
                },
            };
            let (appender, task) = Appender::new(destination, verifier.clone(), *clock);
            tasks.spawn(task);
            Ok(Source::new(ranks, appender))
        };
    ranks_by_partition.into_iter().map(create_source).collect()
}
