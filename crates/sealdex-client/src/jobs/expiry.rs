//! Expires the jobs that no retry resumes. An early expiry only refuses a retry, so any clock will do.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use sealdex_protocol::job::JobCommand;
use sealdex_replica::Maintenance;
use tokio::time::{Instant, sleep};

use crate::IndexerConfig;
use crate::cluster::Cluster;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Runs until the client is dropped. It also applies [`IndexerConfig::deduplication_window`].
pub(crate) async fn maintain_jobs(cluster: Arc<Cluster>, config: IndexerConfig) {
    let timeout = Duration::from_secs(config.job_expiry_seconds);
    let mut window = config.deduplication_window;
    // When this client first saw each job interrupted, by its ID and its last index.
    let mut interruptions = BTreeMap::new();
    loop {
        if let Some(length) = window.filter(|_| cluster.log.has_state()) {
            let result = cluster.propose_command(Maintenance::SetDeduplicationWindow(length)).await;
            window.take_if(|_| matches!(result, Ok(Ok(_))));
        }
        interruptions = cluster.read_state(|state| {
            let jobs = state.added.jobs.iter_open_jobs().filter(|job| job.is_interrupted());
            let keys = jobs.map(|job| (job.id, job.last_index));
            let get_time = |key| interruptions.get(&key).copied().unwrap_or_else(Instant::now);
            BTreeMap::from_iter(keys.map(|key| (key, get_time(key))))
        });
        for (&(job, last_index), time) in &interruptions {
            let lacks_writes = cluster.read_state(|state| {
                let jobs = &state.added.jobs;
                jobs.get_job(job).is_some_and(|job| jobs.lacks_writes(job))
            });
            if lacks_writes || time.elapsed() >= timeout {
                let expire = JobCommand::Expire { job, last_index };
                _ = cluster.propose_command(Maintenance::Job(expire)).await;
            }
        }
        sleep(CHECK_INTERVAL).await;
    }
}
