//! What the clients of the heavy workload share.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::SmallRng;
use reqwest::{Method, RequestBuilder};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::corpus::Corpus;
use super::registers::Registers;
use crate::cluster::MasterKeys;
use crate::gateway_client::{GatewayClient, RequestError, send_request};
use crate::model::PLAINTEXT_MARKER;

/// A request that takes longer hangs, which is a violation.
pub(super) const TRANSFER_TIMEOUT: Duration = Duration::from_secs(600);
const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_INTERVAL: Duration = Duration::from_millis(300);

pub(super) struct Context {
    pub corpus: Corpus,
    pub gateways: Vec<GatewayClient>,
    pub master_keys: Arc<MasterKeys>,
    /// The data directories of the founding servers.
    pub server_directories: Vec<PathBuf>,
    pub last_export_bytes: AtomicU64,
    pub registers: Mutex<Registers>,
    /// Successful, refused and unknown attempts of each kind.
    pub request_counts: Mutex<BTreeMap<&'static str, [usize; 3]>>,
    pub errors: Mutex<Vec<String>>,
    pub stop: CancellationToken,
}

impl Context {
    /// Returns `None` after a failure that a fault can explain.
    pub async fn send_read(
        &self,
        kind: &'static str,
        request: RequestBuilder,
    ) -> Result<Option<Bytes>> {
        self.record_result(kind, send_transfer(kind, request).await?)
    }

    /// Repeats the write `version` until it is acknowledged. An attempt on a gateway that stops
    /// responding is left running, so that it resumes after its retry and after later writes.
    pub async fn send_write(
        &self,
        kind: &'static str,
        version: u32,
        generator: &mut SmallRng,
        build_request: impl Fn(&GatewayClient) -> RequestBuilder,
    ) -> Result<()> {
        let key = format!("{PLAINTEXT_MARKER}-heavy-{version}");
        for gateway in
            self.gateways.iter().cycle().skip(generator.random_range(0..self.gateways.len()))
        {
            let request = build_request(gateway).header("Idempotency-Key", &key);
            let result = tokio::select! {
                result = tokio::spawn(send_transfer(kind, request)) => result??,
                error = wait_until_unresponsive(gateway) => Err(error),
            };
            if self.record_result(kind, result)?.is_some() {
                break;
            }
            sleep(RETRY_INTERVAL).await;
        }
        self.registers.lock().acknowledge_write(version);
        Ok(())
    }

    pub fn record_result<T>(
        &self,
        kind: &'static str,
        result: Result<T, RequestError>,
    ) -> Result<Option<T>> {
        let column = result.as_ref().err().map_or(0, |error| error.outcome as usize);
        self.request_counts.lock().entry(kind).or_default()[column] += 1;
        match result {
            Err(error) if error.is_rejection() => {
                Err(anyhow!("a valid {kind} was rejected: {error}"))
            }
            result => Ok(result
                .inspect_err(|error| self.errors.lock().push(format!("{kind}: {error}")))
                .ok()),
        }
    }

    /// Waits for `duration`, and returns whether the client should go on.
    pub async fn wait_for_next_step(&self, duration: Duration) -> bool {
        self.stop.run_until_cancelled(sleep(duration)).await.is_some()
    }
}

/// Sends `request` once. The outer error means that it hangs.
pub(super) async fn send_transfer(
    kind: &str,
    request: RequestBuilder,
) -> Result<Result<Bytes, RequestError>> {
    let reply = send_request(request.timeout(2 * TRANSFER_TIMEOUT));
    let result = tokio::time::timeout(TRANSFER_TIMEOUT, reply).await;
    result.map_err(|_| anyhow!("{kind} did not end within {TRANSFER_TIMEOUT:?}"))
}

async fn wait_until_unresponsive(gateway: &GatewayClient) -> RequestError {
    loop {
        sleep(PROBE_INTERVAL).await;
        let probe = gateway.build_request(Method::GET, "/").timeout(PROBE_INTERVAL);
        if let Err(error) = probe.send().await
            && error.is_timeout()
        {
            return error.into();
        }
    }
}
