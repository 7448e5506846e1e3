//! A seeded schedule of faults under load.
//!
//! Each round injects overlapping faults into a minority of the servers and into any gateways,
//! heals them, and waits for progress. The minority changes only once the cluster is repaired.

mod lost_writes;
mod recovery;
mod resizing;
mod rolling_upgrade;
mod rotation;
mod scenario_name;
mod scenarios;
mod upgrade;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use self::rotation::KeyRotator;
pub use self::scenario_name::Scenario;
use self::upgrade::Upgrade;
use crate::checker::ViolationKind;
use crate::cluster::{Cluster, ClusterOptions, NodeId, Setting};
use crate::faults::{Fault, FaultKind};
use crate::heavy::{HeavyOptions, HeavyWorkload};
use crate::matters::MatterWorkload;
use crate::report::{Report, check_cluster};
use crate::workload::{Workload, WorkloadOptions};

/// Longer than the timeouts after which sessions expire and a server's files are re-replicated.
const LONG_FAULT_MILLIS: u64 = 25_000;
const SCENARIO_COUNT: usize = 3;
/// The next group of scenarios runs after this many faults, each time.
const SCENARIO_GROUP_INTERVAL: usize = 30;

/// Which faults to inject, and how many.
#[derive(Clone, Debug, clap::Args)]
pub struct CampaignOptions {
    /// Stop after the round that reaches this many faults
    #[arg(long = "faults", default_value_t = 500)]
    pub fault_count: usize,
    /// Inject only these faults, comma-separated, and none that affect the whole cluster
    #[arg(long = "only", value_delimiter = ',')]
    pub selected_kinds: Vec<FaultKind>,
    /// Run only these scenarios, comma-separated, once each and in this order
    #[arg(long = "scenarios", value_delimiter = ',', conflicts_with_all = ["selected_kinds", "fault_count"])]
    pub selected_scenarios: Vec<Scenario>,
    /// For the scenario rolling-upgrade: an executable that also supports the next cluster version
    #[arg(long)]
    pub next_binary: Option<PathBuf>,
    /// Further clients, which use labels, holds, walls, changes by query and restores
    #[arg(long = "matters", default_value_t = 4)]
    pub matter_count: usize,
    /// Do not rotate the master key
    #[arg(long = "keep-key", action = clap::ArgAction::SetFalse)]
    pub rotates_key: bool,
    /// The clients.
    #[command(flatten)]
    pub workload: WorkloadOptions,
}

/// Starts a cluster, injects faults under load, and checks the result. Prints each fault to standard error.
pub async fn run_campaign(
    cluster_options: ClusterOptions,
    options: &CampaignOptions,
) -> Result<Report> {
    run_workloads(cluster_options, options, None).await
}

/// Like [`run_campaign`], with large data beside the ordinary workload, and more frequent faults.
pub async fn run_heavy_campaign(
    mut cluster_options: ClusterOptions,
    options: &CampaignOptions,
    heavy_options: &HeavyOptions,
) -> Result<Report> {
    // An import of a tenth of the documents then has several chunks.
    let chunk_bytes = u64::from(heavy_options.document_count) * 12;
    cluster_options
        .gateway_settings
        .insert(0, Setting::new("indexer.import_chunk_bytes", chunk_bytes));
    let deadline = heavy_options.purge_deadline_seconds;
    let deadline = deadline.map(|seconds| Setting::new("indexer.purge_deadline_seconds", seconds));
    cluster_options.gateway_settings.extend(deadline);
    cluster_options.tmpfs_gib = 3;
    run_workloads(cluster_options, options, Some(heavy_options)).await
}

