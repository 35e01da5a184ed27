//! The limits and shares of a log node, and shards with more workloads than one poll visits.

use std::{collections::BTreeMap, ops::Range, path::Path, time::Duration};

use tailfold_bench::{
    cluster::{ManagedCluster, deploy_module},
    guests::digest::{MODULE, Operation, encode_input},
    load::options::BenchOptions,
};
use tailfold_client::{AppendError, Client, ClientConfig, SubscribeOptions, Subscription};
use tailfold_gateway::status::fetch_cluster_report;
use tailfold_protocol::{AppId, Error, Role, memory::MemoryBudget, records::AppendRecord};

use crate::support::{BINARY, acquire_cluster_permit, wait_until};

const TIMEOUT: Duration = Duration::from_secs(60);

/// Runs `test` on a cluster with the applications `first` and `second`.
async fn run_on_cluster(
    options: &str,
    test: impl AsyncFnOnce(&ManagedCluster, &Client, [AppId; 2]) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let _permit = acquire_cluster_permit().await;
    let options = BenchOptions::parse_text(&format!("--agents 2 {options}"))?;
    let cluster =
        ManagedCluster::start(Path::new(BINARY), &options.cluster, Default::default()).await?;
    let client = cluster.get_access().connect_client(1, TIMEOUT).await?;
    let deploy = |name| deploy_module(&client, name, MODULE, Default::default());
    let apps = [deploy("first").await?, deploy("second").await?];
    cluster.supervise_nodes(test(&cluster, &client, apps)).await
}

/// Appends one input to each of the keys `key-INDEX`.
async fn append_inputs(
    client: &Client,
    app: AppId,
    indexes: Range<u64>,
    output_count: u8,
) -> Result<(), AppendError> {
    let mut batch = client.create_batch();
    for index in indexes {
        let (key, data) =
            (&format!("key-{index}"), &encode_input(Operation::Mix, output_count, index));
        batch
            .push(&AppendRecord { app, key, idempotency_key: b"", data })
            .map_err(AppendError::NotSaved)?;
    }
    client.append_batch(batch).await.into_iter().try_for_each(|result| result.map(drop))
}

/// Reads `output_count` outputs, checks their order, and returns the number of their keys.
async fn read_outputs(subscription: &mut Subscription, output_count: u64) -> anyhow::Result<usize> {
    let (mut next_offsets, mut read_count) = (BTreeMap::<String, u64>::new(), 0);
    while read_count < output_count {
        for output in
            tokio::time::timeout(TIMEOUT, subscription.next_batch()).await??.outputs.iter()
        {
            let output = output?;
            let next_offset = next_offsets.entry(output.key.to_owned()).or_default();
            assert_eq!(output.offset.0, *next_offset, "key={}", output.key);
            (*next_offset, read_count) = (*next_offset + 1, read_count + 1);
        }
    }
    assert_eq!(read_count, output_count);
    Ok(next_offsets.len())
}

