//! Uploads whose parser fails for a reason that is not in the file.

use crate::harness::{ExpectResponse, TestSystem};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn upload_whose_parser_is_killed_is_not_stored() {
    let system = TestSystem::start(1).await;
    let mut config = system.build_config("gateway");
    let program =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../sealdex-extract/tests/scripted-worker.sh");
    config.extract_options.worker_program = Some(program.into());
    let api = system.start_gateway_with(config).await;
    let upload = |name: &str, command: &str| {
        api.upload_file(name, format!("%PDF-1.4\n{command}\n").as_bytes(), "file")
    };
    upload("killed.pdf", "kill -TERM $$").expect_error(503, "interrupted").await;
    upload("damaged.pdf", "exit 1").expect_json().await;
    assert_eq!(api.search_ids("file").await.len(), 1);
}
