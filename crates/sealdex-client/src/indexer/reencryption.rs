//! Encrypts all data under the current master key, and then finishes its rotation.
//!
//! The log accepts no envelope under the previous key, and a session that opens after the switch
//! writes only under the current one. So once the earlier sessions have ended, the data under the
//! previous key can only shrink. Every client finds it from the state, so any can continue.
//!
//! # The steps of a rotation
//!
//! A rotation begins an *epoch*. The *lookup keys*, which hash IDs, keywords and requests, derive
//! from the first master key and never change. Each later master key decrypts them. The keys of
//! commands and of the exchange of heads use epoch 0 with each master key, since a gateway needs
//! them before it knows the epoch. So no master key may return.
//!
//! 1. A gateway commits `RotateKey` under the old key. It holds the lookup keys, encrypted under
//!    the new one. The state records it in a reserved setting.
//! 2. From then on the state machine refuses a command whose author had not seen it, and an
//!    envelope whose first byte is not the epoch's. The author sends it again under the new key.
//!    Gateways refuse a command under the old key, and a whole state of an earlier epoch than their
//!    own. One without the new key stops before `RotateKey`.
//! 3. Once the sessions from before the switch have ended, no new object or run can be under the
//!    old key, although an old run's lost segment is rebuilt under it. Each indexer then finds the
//!    old objects by decrypting their first blocks. It rewrites the settings, seals the tail,
//!    merges each old run alone, replaces the deletion deltas, and rewrites every pack.
//! 4. When no old envelope, run or object is left, it commits a checkpoint, purges the servers and
//!    commits `FinishKeyRotation`. From then on the new key suffices.
//!
//! A run's descriptor names the epoch of its segment. Readers try the current key and then the
//! previous one on envelopes and objects.

use std::sync::Arc;

use foldhash::HashSet;
use rand::seq::SliceRandom;
use sealdex_protocol::catalog::Envelope;
use sealdex_protocol::command::Rejection;
use sealdex_protocol::state::{KeyRotation, StoredSetting};
use sealdex_protocol::{ObjectId, codec};
use sealdex_replica::Maintenance;
use sealdex_scheme::keys::Purpose;
use sealdex_transport::Lane;
use tokio::time::sleep;

use super::row_runs::summarize_row_run;
use super::{FAILURE_BACKOFF, Indexer, MergePlan};
use crate::Result;
use crate::cluster::{POLL_INTERVAL, run_concurrently};
use crate::jobs::reencrypt_jobs;

const MAX_CONCURRENT_PROBES: usize = 16;

/// What is under the previous key.
pub(crate) struct OutdatedData {
    rotation: KeyRotation,
    objects: HashSet<ObjectId>,
}

impl OutdatedData {
    fn contains_envelope(&self, envelope: &Envelope) -> bool {
        self.rotation.is_outdated(envelope)
            || envelope.objects.iter().any(|object| self.objects.contains(object))
    }
}

impl Indexer {
    pub(super) async fn run_reencryption(self: Arc<Self>) {
        let mut outdated = None;
        loop {
            sleep(POLL_INTERVAL).await;
            let failures = &self.cluster.task_failures;
            if !failures.is_due("key rotation", "") {
                continue;
            }
            let result = self.advance_rotation(&mut outdated).await;
            failures.record_urgent_attempt("key rotation", "", &result);
            if let Err(error) = result {
                tracing::warn!(task = "key rotation", %error, "failed");
                sleep(FAILURE_BACKOFF).await;
            }
        }
    }

    /// Rewrites what it can, and finishes the rotation if nothing is left. `outdated` keeps the
    /// result of the probes between calls.
    pub async fn advance_rotation(&self, outdated: &mut Option<OutdatedData>) -> Result<()> {
        let cluster = &self.cluster;
        if !cluster.read_state(|state| state.is_rotating_key()) {
            *outdated = None;
            return Ok(());
        }
        if outdated.is_none() {
            *outdated = self.find_outdated_data().await?;
        }
        let Some(outdated) = outdated else { return Ok(()) };
        if self.reencrypt_data(outdated).await? {
            // A client with only the current key needs a checkpoint under it, which this commits.
            self.purge_servers_or_defer().await?;
            let command = Maintenance::FinishKeyRotation(outdated.rotation.epoch.number);
            if cluster.propose_command(command).await?.is_ok() {
                tracing::info!(task = "key rotation", "finished");
            }
        }
        Ok(())
    }

