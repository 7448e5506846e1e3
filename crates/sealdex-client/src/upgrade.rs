//! Rolling upgrades: which release each process runs, and the raise of the cluster version.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sealdex_api::{ProcessRelease, UpgradeStatus};
use sealdex_protocol::membership::GatewayMember;
use sealdex_protocol::version::{Release, Version};
use sealdex_replica::Maintenance;
use sealdex_transport::Lane;
use serde::{Deserialize, Serialize};

use crate::cluster::{Cluster, run_blocking};
use crate::peers::PeerRequest;
use crate::status::redundancy::{ProbedServer, Redundancy, probe_servers};
use crate::{Client, Error, Result};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
struct GetRelease;

impl PeerRequest for GetRelease {
    const METHOD: &'static str = "get-release";
    /// Also whether a search would find the index loaded.
    type Reply = (Release, bool);
}

fn describe_process(name: String, address: &str, reply: Option<(Release, bool)>) -> ProcessRelease {
    let (release, is_ready) = reply.unzip();
    ProcessRelease {
        name,
        address: address.into(),
        latest_version: release.as_ref().map(|release| release.latest_version.0),
        release: release.map(|release| release.name),
        ready: is_ready == Some(true),
    }
}

fn describe_server(server: &ProbedServer, is_restart_tolerated: bool) -> ProcessRelease {
    let ProbedServer { member, status, .. } = server;
    let is_ready = server.is_intact() && !member.is_down && is_restart_tolerated;
    let reply = status.as_ref().map(|status| (status.release.clone(), is_ready));
    describe_process(format!("server {}", member.id.number), &member.address.address, reply)
}

async fn describe_gateway(cluster: &Cluster, gateway: &GatewayMember) -> ProcessRelease {
    let reply = cluster.peers.call(gateway.key, Lane::Large, &GetRelease, CALL_TIMEOUT).await;
    describe_process(format!("gateway {}", gateway.key), &gateway.url, reply.ok())
}

/// Returns the version that all `processes` support, if none of them supports a later one.
fn select_final_version(processes: &[ProcessRelease]) -> Result<Version> {
    let latest = processes.iter().filter_map(|process| process.latest_version).max();
    let obstacles = processes.iter().filter_map(|process| match process.latest_version {
        None => Some(format!("{} at {} does not answer", process.name, process.address)),
        Some(version) if Some(version) < latest => {
            Some(format!("{} at {} supports only version {version}", process.name, process.address))
        }
        Some(_) => None,
    });
    let obstacles = Vec::from_iter(obstacles);
    latest.filter(|_| obstacles.is_empty()).map(Version).ok_or_else(|| {
        let reason = format!(
            "cannot be finalized: {}. Start the new release there, or remove that process from the \
             cluster",
            obstacles.join("; ")
        );
        Error::from_input("the upgrade", reason)
    })
}

impl Client {
    pub(crate) fn register_release_handler(&self) {
        self.0.cluster.peers.service.register_handler(
            &self.0.snapshots,
            async |snapshots: Arc<_>, _, GetRelease| {
                let is_loaded = snapshots.load_current_runs();
                let is_loaded = tokio::time::timeout(CALL_TIMEOUT / 2, is_loaded).await;
                Ok((Release::default(), matches!(is_loaded, Ok(Ok(())))))
            },
        );
    }

    /// Asks every server and gateway for its release.
    pub async fn get_upgrade_status(&self) -> Result<UpgradeStatus> {
        let cluster = &self.0.cluster;
        cluster.run_barrier().await?;
        let (version, membership) =
            cluster.read_state(|state| (state.version, state.membership.clone()));
        let gateways = membership.gateways.iter().filter(|gateway| !gateway.is_revoked);
        let gateways = gateways.map(|gateway| describe_gateway(cluster, gateway));
        let (servers, gateways) =
            tokio::join!(probe_servers(cluster, &membership), join_all(gateways));
        let redundancy = Redundancy::new(cluster, servers);
        let mut processes = run_blocking(usize::MAX, move || {
            // A server that is not intact already stops the upgrade, and is then the only one to name.
            let is_tolerated = !redundancy.servers.iter().all(ProbedServer::is_intact)
                || redundancy.tolerates_restart();
            Vec::from_iter(
                redundancy.servers.iter().map(|next| describe_server(next, is_tolerated)),
            )
        })
        .await?;
        processes.extend(gateways);
        Ok(UpgradeStatus { cluster_version: version.0, processes })
    }

    /// Raises the cluster version to that of the new release, after which no earlier one can run.
    /// Fails unless every server and gateway answers, and runs the new release.
    pub async fn finalize_upgrade(&self) -> Result<UpgradeStatus> {
        let status = self.get_upgrade_status().await?;
        let version = select_final_version(&status.processes)?;
        if version.is_unknown() {
            let reason = "must be finalized by a client of the new release";
            return Err(Error::from_input("the upgrade", reason));
        }
        if version.0 > status.cluster_version {
            self.0.cluster.propose_command(Maintenance::SetClusterVersion(version)).await??;
        }
        Ok(UpgradeStatus { cluster_version: version.0.max(status.cluster_version), ..status })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn select_version(versions: &[Option<u32>]) -> Result<u32, String> {
        let processes = Vec::from_iter(versions.iter().zip(1..).map(|(version, number)| {
            let release = version
                .map(Version)
                .map(|latest_version| Release { latest_version, ..Release::default() });
            describe_process(format!("server {number}"), "host", release.zip(Some(true)))
        }));
        select_final_version(&processes).map(|version| version.0).map_err(|error| error.to_string())
    }

    #[test]
    fn finalization_names_each_old_or_silent_process() {
        assert_eq!(select_version(&[Some(11), Some(11)]), Ok(11));
        let error = select_version(&[Some(10), Some(11), None]).unwrap_err();
        let expected =
            "server 1 at host supports only version 10; server 3 at host does not answer.";
        assert!(error.contains(expected), "{error}");
    }
}
