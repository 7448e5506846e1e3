//! A model-based test of mailboxes and archives, on real processes.
//!
//! Each client has a *matter* of its own: up to two containers of eight messages, a hold, and a user
//! behind a wall. In each step it sends one operation to a slow gateway that is paused and killed, and
//! another to a healthy one while the first is half applied. Batches have two members. Then:
//!
//! 1. The replies and the stored state equal those of a serial order in the `model`. So a refusal
//!    changes nothing, and an interrupted operation ends like an uninterrupted one.
//! 2. The walled user finds exactly the members without the wall's label, and nobody downloads bytes
//!    that contain a deleted member.
//! 3. Each member that a hold covered after its acknowledgment remains. An operation that the hold has
//!    stopped says so, and can be finished after the release.
//! 4. Nothing stays pending, and no 503 names a container of another matter.
//!
//! [`run_copy_test`] adds imports and restores.
//!
//! To add operations, implement `Operation` in a file of `operations`.

mod copies;
mod matter;
mod model;
mod operation;
mod operations;
mod step;

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Args;
use futures::future::try_join_all;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tokio::time::sleep;

use self::copies::run_copy_step;
use self::matter::Matter;
use self::model::Model;
pub use self::step::EventCounts;
use self::step::run_step;
use crate::cluster::{Cluster, ClusterOptions, NodeId, Setting};

const FAULTY_GATEWAY: NodeId = NodeId::Gateway(1);
/// Makes a batch of the faulty gateway slower than a request to the healthy one.
const FAULTY_GATEWAY_DELAY: Duration = Duration::from_millis(8);

/// The workload of [`run_container_test`].
#[derive(Args, Clone, Debug)]
pub struct ContainerOptions {
    /// Chooses the operations and the faults
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Concurrent clients, each with a matter of its own
    #[arg(long = "matters", default_value_t = 12)]
    pub matter_count: usize,
    /// Steps of each client, at most
    #[arg(long = "steps", default_value_t = usize::MAX, hide_default_value = true)]
    pub step_count: usize,
    /// Seconds after which no client begins another step
    #[arg(long = "duration", default_value_t = 1200)]
    pub duration_seconds: u64,
}

/// Runs the test on a new cluster, and fails at the first violation.
pub async fn run_container_test(
    cluster_options: ClusterOptions,
    options: &ContainerOptions,
) -> Result<EventCounts> {
    run_clients(cluster_options, options, false).await
}

/// Like [`run_container_test`] for one matter, each of whose steps ends in an import or a restore.
pub async fn run_copy_test(
    cluster_options: ClusterOptions,
    options: &ContainerOptions,
) -> Result<EventCounts> {
    run_clients(cluster_options, &ContainerOptions { matter_count: 1, ..*options }, true).await
}

async fn run_clients(
    mut cluster_options: ClusterOptions,
    options: &ContainerOptions,
    has_copies: bool,
) -> Result<EventCounts> {
    cluster_options.gateway_settings.push(Setting::new("indexer.max_batch_members", 2));
    let mut cluster = Cluster::start(cluster_options).await?;
    cluster.network.set_delay(FAULTY_GATEWAY, FAULTY_GATEWAY_DELAY);
    let (gateways, counts) = (cluster.gateways.clone(), Mutex::default());
    let deadline = Instant::now() + Duration::from_secs(options.duration_seconds);
    let mut generator = SmallRng::seed_from_u64(options.seed);
    let run_client = async |index: usize, mut generator: SmallRng| {
        // The index decides between mailboxes and ZIP files.
        let index = if has_copies { options.seed as usize % 2 } else { index };
        let matter = Matter::create(index, &gateways).await?;
        let mut model = Model::default();
        for step in (0..options.step_count).take_while(|_| Instant::now() < deadline) {
            let result = match has_copies {
                true => run_copy_step(&matter, model, &mut generator, &counts).await,
                false => run_step(&matter, &model, &mut generator, &counts).await,
            };
            model = result.with_context(|| format!("step {step} of {}", matter.name))?;
        }
        anyhow::Ok(())
    };
    let clients = (0..options.matter_count)
        .map(|index| run_client(index, SmallRng::from_rng(&mut generator)));
    let clients = try_join_all(clients);
    let result = tokio::select! {
        result = clients => result.map(drop),
        result = inject_faults(&mut cluster, generator, &counts) => result,
    };
    result.inspect_err(|_| cluster.keep_files())?;
    Ok(counts.into_inner())
}

/// Returns only with an error.
async fn inject_faults(
    cluster: &mut Cluster,
    mut generator: SmallRng,
    counts: &Mutex<EventCounts>,
) -> Result<()> {
    for round in 0.. {
        sleep(Duration::from_millis(generator.random_range(1000..3000))).await;
        let node = cluster.get_node(FAULTY_GATEWAY);
        let name = match round % 4 {
            0 | 2 => {
                node.kill_running_process()?;
                node.start_process()?;
                "kill"
            }
            // Other clients take a change over after 2 s, and a split after 5 s.
            1 => {
                node.pause_process()?;
                let max_millis = if round % 16 == 13 { 9000 } else { 3000 };
                sleep(Duration::from_millis(generator.random_range(100..max_millis))).await;
                node.resume_process()?;
                "pause"
            }
            _ => {
                // A task that the killed gateway has claimed can delay this until its session expires.
                let gateway = cluster.gateways[1].clone();
                tokio::spawn(async move { gateway.post_json("/v1/compact", &json!({})).await });
                "compaction"
            }
        };
        *counts.lock().entry(format!("fault: {name}")).or_default() += 1;
    }
    Ok(())
}