    /// Returns `None` while a session may still add files under the previous key.
    async fn find_outdated_data(&self) -> Result<Option<OutdatedData>> {
        let cluster = &self.cluster;
        let Some((rotation, objects)) = cluster.read_state(|state| {
            let rotation = state.get_key_rotation()?;
            let objects = state.objects.iter_ids(..);
            (!state.has_session_before(rotation.start_index))
                .then(|| (rotation, Vec::from_iter(objects)))
        }) else {
            return Ok(None);
        };
        // An object does not name its key, so only a decryption tells. One that cannot be read now
        // counts as outdated, which costs at most a needless copy.
        let probes = objects.into_iter().map(|object| async move {
            let epoch = cluster.servers.probe_object_epoch(object).await.ok();
            Ok((epoch != Some(rotation.epoch.number)).then_some(object))
        });
        let objects = run_concurrently(MAX_CONCURRENT_PROBES, probes.collect()).await?;
        Ok(Some(OutdatedData { objects: objects.into_iter().flatten().collect(), rotation }))
    }

    /// Makes one pass over the state, and returns whether that had nothing under the previous key.
    async fn reencrypt_data(&self, outdated: &OutdatedData) -> Result<bool> {
        let cluster = &self.cluster;
        // Read before the catalog: without these, no later run can be under the previous key either.
        let is_clean = cluster.read_state(|state| {
            !state.iter_envelopes().any(|envelope| outdated.rotation.is_outdated(envelope))
                && outdated.objects.iter().all(|&object| !state.objects.contains_object(object))
        });
        let (settings, needs_seal) = cluster.read_state(|state| {
            let settings = state
                .iter_encrypted_settings()
                .filter(|(_, setting)| outdated.contains_envelope(&setting.value))
                .map(|(name, setting)| (name.clone(), setting.clone()));
            let mut updates = state.tail.iter().map(|entry| &entry.records);
            (Vec::from_iter(settings), updates.any(|update| outdated.contains_envelope(update)))
        });
        for (name, setting) in settings {
            self.reencrypt_setting(name, setting).await?;
        }
        reencrypt_jobs(cluster, |envelope| outdated.contains_envelope(envelope)).await?;
        if needs_seal {
            self.seal_acknowledged_updates().await?;
        }
        let catalog = self.load_latest_catalog().await?;
        let summaries = self.summarize_runs(&catalog, 0).into_iter().zip(&catalog.runs);
        let runs = summaries.filter(|(_, run)| {
            outdated.contains_envelope(&run.run.descriptor)
                || run.descriptor.get_key_epoch() != outdated.rotation.epoch.number
        });
        let row_runs = catalog.row_runs.iter().map(|run| (summarize_row_run(run), run));
        let row_runs = row_runs.filter(|(_, run)| outdated.contains_envelope(&run.run.descriptor));
        let mut plans =
            Vec::from_iter(runs.chain(row_runs).map(|(summary, _)| MergePlan::from_run(&summary)));
        plans.shuffle(&mut rand::rng());
        if catalog.source.deletions.iter().any(|delta| outdated.contains_envelope(delta)) {
            let inputs = Vec::new();
            plans.push(MergePlan { inputs, depth: 0, weight: 0, is_purge: true, is_paced: false });
        }
        drop(catalog);
        for plan in &plans {
            let _permit = self.get_merge_permits(plan.weight).acquire().await?;
            self.merge_runs(plan).await?;
        }
        let packs = cluster.read_state(|state| state.added.packs.clone());
        let packs = packs.iter_packs().filter(|pack| outdated.objects.contains(&pack.object));
        self.rewrite_intervals(packs.map(|pack| pack.interval.clone()).collect()).await?;
        Ok(is_clean && plans.is_empty())
    }

    /// Writes the value of `setting` again, unless another write comes first.
    async fn reencrypt_setting(&self, name: String, setting: StoredSetting) -> Result<()> {
        let cluster = &self.cluster;
        let StoredSetting { version, value } = setting;
        if cluster.read_state(|state| state.get_setting_version(&name)) != version {
            return Ok(());
        }
        let [old_context, context] = [version, version + 1].map(|at| codec::encode(&(&name, at)));
        let (value, uploads, _session) = if value.objects.is_empty() {
            let value = cluster.servers.rebind_envelope(
                Purpose::Setting,
                &old_context,
                &context,
                &value,
            )?;
            (value, Vec::new(), None)
        } else {
            let bytes =
                cluster.servers.read_payload(Purpose::Setting, &old_context, &value, Lane::Bulk);
            let (payload, uploads, session) = cluster.servers.store_payload(&bytes.await?).await?;
            let objects = uploads.iter().map(|upload| upload.object);
            let value =
                cluster.servers.encrypt_envelope(Purpose::Setting, &context, &payload, objects);
            (value, uploads, Some(session))
        };
        let command =
            Maintenance::ReencryptSetting { name, expected_version: version, value, uploads };
        match cluster.propose_command(command).await? {
            Ok(_) | Err(Rejection::Conflict) => Ok(()),
            Err(rejection) => Err(rejection.into()),
        }
    }
}
