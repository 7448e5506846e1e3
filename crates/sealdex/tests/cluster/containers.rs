//! The model-based test of mailboxes and archives.

use anyhow::Result;
use sealdex_faults::containers::{ContainerOptions, run_container_test};

use crate::support::build_options;

#[tokio::test(flavor = "multi_thread")]
async fn containers_equal_the_model_under_overlapping_changes() -> Result<()> {
    let options =
        ContainerOptions { seed: 1, matter_count: 16, step_count: 16, duration_seconds: 600 };
    let counts = run_container_test(build_options(1), &options).await?;
    assert!(counts["steps that overlapped"] > 0, "{counts:#?}");
    Ok(())
}
