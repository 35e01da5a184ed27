//! Modules that exceed a frame, and their transfer to each log node.

use rand::{RngExt, SeedableRng, distr::Alphanumeric, rngs::SmallRng};
use tailfold_protocol::{
    Role,
    limits::{MAX_FRAME_BYTES, MAX_MODULE_BYTES},
};

use super::fixture::{Fixture, Reply};

/// Returns a module that emits the last 8 of its `size_bytes` of data, and those bytes.
fn build_module(size_bytes: usize) -> (String, String) {
    let characters = SmallRng::seed_from_u64(0).sample_iter(Alphanumeric).map(char::from);
    let data = String::from_iter(characters.take(size_bytes));
    let (page_count, offset) = (size_bytes.div_ceil(1 << 16), size_bytes - 8);
    let module = format!(
        r#"(module (import "tailfold" "emit" (func $emit (param i32 i32)))
          (memory (export "memory") {page_count}) (data (i32.const 0) "{data}")
          (func (export "apply") (param i32 i64 i64) (call $emit (i32.const {offset}) (i32.const 8))))"#
    );
    (module, data[offset..].to_owned())
}

#[tokio::test]
async fn a_module_above_the_frame_size_reaches_each_log_node_once_and_runs() {
    let fixture = Fixture::start().await;
    let (module, expected) = build_module(MAX_FRAME_BYTES + (1 << 20));
    let report = fixture.send("PUT /v1/apps/model", module).await.parse_json();
    let request =
        fixture.build_request("POST /v1/apps/model/workloads/a/inputs?wait=60s&encoding=text");
    assert_eq!(Reply::fetch(request.body("x")).await.parse_json()["outputs"][0]["text"], *expected);
    fixture.run_checked("verify model").await;

    for node in fixture.cluster.list_nodes(Role::Log) {
        let data_directory = &fixture.cluster.get_config(node).unwrap().data_dir;
        let path = data_directory.join("blobs").join(report["module_hash"].as_str().unwrap());
        assert!(path.metadata().unwrap().len() > MAX_FRAME_BYTES as u64);
        assert_eq!(
            crate::retention::list_files(data_directory, "blob"),
            [] as [std::path::PathBuf; 0]
        );
    }
    let reply = fixture.send("PUT /v1/apps/model", vec![b' '; MAX_MODULE_BYTES + 1]).await;
    reply.assert_error(413, "too_large", "the module");
}
