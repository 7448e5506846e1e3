//! Finds the leader and sends requests to it.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use rand::seq::IndexedRandom;
use sealdex_protocol::ServerAddress;
use sealdex_protocol::message::{Request, Response, ServerError};
use sealdex_transport::{CallError, Lane};
use tokio::time::{Instant, sleep, timeout};

use super::Log;

/// While a request waits for the leader, other servers are asked for a newer one this often.
const DISCOVERY_INTERVAL: Duration = Duration::from_millis(25);
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(2);
/// A leader that leaves a request unanswered for this long counts as silent.
const SILENCE_DELAY: Duration = Duration::from_secs(1);

impl Log {
    /// Makes one attempt, which ends early when another server becomes the leader. Also returns
    /// the number of the server that responded.
    pub(crate) async fn call_leader(
        &self,
        request: &Request,
        deadline: Instant,
    ) -> Result<(u16, Response), CallError> {
        let mut changes = self.leader.current.subscribe();
        let Some((term, address)) = changes.borrow_and_update().clone() else {
            return Err(CallError::NotSent { reason: "no leader is known".into() });
        };
        let wait_for_change = async {
            let start_time = Instant::now();
            while timeout(DISCOVERY_INTERVAL, changes.changed()).await.is_err() {
                if start_time.elapsed() >= SILENCE_DELAY {
                    self.leader.is_silent.store(true, Ordering::Relaxed);
                }
                self.leader.request_discovery();
                // The reports make the followers check whether their leader has failed.
                if matches!(request, Request::Sync { .. })
                    && start_time.elapsed() > self.context.health.get_hedge_delay(Lane::Interactive)
                {
                    self.report_requested.notify_one();
                }
            }
        };
        let is_download = matches!(request, Request::DownloadBacklog { .. });
        let lane = if is_download { Lane::Large } else { Lane::Interactive };
        let remaining = deadline.saturating_duration_since(Instant::now());
        let result = tokio::select! {
            biased;
            result = self.context.connections.call(&address, lane, request, remaining) => result,
            () = wait_for_change => Err(CallError::Timeout),
        };
        match result {
            Ok(_) => self.leader.is_silent.store(false, Ordering::Relaxed),
            Err(CallError::Timeout) => {}
            Err(CallError::Server(ServerError::Rejected(_) | ServerError::Overloaded)) => {}
            Err(_) => self.leader.is_silent.store(true, Ordering::Relaxed),
        }
        if let Err(CallError::Server(ServerError::NotLeader { .. })) = result {
            let current = &self.leader.current;
            current.send_if_modified(|leader| leader.take_if(|leader| leader.0 == term).is_some());
        }
        Ok((address.number, result?))
    }

    /// Waits briefly for news of the leader, after a failed attempt.
    #[doc(hidden)]
    pub async fn wait_for_discovery(&self) {
        let mut changes = self.leader.current.subscribe();
        self.leader.request_discovery();
        _ = timeout(DISCOVERY_INTERVAL, changes.changed()).await;
    }

    /// Serves discovery requests, at a rate that does not depend on the number of waiting callers.
    pub(crate) async fn locate_leaders(self: Arc<Self>) {
        loop {
            self.leader.discovery_requested.notified().await;
            for address in self.list_addresses().choose_multiple(&mut rand::rng(), 3) {
                self.context.spawn_task(self.clone().ask_for_leader(address.clone()));
            }
            sleep(DISCOVERY_INTERVAL).await;
        }
    }

    /// Asks `address`, and then the server that it names. Only a leader's own answer counts.
    async fn ask_for_leader(self: Arc<Self>, mut address: ServerAddress) {
        let request = Request::Sync { after_index: Some(u64::MAX) };
        for _ in 0..2 {
            let call = self.context.connections.call(
                &address,
                Lane::Interactive,
                &request,
                DISCOVERY_TIMEOUT,
            );
            match call.await {
                Ok(Response::Synced(reply)) if !self.leader.is_avoided(address.number) => {
                    self.leader.current.send_if_modified(|leader| {
                        let is_eligible = !self.context.is_quarantined(address.number)
                            || self.leader.is_silent.load(Ordering::Relaxed);
                        let is_newer = leader
                            .as_ref()
                            .is_none_or(|old| old.0 < reply.leader.term && is_eligible);
                        if is_newer {
                            *leader = Some((reply.leader.term, Arc::new(address)));
                        }
                        is_newer
                    });
                    return;
                }
                Err(CallError::Server(ServerError::NotLeader { leader: Some(leader) }))
                    if Some(leader.number) != self.leader.get_leader_number() =>
                {
                    address = leader;
                }
                _ => return,
            }
        }
    }
}
