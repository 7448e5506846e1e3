//! A workload of labels, holds, walls, changes by query and restores, beside the ordinary one.
//!
//! Each client runs one *matter* after another. Matters are independent, so each is checked alone.

mod checker;
mod model;
mod recorder;
mod requests;
mod schedule;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use self::checker::find_violation;
use self::recorder::Recorder;
use self::requests::Matter;
use self::schedule::{is_hold_period, run_matter};
use crate::checker::ViolationKind;
use crate::cluster::{Cluster, MasterKeys};
use crate::gateway_client::GatewayClient;
use crate::report::Report;
use crate::retry::RECOVERY_TIMEOUT;

const PERIOD_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// What all clients share.
struct Context {
    gateways: Vec<GatewayClient>,
    master_keys: Arc<MasterKeys>,
    start_time: Instant,
    report: Mutex<Report>,
    stop: CancellationToken,
}

/// Running clients.
pub(crate) struct MatterWorkload {
    context: Arc<Context>,
    clients: JoinSet<()>,
}

impl MatterWorkload {
    /// Starts `client_count` clients, whose histories count time from `start_time`.
    pub fn start(cluster: &Cluster, client_count: usize, seed: u64, start_time: Instant) -> Self {
        let context = Arc::new(Context {
            gateways: cluster.gateways.clone(),
            master_keys: cluster.master_keys.clone(),
            start_time,
            report: Mutex::default(),
            stop: CancellationToken::new(),
        });
        let mut generator = SmallRng::seed_from_u64(seed);
        let clients = (0..client_count)
            .map(|_| run_client(context.clone(), SmallRng::from_rng(&mut generator)));
        Self { clients: clients.collect(), context }
    }

    /// Ends and checks the current matters. Returns the counts and violations of all.
    pub async fn finish(self) -> Report {
        self.context.stop.cancel();
        let result = tokio::time::timeout(RECOVERY_TIMEOUT, self.clients.join_all()).await;
        let mut report = std::mem::take(&mut *self.context.report.lock());
        let failure =
            result.err().map(|_| format!("a matter did not end within {RECOVERY_TIMEOUT:?}"));
        report.add_violations(ViolationKind::Liveness, failure);
        report
    }
}

async fn run_client(context: Arc<Context>, mut generator: SmallRng) {
    let Context { gateways, master_keys, start_time, report, stop } = &*context;
    while !stop.is_cancelled() {
        let key = master_keys.acquire_lease();
        let matter = match Matter::create(gateways, master_keys.build_reference_options(*key)).await
        {
            Ok(matter) => matter,
            Err(error) => {
                return report
                    .lock()
                    .add_violations(ViolationKind::Liveness, [format!("{error:#}")]);
            }
        };
        // The first write restores a hold.
        while !is_hold_period(*start_time) && !stop.is_cancelled() {
            tokio::time::sleep(PERIOD_POLL_INTERVAL).await;
        }
        let recorder = Recorder {
            matter,
            gateways,
            start_time: *start_time,
            report,
            history: Default::default(),
            attempts: Default::default(),
        };
        let result = run_matter(&recorder, &mut generator, stop).await;
        // After an error, the history lacks the requests that were in progress.
        match result.map(|()| find_violation(&recorder.history.lock())) {
            Ok(violation) => report.lock().violations.extend(violation),
            Err(error) => {
                report.lock().add_violations(ViolationKind::InvalidReply, [format!("{error:#}")])
            }
        }
    }
}
