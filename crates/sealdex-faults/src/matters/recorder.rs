//! Sends a matter's requests, and records its history.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;
use tokio::time::{sleep, sleep_until};
use tokio_util::task::TaskTracker;

use super::checker::Operation;
use super::model::{Action, Reply};
use super::requests::Matter;
use crate::gateway_client::{GatewayClient, RequestError, send_request};
use crate::history::Outcome;
use crate::report::Report;

/// How long an attempt runs before the next one starts on another gateway.
const RETRY_DELAY: Duration = Duration::from_millis(100);

pub(super) struct Recorder<'a> {
    pub matter: Matter,
    pub gateways: &'a [GatewayClient],
    pub start_time: Instant,
    pub report: &'a Mutex<Report>,
    pub history: Mutex<Vec<Operation>>,
    /// The attempts of writes, which keep running after another one was acknowledged.
    pub attempts: TaskTracker,
}

impl Recorder<'_> {
    /// Sends the read `action` once, and returns whether it got a reply.
    pub async fn send_read(&self, action: Action, gateway: usize) -> Result<bool> {
        let start_micros = self.get_time_micros();
        let response =
            send_request(self.matter.build_request(&self.gateways[gateway], action)).await;
        let reply = self.count_and_parse(action, &response)?;
        match reply {
            Some(_) => self.record_operation(action, start_micros, reply, vec![gateway]),
            None => sleep(RETRY_DELAY).await,
        }
        Ok(reply.is_some())
    }

    /// Repeats `action` under one idempotency key until it is acknowledged or refused. Returns `None`
    /// if it was refused after an attempt of unknown outcome.
    pub async fn send_write(
        &self,
        action: Action,
        mut generator: SmallRng,
    ) -> Result<Option<Reply>> {
        let start_micros = self.get_time_micros();
        let key = format!("{}-{:x}", self.matter.name, generator.random::<u64>());
        let mut idle_gateways = std::collections::VecDeque::from_iter(0..self.gateways.len());
        idle_gateways.rotate_left(generator.random_range(0..self.gateways.len()));
        // An early retry races with the first attempt even without a fault.
        let mut delay = match generator.random_bool(0.1) {
            true => Duration::from_micros(generator.random_range(0..10_000)),
            false => RETRY_DELAY,
        };
        let mut next_attempt_time = Instant::now();
        let mut running = FuturesUnordered::new();
        let mut gateways = Vec::new();
        let mut refusal = None;
        let mut has_unknown_outcome = false;
        let reply = loop {
            let may_retry = refusal.is_none() && !idle_gateways.is_empty();
            let (gateway, response) = tokio::select! {
                Some(result) = running.next() => result?,
                () = sleep_until(next_attempt_time.into()), if may_retry => {
                    let gateway = idle_gateways.pop_front().expect("a gateway is idle");
                    let request = self.matter.build_request(&self.gateways[gateway], action);
                    let response = send_request(request.header("Idempotency-Key", &key));
                    running.push(self.attempts.spawn(async move { (gateway, response.await) }));
                    gateways.push(gateway);
                    next_attempt_time = Instant::now() + std::mem::replace(&mut delay, RETRY_DELAY);
                    continue;
                }
                else => break refusal.filter(|_| !has_unknown_outcome),
            };
            idle_gateways.push_back(gateway);
            has_unknown_outcome |=
                response.as_ref().is_err_and(|error| error.outcome == Outcome::Unknown);
            match self.count_and_parse(action, &response)? {
                Some(Reply::Applied) => break Some(Reply::Applied),
                // Only another attempt can have removed the entry.
                Some(Reply::NotFound)
                    if matches!(
                        action,
                        Action::ReleaseHold | Action::RemoveWall | Action::RevokeKey
                    ) && (has_unknown_outcome || !running.is_empty()) =>
                {
                    break Some(Reply::Applied);
                }
                reply => refusal = refusal.or(reply),
            }
        };
        self.record_operation(action, start_micros, reply, gateways);
        Ok(reply)
    }

    fn count_and_parse(
        &self,
        action: Action,
        response: &Result<bytes::Bytes, RequestError>,
    ) -> Result<Option<Reply>> {
        let mut kind = format!("Matter{action:?}");
        kind.truncate(kind.find([' ', '(']).unwrap_or(kind.len()));
        let outcome = response.as_ref().map_or_else(|error| error.outcome, |_| Outcome::Succeeded);
        let reply = self.matter.parse_reply(action, response)?;
        let mut report = self.report.lock();
        report.request_counts.entry(kind).or_default()[outcome as usize] += 1;
        if let (None, Err(error)) = (reply, response) {
            report.count_error(&format!("Matter: {error}"));
        }
        Ok(reply)
    }

    fn record_operation(
        &self,
        action: Action,
        start_micros: u64,
        reply: Option<Reply>,
        gateways: Vec<usize>,
    ) {
        let end_micros = self.get_time_micros();
        self.history.lock().push(Operation { action, start_micros, end_micros, reply, gateways });
    }

    fn get_time_micros(&self) -> u64 {
        self.start_time.elapsed().as_micros() as u64
    }
}