async fn wait_for_throttle(client: &Client, subject: &str, effect: &str) -> anyhow::Result<()> {
    wait_until(&format!("the status has {subject:?} with {effect:?}"), async || {
        fetch_cluster_report(client).await.is_ok_and(|report| {
            let mut descriptions = report.throttles.iter().map(|throttle| &throttle.description);
            descriptions.any(|text| text.starts_with(subject) && text.contains(effect))
        })
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn quotas_refuse_only_new_workloads_and_subscriptions_of_their_application()
-> anyhow::Result<()> {
    let options = "--shards 1 --tuning isolation.max_workloads_per_application=10 \
                   --tuning isolation.max_subscriptions_per_application=1";
    run_on_cluster(options, async |cluster, client, [first, second]| {
        let error = append_inputs(client, first, 0..11, 1).await.unwrap_err();
        assert!(matches!(error, AppendError::NotSaved(Error::QuotaExceeded(_))), "{error}");
        append_inputs(client, first, 0..10, 1).await?;
        append_inputs(client, second, 0..10, 1).await?;
        let gateway = cluster.get_access().connect_gateway(0, "first", TIMEOUT)?;
        let Err(error) = gateway.append_record("new", None, vec![0; 16], None).await else {
            panic!("the gateway saved an input of an eleventh workload");
        };
        assert!(error.to_string().contains("not saved: ") && !error.is_transient(), "{error}");
        assert!(error.is_definitely_not_saved(), "{error}");
        assert!(error.to_string().contains("max_workloads_per_application=10"), "{error}");
        wait_for_throttle(client, "Application first", "new keys are refused").await?;

        let mut subscription = client.subscribe(first, Default::default()).await?;
        let refusal = client.subscribe(first, Default::default()).await.err();
        assert!(matches!(refusal, Some(Error::QuotaExceeded(_))), "{refusal:?}");
        client.subscribe(second, Default::default()).await?;
        assert_eq!(read_outputs(&mut subscription, 20).await?, 10);
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn an_application_above_its_share_delays_no_other_in_the_same_client() -> anyhow::Result<()> {
    // The second large record waits for more than half an hour.
    let options = "--shards 1 --tuning isolation.min_share_cost_per_second=1000";
    run_on_cluster(options, async |_, client, [first, second]| {
        append_inputs(client, second, 0..1, 1).await?;
        let (mut batch, data) = (client.create_batch(), &vec![0; 1 << 20]);
        for _ in 0..4 {
            batch.push(&AppendRecord { app: first, key: "large", idempotency_key: b"", data })?;
        }
        let _pending = client.create_producer().submit_batch(batch).await;
        wait_for_throttle(client, "Token admin of application first", "its appends wait").await?;
        append_inputs(client, second, 0..1, 1).await?;
        read_outputs(&mut client.subscribe(second, Default::default()).await?, 2).await?;
        assert_eq!(client.describe_workload(first, "large").await?.unwrap().input_tail.0, 1);
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn subscribers_miss_no_output_when_their_client_has_no_memory_for_them() -> anyhow::Result<()>
{
    run_on_cluster("--shards 4", async |cluster, client, [first, second]| {
        let memory = MemoryBudget::new(16 << 10);
        let _exhausting_charge = memory.charge(16 << 10);
        let config = ClientConfig { subscription_memory: memory.clone(), ..cluster.get_access().client_config };
        let (subscriber, mut subscriptions) = (Client::connect(config).await?, Vec::new());
        append_inputs(client, first, 0..100, 50).await?;
        for (key_prefix, key_count) in [("", 100), ("key-1", 11), ("key-2", 11), ("key-10", 1)].repeat(5) {
            let options = SubscribeOptions { key_prefix: key_prefix.into(), ..Default::default() };
            subscriptions.push((subscriber.subscribe(first, options).await?, key_count));
        }
        for app in [second, first, second, first] {
            append_inputs(client, app, 0..100, 50).await?;
        }
        wait_for_throttle(client, "Token admin of application first", "subscribers do not read").await?;
        assert!(memory.get_used_bytes() < 200 << 10, "{memory:?}");
        for (subscription, key_count) in &mut subscriptions {
            assert_eq!(read_outputs(subscription, *key_count as u64 * 150).await?, *key_count);
        }

        // One of these outputs fills the subscriber's buffer, so those of the other shards are discarded.
        const LARGE_OUTPUT_GUEST: &str = r#"(module
            (import "tailfold" "emit" (func $emit (param i32 i32)))
            (memory (export "memory") 1)
            (func (export "apply") (param i32 i64 i64) (call $emit (i32.const 0) (i32.const 50000))))"#;
        let app = deploy_module(client, "large", LARGE_OUTPUT_GUEST.as_bytes(), Default::default()).await?;
        append_inputs(client, app, 0..20, 1).await?;
        let mut subscription = subscriber.subscribe(app, Default::default()).await?;
        wait_for_throttle(client, "Token admin of application large", "subscribers do not read").await?;
        assert!(memory.get_used_bytes() < 100_000, "{memory:?}");
        assert_eq!(read_outputs(&mut subscription, 20).await?, 20);
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_shard_finds_its_waiting_inputs_after_a_restart_and_lists_every_workload()
-> anyhow::Result<()> {
    const KEY_COUNT: u64 = 10_000;
    let options = "--shards 1 --tuning store.seal_size_bytes=200000";
    run_on_cluster(options, async |cluster, client, [first, second]| {
        let (agents, log_nodes) = (cluster.list_nodes(Role::Agent), cluster.list_nodes(Role::Log));
        append_inputs(client, first, 0..KEY_COUNT, 1).await?;
        read_outputs(&mut client.subscribe(first, Default::default()).await?, KEY_COUNT).await?;
        // The assignments to the first agent's earlier process must not count.
        cluster.kill_nodes(&agents)?;
        cluster.start_nodes(&agents[..1])?;
        append_inputs(client, first, KEY_COUNT - 100..KEY_COUNT, 1).await?;
        read_outputs(&mut client.subscribe(first, Default::default()).await?, KEY_COUNT + 100)
            .await?;

        cluster.kill_nodes(&agents[..1])?;
        append_inputs(client, second, 0..3, 1).await?;
        wait_until("the status lists the waiting workloads", async || {
            fetch_cluster_report(client)
                .await
                .is_ok_and(|report| report.lagging_workloads.len() == 3)
        })
        .await?;
        cluster.kill_nodes(&log_nodes)?;
        cluster.start_nodes(&[log_nodes, agents].concat())?;
        read_outputs(&mut client.subscribe(second, Default::default()).await?, 3).await?;
        assert_eq!(client.list_workloads(second, "").await?.len(), 3);
        let workloads = client.list_workloads(first, "").await?;
        assert_eq!(workloads.iter().map(|info| info.input_tail.0).sum::<u64>(), KEY_COUNT + 100);
        Ok(())
    })
    .await
}
