//! Encrypts what the state holds of jobs under the current master key.

use std::sync::Arc;

use rand::seq::SliceRandom;
use sealdex_protocol::catalog::Envelope;
use sealdex_protocol::command::{Rejection, Upload};
use sealdex_protocol::job::JobCommand;
use sealdex_replica::Maintenance;
use sealdex_scheme::keys::Purpose;
use sealdex_transport::Lane;

use crate::Result;
use crate::cluster::Cluster;

const ENVELOPES_PER_COMMAND: usize = 64;

/// Replaces the envelopes that `is_outdated` selects. A concurrent change leaves some for the next call.
pub(crate) async fn reencrypt_jobs(
    cluster: &Arc<Cluster>,
    is_outdated: impl Fn(&Envelope) -> bool,
) -> Result<()> {
    let (inline, mut stored): (Vec<_>, Vec<_>) = cluster.read_state(|state| {
        let outdated = state.added.jobs.iter_envelopes().filter(|envelope| is_outdated(envelope));
        outdated.cloned().partition(|envelope| envelope.objects.is_empty())
    });
    for envelopes in inline.chunks(ENVELOPES_PER_COMMAND) {
        let rebind = |old: &Envelope| {
            Ok((old.clone(), cluster.servers.rebind_envelope(Purpose::Job, &[], &[], old)?))
        };
        replace_envelopes(
            cluster,
            envelopes.iter().map(rebind).collect::<Result<_>>()?,
            Vec::new(),
        )
        .await?;
    }
    // Every gateway runs this, and in the same order each would repeat the work of the first.
    stored.shuffle(&mut rand::rng());
    for old in stored {
        let is_replaced = || {
            cluster.read_state(|state| {
                !old.objects.iter().all(|&id| state.objects.contains_object(id))
            })
        };
        let bytes = match cluster.servers.read_payload(Purpose::Job, &[], &old, Lane::Bulk).await {
            Err(_) if is_replaced() => continue,
            result => result?,
        };
        let (payload, uploads, _session) = cluster.servers.store_payload(&bytes).await?;
        let objects = uploads.iter().map(|upload| upload.object);
        let new = cluster.servers.encrypt_envelope(Purpose::Job, &[], &payload, objects);
        replace_envelopes(cluster, vec![(old, new)], uploads).await?;
    }
    Ok(())
}

async fn replace_envelopes(
    cluster: &Cluster,
    envelopes: Vec<(Envelope, Envelope)>,
    uploads: Vec<Upload>,
) -> Result<()> {
    let command = Maintenance::Job(JobCommand::Reencrypt { envelopes, uploads });
    match cluster.propose_command(command).await? {
        Ok(_) | Err(Rejection::Conflict) => Ok(()),
        Err(rejection) => Err(rejection.into()),
    }
}
