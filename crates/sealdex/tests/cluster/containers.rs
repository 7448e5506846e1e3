//! The model-based test of mailboxes and archives.

use anyhow::Result;
use sealdex_faults::containers::{ContainerOptions, run_container_test, run_copy_test};

use crate::support::build_options;

#[tokio::test(flavor = "multi_thread")]
async fn containers_equal_the_model_under_overlapping_changes() -> Result<()> {
    let options =
        ContainerOptions { seed: 1, matter_count: 16, step_count: 16, duration_seconds: 600 };
    let counts = run_container_test(build_options(1), &options).await?;
    assert!(counts["steps that overlapped"] > 0, "{counts:#?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn imports_and_restores_of_containers_equal_the_model() -> Result<()> {
    let options =
        ContainerOptions { seed: 2, matter_count: 1, step_count: 12, duration_seconds: 600 };
    run_copy_test(build_options(1), &options).await.map(drop)
}
