//! Nothing acknowledged is lost, and no answer is wrong, when machines fail or change.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use sealdex_faults::campaign::{CampaignOptions, run_campaign, run_heavy_campaign};
use sealdex_faults::cluster::{Cluster, ClusterOptions, NodeId};
use sealdex_faults::faults::{Fault, FaultKind};
use sealdex_faults::heavy::HeavyOptions;
use sealdex_faults::retry::{RECOVERY_TIMEOUT, retry_until_success};
use sealdex_faults::workload::WorkloadOptions;
use sealdex_protocol::catalog::SegmentLayout;
use sealdex_storage::repair_plan::plan_replica;
use serde_json::json;

use crate::support::*;

/// Destroys `numbers` and the lowest other numbers, four servers in all.
fn destroy_four_servers(cluster: &mut Cluster, numbers: &[u16]) -> Result<()> {
    let others = (1..).filter(|number| !numbers.contains(number));
    let numbers = Vec::from_iter(numbers.iter().copied().chain(others).take(4));
    kill_servers(cluster, &numbers)?;
    numbers
        .into_iter()
        .try_for_each(|number| cluster.get_node(NodeId::Server(number)).disk.erase_files())
}

/// Returns the largest segment once every server is up and none plans to copy or drop it. A writer
/// substitutes a server that stalls, and repair then moves that replica to the preferred server.
async fn wait_until_largest_segment_is_placed(cluster: &mut Cluster) -> Result<SegmentLayout> {
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    loop {
        let state = fetch_state(cluster).await?;
        let run = state.catalog.runs.iter().max_by_key(|run| run.segment.length).unwrap();
        let is_placed = state.membership.members.iter().all(|member| {
            !member.is_down
                && plan_replica(&state.membership, state.version, run, member.id).is_none()
        });
        if is_placed {
            return Ok(run.segment.clone());
        }
        ensure!(Instant::now() < deadline, "the replicas of {run:?} are still moving");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn acknowledged_updates_survive_killing_every_process() -> Result<()> {
    run_under_load(5, async |cluster, workload| {
        for _ in 0..3 {
            cluster
                .list_nodes()
                .into_iter()
                .try_for_each(|node| cluster.get_node(node).kill_process())?;
            start_all_nodes(cluster)?;
            workload.wait_for_progress(20).await?;
        }
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nine_servers_survive_destroying_four_with_the_leader_twice() -> Result<()> {
    run_under_load(9, async |cluster, workload| {
        for _ in 0..2 {
            start_all_nodes(cluster)?;
            cluster.wait_until_healthy().await?;
            let leader = cluster.find_leader().await?;
            destroy_four_servers(cluster, &[leader])?;
            workload.wait_for_progress(20).await?;
        }
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nine_servers_rebuild_a_segment_whose_replicas_are_all_destroyed() -> Result<()> {
    run_under_load(9, async |cluster, workload| {
        let gateway = cluster.gateways[0].clone();
        import_documents(
            &gateway,
            (0..20_000).map(|index| json!({"id": index.to_string(), "text": "archive"})),
        )
        .await?;
        let deletes =
            Vec::from_iter((0..200).map(|index| json!({"op": "delete", "id": index.to_string()})));
        gateway.post_json("/v1/batch", &json!({"operations": deletes})).await?;

        let segment = wait_until_largest_segment_is_placed(cluster).await?;
        assert!(segment.replicas.len() <= 4, "{segment:?}");
        destroy_four_servers(
            cluster,
            &Vec::from_iter(segment.replicas.iter().map(|server| server.number)),
        )?;

        workload.wait_for_progress(3).await?;
        assert_eq!(
            search_ids(&gateway, &["archive"]).await?,
            (200..20_000).map(|index| index.to_string()).collect()
        );
        assert!(fetch_state(cluster).await?.catalog.find_segment(segment.id).is_none());
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cluster_grows_from_three_to_nine_and_shrinks_to_five() -> Result<()> {
    run_under_load(3, async |cluster, workload| {
        for _ in 3..9 {
            cluster.add_server().await?;
        }
        cluster.wait_until_healthy().await?;
        workload.wait_for_progress(20).await?;
        for number in 1..=4 {
            cluster.remove_server(number).await?;
        }
        cluster.wait_until_healthy().await?;
        // Every founder is gone. The final reads show that the new set tolerates its own minority.
        kill_servers(cluster, &[5, 6])
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_founder_rejoins_after_all_its_seeds_were_removed() -> Result<()> {
    run_under_load(2, async |cluster, workload| {
        cluster.add_server().await?;
        cluster.add_server().await?;
        cluster.remove_server(2).await?;
        cluster.wait_until_healthy().await?;
        for kind in [FaultKind::OldDisk, FaultKind::EmptyDisk] {
            let fault =
                Fault::inject(cluster, kind, NodeId::Server(1), &mut SmallRng::seed_from_u64(1))?;
            workload.wait_for_progress(3).await?;
            fault.heal(cluster)?;
            cluster.wait_until_healthy().await?;
        }
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn server_can_be_lost_as_soon_as_the_status_says_so() -> Result<()> {
    let mut cluster = Cluster::start(build_options(3)).await?;
    let (gateway, leader) = (cluster.gateways[0].clone(), cluster.find_leader().await?);
    // The delay prolongs the time in which the rejoining server answers but does not vote.
    let follower = NodeId::Server(leader % 3 + 1);
    cluster.network.set_delay(follower, Duration::from_millis(300));
    let node = cluster.get_node(follower);
    node.kill_process()?;
    node.disk.erase_files()?;
    node.start_process()?;
    retry_until_success("a tolerated loss", || async {
        ensure!(gateway.get_status().await?["tolerated_server_losses"] == 1);
        Ok(())
    })
    .await?;

    kill_servers(&mut cluster, &[leader])?;
    cluster.network.set_delay(follower, Duration::ZERO);
    retry_until_success("a search", || search_ids(&gateway, &["keyword"])).await.map(drop)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn server_with_a_full_disk_counts_as_lost() -> Result<()> {
    let options = ClusterOptions { has_host_faults: true, ..build_options(3) };
    let mut cluster = Cluster::start(options).await?;
    let gateway = cluster.gateways[0].clone();
    let disk = &cluster.get_node(NodeId::Server(1)).disk;
    // Without the permission to mount, a missing data directory fails the same writes.
    match disk.is_tmpfs() {
        true => disk.fill_free_space()?,
        false => {
            std::fs::rename(disk.get_directory(), disk.get_directory().with_extension("moved"))?
        }
    }
    let status = gateway.get_status().await?;
    assert_eq!(status["tolerated_server_losses"], 0, "{status}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn short_fault_campaign_breaks_no_promise() -> Result<()> {
    let options = CampaignOptions {
        fault_count: 20,
        selected_kinds: Vec::new(),
        selected_scenarios: Vec::new(),
        next_binary: None,
        matter_count: 0,
        rotates_key: false,
        workload: WORKLOAD_OPTIONS,
    };
    let report = run_campaign(build_options(5), &options).await?;
    for reason in &report.skipped_faults {
        // The test harness captures `eprintln!`, and a skipped fault must be visible.
        std::io::Write::write_all(
            &mut std::io::stderr(),
            format!("SKIPPED {reason}\n").as_bytes(),
        )?;
    }
    assert!(report.violations.is_empty(), "{report}");
    let may_skip_faults = std::env::var_os("SEALDEX_FORBID_SKIPS").is_none();
    assert!(may_skip_faults || report.skipped_faults.is_empty(), "{report}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn short_campaign_with_default_settings_keeps_walls_and_holds() -> Result<()> {
    let mut cluster_options = build_options(3);
    cluster_options.server_settings.clear();
    cluster_options.gateway_settings.clear();
    let options = CampaignOptions {
        fault_count: 8,
        selected_kinds: Vec::new(),
        selected_scenarios: Vec::new(),
        next_binary: None,
        matter_count: 2,
        rotates_key: false,
        workload: WORKLOAD_OPTIONS,
    };
    let report = run_campaign(cluster_options, &options).await?;
    assert!(
        report.violations.is_empty() && report.count_successes("MatterRestore") > 0,
        "{report}"
    );
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn short_campaign_with_key_rotations_needs_only_the_last_key() -> Result<()> {
    let options = CampaignOptions {
        fault_count: 8,
        selected_kinds: vec![FaultKind::Kill, FaultKind::Pause, FaultKind::OldDisk],
        selected_scenarios: Vec::new(),
        next_binary: None,
        matter_count: 1,
        rotates_key: true,
        workload: WORKLOAD_OPTIONS,
    };
    let report = run_campaign(build_options(3), &options).await?;
    assert!(report.violations.is_empty() && report.rotation_count > 0, "{report}");
    Ok(())
}

const HEAVY_OPTIONS: HeavyOptions = HeavyOptions {
    document_count: 3000,
    max_content_bytes: 6 << 20,
    file_directory: None,
    small_file_count: 40,
    max_small_file_bytes: 100_000,
    uploader_count: 1,
    purge_deadline_seconds: None,
    duration_seconds: None,
    previous_binary: None,
};

#[tokio::test(flavor = "multi_thread")]
async fn one_round_of_a_small_heavy_campaign_keeps_every_promise() -> Result<()> {
    let selected_kinds = vec![sealdex_faults::faults::FaultKind::Kill];
    let options = CampaignOptions {
        fault_count: 1,
        selected_kinds,
        selected_scenarios: Vec::new(),
        next_binary: None,
        matter_count: 0,
        rotates_key: false,
        workload: WORKLOAD_OPTIONS,
    };
    let report = run_heavy_campaign(build_options(3), &options, &HEAVY_OPTIONS).await?;
    assert!(report.violations.is_empty(), "{report}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn short_soak_frees_dead_contents_and_loses_no_live_one() -> Result<()> {
    let options = CampaignOptions {
        fault_count: 1,
        selected_kinds: vec![FaultKind::Kill, FaultKind::Pause],
        selected_scenarios: Vec::new(),
        next_binary: None,
        matter_count: 0,
        rotates_key: false,
        workload: WorkloadOptions { max_rate: 50, requests_compactions: false, ..WORKLOAD_OPTIONS },
    };
    let heavy = HeavyOptions {
        document_count: 500,
        max_content_bytes: 600_000,
        small_file_count: 20,
        max_small_file_bytes: 600_000,
        uploader_count: 2,
        purge_deadline_seconds: Some(8),
        duration_seconds: Some(20),
        ..HEAVY_OPTIONS
    };
    let report = run_heavy_campaign(build_options(3), &options, &heavy).await?;
    assert!(report.violations.is_empty(), "{report}");
    Ok(())
}
