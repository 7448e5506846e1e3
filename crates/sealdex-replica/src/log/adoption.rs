//! Commits the first checkpoint of a cluster that is new, or that has a log of format 5.
//!
//! That state has no authenticator, so a server could try to get a state of its own adopted later.
//! It fails against a client that has a head, against one honest server, and for any state that
//! includes data written after the adoption. Otherwise it starts a separate chain, which accepts no
//! command of the true one and which no client of the true one accepts.

use sealdex_protocol::chain::CheckpointedLog;
use sealdex_protocol::codec;
use sealdex_protocol::command::Command;
use sealdex_protocol::message::Request;
use sealdex_protocol::state::ClusterState;
use sealdex_scheme::envelope::{decrypt_message, precedes_authenticated_log};
use sealdex_scheme::keys::Purpose;
use tokio::time::Instant;

use super::Log;
use super::verified_sync::Violation;
use crate::tasks::run_blocking;
use crate::{Error, Result};

/// Under log format 5, the first client wrote this setting before any other data.
const KEY_CHECK_SETTING: &str = "master-key-check";

impl Log {
    /// Whether `log` claims to have a checkpoint under this client's master key.
    pub(super) fn is_adopted(&self, log: &CheckpointedLog) -> bool {
        log.proposals.iter().any(|proposal| {
            matches!(*proposal.command, Command::Checkpoint(found) if self.context.keys.find_key(found.key_id).is_some())
        })
    }

    /// Makes one attempt to adopt the `log` of server `number`. Returns why it may have failed: only
    /// the next sync tells. `is_adoption_known` says that a checkpoint existed before `log` was sent.
    pub(super) async fn adopt_log(
        &self,
        number: u16,
        log: &CheckpointedLog,
        is_adoption_known: bool,
        deadline: Instant,
    ) -> Result<String> {
        let violation = Violation::NoCheckpoint { index: log.base.index };
        let replies = self.poll_digests(&log.base.membership, 0).await;
        let has_own_key = replies
            .iter()
            .flat_map(|reply| reply.key_id)
            .any(|id| self.context.keys.find_key(id).is_some());
        // The claim of one server must not stop a gateway while others may still answer.
        let is_corroborated = replies.iter().any(|reply| reply.witness.server.number != number)
            || self.context.seeds.iter().all(|seed| seed.number == number);
        let is_keyed = 2 * replies.iter().flat_map(|reply| reply.key_id).count() > replies.len();
        if !has_own_key && (is_keyed || self.has_other_key_check(&log.base)) {
            // An adoption would lock the cluster's data under a key that cannot decrypt it.
            return match is_corroborated {
                true => Err(Error::WrongMasterKey),
                false => Ok(format!("server {number} shows the log of another master key")),
            };
        }
        let has_head = self.head_file.get_head().seen.index > 0;
        if has_own_key
            || has_head
            || log.base.get_checkpoint().is_some()
            || !precedes_adoption(&log.base)
        {
            self.has_refused_adoption.store(true, std::sync::atomic::Ordering::Relaxed);
            if is_adoption_known {
                return Ok(self.describe_and_report(number, &violation));
            }
            return Ok(violation.to_string());
        }
        let key = self.context.keys.select_log_key(&log.base).clone();
        let base = log.base.clone();
        let checkpoint = run_blocking(usize::MAX, move || key.create_checkpoint(&base)).await?;
        Ok(match self.call_leader(&Request::Propose(checkpoint), deadline).await {
            Ok(_) => {
                tracing::info!(index = log.base.index, "committed the first checkpoint of the log");
                violation.to_string()
            }
            Err(error) => format!("the first checkpoint was not committed: {error}"),
        })
    }

    /// Whether most servers that answer say that the cluster has rotated to a key that is missing.
    /// The others may have been removed since. While an honest majority answers, liars are outvoted.
    pub(super) async fn has_missed_rotation(&self) -> bool {
        let replies = self.poll_digests(&self.get_membership(), 0).await;
        let key_ids = replies.iter().flat_map(|reply| reply.key_id);
        2 * key_ids.filter(|&id| self.context.keys.find_key(id).is_none()).count() > replies.len()
    }

    fn has_other_key_check(&self, state: &ClusterState) -> bool {
        state.settings.get(KEY_CHECK_SETTING).is_some_and(|setting| {
            let associated = codec::encode(&(KEY_CHECK_SETTING, setting.version));
            let ciphertext = &setting.value.ciphertext;
            let keys = &self.context.keys.installed[0].base_keys;
            decrypt_message(keys, Purpose::Setting, &associated, ciphertext).is_err()
        })
    }
}

/// Whether no envelope of `state` was written under an authenticated log.
fn precedes_adoption(state: &ClusterState) -> bool {
    state.iter_envelopes().all(|envelope| precedes_authenticated_log(&envelope.ciphertext))
}
