//! Reads of records that are past the audit horizon and still stored.

use serde_json::json;
use tailfold_client::Client;
use tailfold_protocol::{
    InputOffset,
    shard::{ShardResponse, WorkloadQuery},
};

use super::fixture::{Fixture, WORKLOAD};
use crate::support::wait_until;

async fn set_horizon(fixture: &Fixture, horizon: &str) {
    let body = json!({"audit_horizon": horizon, "confirm_deletion": true});
    fixture.send("PUT /v1/retention", body.to_string()).await.parse_json();
}

#[tokio::test]
async fn refuses_expired_inputs_outputs_and_cursors_before_they_are_trimmed() {
    let fixture = Fixture::start().await;
    let client = Client::connect(fixture.cluster.get_client_config()).await.unwrap();
    let app = client.find_application("echo").await.unwrap();
    let cursor = fixture.get("/v1/apps/echo/outputs").await.parse_lines()[0]["cursor"].take();
    for data in ["old-0", "old-1"] {
        fixture.append(data).await;
    }
    fixture.wait_until_processed().await;
    set_horizon(&fixture, "1s").await;
    let is_refused =
        async || fixture.get(&format!("{WORKLOAD}/outputs?from=1")).await.status == 410;
    wait_until("the outputs expire", is_refused).await.unwrap();
    // A longer horizon keeps the next record and returns no earlier one.
    set_horizon(&fixture, "1d").await;
    let is_lengthened = async || {
        let status = client.fetch_shard_status(client.locate_shard(app, "m1")).await;
        status.is_ok_and(|status| status.retention.audit_horizon.as_secs() > 1)
    };
    wait_until("the shard has the new horizon", is_lengthened).await.unwrap();
    fixture.append("new").await;
    fixture.wait_until_processed().await;

    for (log, option) in [("inputs", "--inputs"), ("outputs", "")] {
        let reply = fixture.get(&format!("{WORKLOAD}/{log}?from=1")).await;
        reply.assert_error(410, "before_horizon", "the first retained offset is 2");
        assert_eq!(fixture.get(&format!("{WORKLOAD}/{log}?from=2")).await.parse_lines().len(), 1);
        let command = format!("read echo m1 {option}");
        assert_eq!(fixture.run_command(&command, "").await.get_text(), "new\n");
        fixture
            .run_command(&format!("{command} --from 0"), "")
            .await
            .assert_command_failure("horizon");
    }
    let reply =
        fixture.get(&format!("/v1/apps/echo/outputs?cursor={}", cursor.as_str().unwrap())).await;
    reply.assert_error(410, "before_horizon", "horizon");
    let reply = fixture.run_command("subscribe echo --no-follow", "").await;
    assert!(reply.get_text().contains("new") && !reply.text.contains("old"), "{reply:?}");
    let outputs = client.read_outputs_of_inputs(app, "m1", InputOffset(0), 9).await.unwrap();
    assert!(outputs.iter().map(|output| output.unwrap().offset.0).eq([2]));

    // Replays still need the inputs.
    let query = WorkloadQuery::Inputs { from: InputOffset(0), limit: 9 };
    let stored = client.read_workload(app, "m1", query).await;
    assert!(matches!(stored, Ok(ShardResponse::Inputs(inputs)) if inputs.iter().count() == 3));
    assert_eq!(fixture.get(&format!("{WORKLOAD}/state")).await.parse_json()["state"]["count"], 3);
}

#[tokio::test]
async fn redrive_reports_the_faults_whose_inputs_have_expired() {
    let fixture = Fixture::start().await;
    fixture.append("!").await;
    fixture.wait_until_processed().await;
    set_horizon(&fixture, "1s").await;
    let is_refused = async || fixture.get(&format!("{WORKLOAD}/inputs")).await.status == 410;
    wait_until("the input expires", is_refused).await.unwrap();
    let faults = fixture.get("/v1/apps/echo/rejections").await.parse_lines();
    assert_eq!((faults.len(), &faults[0]["kind"]), (1, &json!("expired")));
    let summary = fixture.send("POST /v1/apps/echo/redrive", "").await.parse_json();
    assert_eq!(
        summary,
        json!({"workload_count": 0, "input_count": 0, "expired_count": 1, "waiting_count": 0})
    );
}