async fn run_workloads(
    mut cluster_options: ClusterOptions,
    options: &CampaignOptions,
    heavy_options: Option<&HeavyOptions>,
) -> Result<Report> {
    let founder_count = cluster_options.server_count.into();
    let is_partitioned = cluster_options.is_partitioned;
    if is_partitioned {
        let settings = [("indexer.min_segment_pairs", 0), ("indexer.partition_threshold_bytes", 1)];
        cluster_options
            .gateway_settings
            .extend(settings.map(|(path, value)| Setting::new(path, value)));
    }
    let previous_binary = heavy_options.and_then(|heavy| heavy.previous_binary.as_deref());
    let upgrade =
        previous_binary.map(|path| Upgrade::prepare(&mut cluster_options, path)).transpose()?;
    let mut cluster =
        Cluster::start(ClusterOptions { has_host_faults: true, ..cluster_options }).await?;
    let mut heavy = None;
    if let Some(heavy_options) = heavy_options {
        let seed = options.workload.seed;
        let prepared = HeavyWorkload::prepare(&mut cluster, heavy_options, seed).await;
        let heavy = heavy.insert(prepared.inspect_err(|_| cluster.keep_files())?);
        match &upgrade {
            Some(upgrade) => upgrade.upgrade_under_load(&mut cluster, heavy, seed).await?,
            None => heavy.start_clients(),
        }
    }
    let mut rotator = None;
    if options.rotates_key {
        rotator = Some(KeyRotator::new(&cluster, options.workload.seed).await?);
    }
    let workload = Workload::start(cluster.gateways.clone(), &options.workload).await?;
    if is_partitioned {
        cluster.wait_until_partitioned().await?;
    }
    let matters = MatterWorkload::start(
        &cluster,
        options.matter_count,
        options.workload.seed,
        workload.get_start_time(),
    );
    let mut campaign = Campaign {
        cluster: &mut cluster,
        workload: &workload,
        heavy: heavy.as_ref(),
        rotator,
        rotation_fault_count: 0,
        options,
        founder_count,
        scenario_count: 0,
        generator: SmallRng::seed_from_u64(!options.workload.seed),
        fault_counts: BTreeMap::new(),
    };
    let schedule_result = match &options.selected_scenarios[..] {
        [] => campaign.run_rounds().await,
        scenarios => campaign.run_scenarios(scenarios).await,
    };
    let Campaign { fault_counts, rotator, rotation_fault_count, .. } = campaign;
    let mut other_report = matters.finish().await;
    if let Some(heavy) = heavy {
        other_report.merge_report(heavy.finish(schedule_result.is_ok()).await);
        other_report.add_violations(ViolationKind::Liveness, cluster.find_stalled_tasks());
    }
    if !other_report.violations.is_empty() {
        cluster.keep_files();
    }
    let mut report = check_cluster(&mut cluster, workload, schedule_result).await?;
    report.merge_report(other_report);
    report.fault_counts = fault_counts;
    report.rotation_count = rotator.map_or(0, |rotator| rotator.rotation_count);
    report.rotation_fault_count = rotation_fault_count;
    for (kind, error) in [
        (FaultKind::FullDisk, &cluster.tmpfs_error),
        (FaultKind::ClockJump, &cluster.faketime_error),
    ] {
        report.skipped_faults.extend(error.as_ref().map(|error| format!("{kind:?}: {error:#}")));
    }
    Ok(report)
}

struct Campaign<'a> {
    cluster: &'a mut Cluster,
    workload: &'a Workload,
    heavy: Option<&'a HeavyWorkload>,
    rotator: Option<KeyRotator>,
    rotation_fault_count: usize,
    options: &'a CampaignOptions,
    founder_count: usize,
    scenario_count: usize,
    generator: SmallRng,
    fault_counts: BTreeMap<String, usize>,
}

