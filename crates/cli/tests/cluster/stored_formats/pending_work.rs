//! The unfinished work in a fixture of format version 2: pauses with waiting inputs, open faults,
//! timers and undelivered messages.

use anyhow::Result;
use serde_json::{Value, json};
use tailfold_cluster::LocalCluster;

use super::{Request, send_request};
use crate::support::wait_until;

/// A workload whose state is in a checkpoint.
pub const CHECKPOINTED_KEY: &str = "checkpointed";
/// A workload whose entries are only in the WAL.
pub const LOGGED_KEY: &str = "logged";
const MODULE: &str = include_str!("sender.wat");

/// `target` is a method and a path under `/v1/apps/`.
async fn call_api(cluster: &LocalCluster, target: &str, body: &str) -> Result<Vec<Value>> {
    let (target, body) = (target.replace(' ', " /v1/apps/"), body.into());
    send_request(cluster, &Request { target, body, ..Request::default() }).await
}

async fn wait_for_outputs(cluster: &LocalCluster, path: &str, expected: &[Value]) -> Result<()> {
    wait_until(&format!("{path} has the outputs {expected:?}"), async || {
        let outputs = call_api(cluster, &format!("GET {path}/outputs?encoding=text"), "").await;
        outputs.is_ok_and(|outputs| outputs.iter().map(|output| &output["text"]).eq(expected))
    })
    .await
}

/// The application `absent` does not exist, so its message stays in the outbox.
pub async fn create_pending_work(cluster: &LocalCluster, key: &str) -> Result<()> {
    call_api(cluster, "PUT sender?send_to=absent", MODULE).await?;
    for input in ["sender", "absent", "!!"] {
        call_api(cluster, &format!("POST sender/workloads/{key}/inputs?wait=30s"), input).await?;
    }
    call_api(cluster, &format!("POST sender/pause?key={key}"), "").await?;
    call_api(cluster, &format!("POST sender/workloads/{key}/inputs"), "waiting").await.map(drop)
}

pub async fn finish_pending_work(cluster: &LocalCluster, are_timers_due: bool) -> Result<()> {
    assert_eq!(call_api(cluster, "GET sender/rejections", "").await?.len(), 2);
    let mut expected = vec![json!("sender"), json!("absent"), Value::Null, json!("waiting")];
    expected.resize(expected.len() + 2 * usize::from(are_timers_due), json!("timer"));
    for key in [CHECKPOINTED_KEY, LOGGED_KEY] {
        let path = format!("sender/workloads/{key}");
        let error = call_api(cluster, &format!("GET {path}/state"), "").await.unwrap_err();
        assert!(error.to_string().contains("workload_paused"), "{error}");
        call_api(cluster, &format!("POST sender/resume?key={key}"), "").await?;
        wait_for_outputs(cluster, &path, &expected).await?;
    }
    call_api(cluster, "PUT absent", MODULE).await?;
    for app in ["sender", "absent"] {
        let path = format!("{app}/workloads/receiver");
        wait_for_outputs(cluster, &path, &[json!("m"), json!("m")]).await?;
    }
    assert_eq!(call_api(cluster, "GET sender/verify", "").await?[0]["mismatches"], json!([]));
    Ok(())
}
