//! The campaign's scenarios of old and lost disks, which a short campaign does not reach.

use anyhow::Result;
use sealdex_faults::campaign::{CampaignOptions, Scenario, run_campaign};
use sealdex_faults::workload::WorkloadOptions;

use crate::support::*;

async fn check_scenarios(server_count: u16, scenarios: &[Scenario]) -> Result<()> {
    let options = CampaignOptions {
        fault_count: 0,
        selected_kinds: Vec::new(),
        selected_scenarios: scenarios.into(),
        next_binary: None,
        matter_count: 0,
        rotates_key: false,
        workload: WorkloadOptions { group_count: 16, ..WORKLOAD_OPTIONS },
    };
    let report = run_campaign(build_options(server_count), &options).await?;
    assert!(
        report.violations.is_empty() && report.fault_counts.len() >= scenarios.len(),
        "{report}"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn longer_log_and_received_head_each_prevent_a_rollback() -> Result<()> {
    check_scenarios(3, &[Scenario::LostLastWrite, Scenario::ReceivedHead]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lagging_gateway_and_accepted_loss_lose_no_update() -> Result<()> {
    check_scenarios(3, &[Scenario::LaggingGateway, Scenario::AcceptedLoss]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn errors_of_the_head_file_hide_no_rollback() -> Result<()> {
    check_scenarios(1, &[Scenario::UnreadableHead, Scenario::UnwritableHead]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn objects_of_a_bare_majority_survive_the_loss_of_a_minority() -> Result<()> {
    check_scenarios(5, &[Scenario::DestroyedHolders]).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_request_fails_while_each_process_is_replaced() -> Result<()> {
    check_scenarios(3, &[Scenario::RollingUpgrade]).await
}
