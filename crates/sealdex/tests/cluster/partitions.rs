//! Gateways that divide the indexes.

use anyhow::Result;
use sealdex_faults::campaign::{CampaignOptions, run_campaign};
use sealdex_faults::cluster::ClusterOptions;
use sealdex_faults::faults::FaultKind;

use crate::support::{WORKLOAD_OPTIONS, build_options};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn short_campaign_on_partitioned_gateways_keeps_every_promise() -> Result<()> {
    let cluster_options =
        ClusterOptions { gateway_count: 4, is_partitioned: true, ..build_options(5) };
    let options = CampaignOptions {
        fault_count: 3,
        selected_kinds: vec![FaultKind::Kill, FaultKind::Pause],
        selected_scenarios: Vec::new(),
        next_binary: None,
        matter_count: 2,
        rotates_key: false,
        workload: WORKLOAD_OPTIONS,
    };
    let report = run_campaign(cluster_options, &options).await?;
    assert!(report.violations.is_empty(), "{report}");
    Ok(())
}