impl Campaign<'_> {
    async fn run_rounds(&mut self) -> Result<()> {
        let mut group_count = 0;
        while self.needs_another_round() && !self.heavy.is_some_and(HeavyWorkload::has_failed) {
            if self.count_faults() / SCENARIO_GROUP_INTERVAL > group_count
                && self.heavy.is_none()
                && self.options.selected_kinds.is_empty()
            {
                self.run_scenario_group(group_count).await?;
                group_count += 1;
            }
            self.advance_rotation(false).await?;
            let mut servers = self.list_servers_from_leader().await?;
            if self.generator.random() {
                servers.shuffle(&mut self.generator);
            }
            if self.draw_cluster_fault(0.15) {
                let removal_candidate =
                    *servers.choose(&mut self.generator).expect("a cluster has a server");
                self.change_membership(removal_candidate).await?;
            }
            servers.truncate((servers.len().min(self.cluster.members.len()) - 1) / 2);
            self.run_round(&servers).await?;
            // These faults arrive while the previous ones are being repaired.
            while self.generator.random_bool(0.3) {
                self.run_round(&servers).await?;
            }
            if self.heavy.is_some() {
                // A repair of large data takes long, so each minority gets more faults.
                self.pause_beyond_sessions(&servers).await?;
                for _ in 0..3 {
                    self.run_round(&servers).await?;
                }
            }
            if self.draw_cluster_fault(0.15) {
                self.disrupt_all_nodes().await?;
            }
            self.workload.wait_for_progress(1).await?;
            self.cluster.wait_until_healthy().await?;
            self.print_event("healthy");
            self.advance_rotation(false).await?;
            if self.options.matter_count > 0 {
                self.pause_gateways_briefly().await?;
            }
            // The first rounds each end with a scenario, so that a short campaign covers them all.
            let probability = if self.scenario_count < SCENARIO_COUNT { 1.0 } else { 0.25 };
            if self.draw_cluster_fault(probability) {
                self.advance_rotation(true).await?;
                self.run_directed_scenario().await?;
                self.cluster.wait_until_healthy().await?;
            }
        }
        if let Some(rotator) = &mut self.rotator {
            rotator.finish_rotation(self.cluster).await?;
        }
        if self.heavy.is_some() {
            self.destroy_largest_minority().await?;
        }
        Ok(())
    }

    fn needs_another_round(&self) -> bool {
        match self.heavy.and_then(|heavy| heavy.options.duration_seconds) {
            Some(seconds) => self.workload.get_start_time().elapsed().as_secs() < seconds,
            None => self.count_faults() < self.options.fault_count,
        }
    }

    /// Takes the rotation's next step. `may_start` is set just before faults, so that they hit it.
    async fn advance_rotation(&mut self, may_start: bool) -> Result<()> {
        let Some(rotator) = &mut self.rotator else { return Ok(()) };
        if let Some(event) = rotator.advance_rotation(self.cluster, may_start).await? {
            self.print_event(&event);
        } else if may_start && rotator.interrupt_rotation(self.cluster).await? {
            self.count_fault("KillAllGateways", "");
        }
        Ok(())
    }

    async fn run_round(&mut self, minority: &[u16]) -> Result<()> {
        let mut targets = self.cluster.list_nodes();
        targets.retain(|node| !node.is_server() && self.generator.random_bool(0.25));
        let are_gateways_intact = targets.is_empty();
        targets.extend(minority.iter().map(|number| NodeId::Server(*number)));
        targets.shuffle(&mut self.generator);

        let mut faults = Vec::new();
        for target in targets {
            self.advance_rotation(true).await?;
            self.sleep_up_to(400).await;
            if self.generator.random_bool(0.3) {
                let gateway = if let NodeId::Gateway(number) = target { number - 1 } else { 0 };
                self.workload.start_import_or_compaction(gateway.into(), self.fork_generator());
                self.sleep_up_to(100).await;
            }
            faults.extend(self.inject_fault(target)?);
        }
        let max_millis = if self.generator.random_bool(0.1) { LONG_FAULT_MILLIS } else { 3000 };
        self.sleep_up_to(max_millis).await;
        if are_gateways_intact && self.generator.random() {
            let start_time = Instant::now();
            self.workload
                .wait_for_progress(1)
                .await
                .context("a minority of the servers is faulty")?;
            self.print_event(&format!("serving after a wait of {:.1?}", start_time.elapsed()));
        }
        if self.draw_cluster_fault(0.1) {
            self.count_fault("ResetConnections", "");
            self.cluster.network.reset_connections();
        }
        if self.draw_cluster_fault(0.1) {
            self.disrupt_all_nodes().await?;
        }
        self.advance_rotation(false).await?;
        faults.shuffle(&mut self.generator);
        self.heal_faults(faults).await
    }

    async fn heal_faults(&mut self, faults: impl IntoIterator<Item = Fault>) -> Result<()> {
        for fault in faults {
            self.check_no_exit(fault.target)?;
            self.print_event(&format!("heal {:?} {}", fault.kind, fault.target));
            fault.heal(self.cluster)?;
            self.sleep_up_to(400).await;
        }
        Ok(())
    }

    fn inject_fault(&mut self, target: NodeId) -> Result<Option<Fault>> {
        self.check_no_exit(target)?;
        let selected = &self.options.selected_kinds;
        let mut kinds =
            if selected.is_empty() { FaultKind::value_variants() } else { selected }.to_vec();
        kinds.retain(|kind| kind.is_possible(self.cluster, target));
        let role = if target.is_server() { "server" } else { "gateway" };
        let format_name = |kind: &FaultKind| format!("{kind:?} of a {role}");
        let mut generator = self.fork_generator();
        kinds.shuffle(&mut generator);
        // Unused kinds come first, so that a short campaign covers them all.
        let Some(kind) =
            kinds.into_iter().min_by_key(|kind| self.fault_counts.contains_key(&format_name(kind)))
        else {
            return Ok(None);
        };
        self.count_fault(&format_name(&kind), &target.to_string());
        Fault::inject(self.cluster, kind, target, &mut generator).map(Some)
    }

    /// Keeps the cluster between its first size and two more servers.
    async fn change_membership(&mut self, removal_candidate: u16) -> Result<()> {
        if self.cluster.members.len() <= self.founder_count + self.generator.random_range(0..2) {
            let number = self.cluster.add_server().await?;
            self.count_fault("AddServer", &NodeId::Server(number).to_string());
        } else {
            self.count_fault("RemoveServer", &NodeId::Server(removal_candidate).to_string());
            self.cluster.remove_server(removal_candidate).await?;
        }
        Ok(())
    }

    /// Returns the leader's number, then the other members' in random order.
    async fn list_servers_from_leader(&mut self) -> Result<Vec<u16>> {
        let leader = self.cluster.find_leader().await?;
        let mut servers = Vec::from_iter(self.cluster.members.iter().map(|member| member.number));
        servers.shuffle(&mut self.generator);
        servers.sort_by_key(|number| *number != leader);
        Ok(servers)
    }

    /// A restart must not hide a crash.
    fn check_no_exit(&mut self, node: NodeId) -> Result<()> {
        ensure!(self.cluster.get_node(node).get_exit_status().is_none(), "{node} exited by itself");
        Ok(())
    }

    fn draw_cluster_fault(&mut self, probability: f64) -> bool {
        self.generator.random_bool(probability) && self.options.selected_kinds.is_empty()
    }

    /// Draws that depend on the cluster's state use their own generator, so that they do not shift the schedule.
    fn fork_generator(&mut self) -> SmallRng {
        SmallRng::from_rng(&mut self.generator)
    }

    async fn sleep_up_to(&mut self, max_millis: u64) {
        tokio::time::sleep(Duration::from_millis(self.generator.random_range(0..max_millis))).await;
    }

    fn count_faults(&self) -> usize {
        self.fault_counts.values().sum()
    }

    fn count_fault(&mut self, name: &str, detail: &str) {
        *self.fault_counts.entry(name.into()).or_default() += 1;
        self.rotation_fault_count +=
            usize::from(self.rotator.as_ref().is_some_and(KeyRotator::is_rotating));
        self.print_event(&format!("{name} {detail}"));
    }

    fn print_event(&self, event: &str) {
        eprintln!("{:9.3} s  {event}", self.workload.get_start_time().elapsed().as_secs_f64());
    }
}
