//! Fetches the leader's new commands, and applies them to the replica.

use sealdex_protocol::EntryId;
use sealdex_protocol::chain::LogState;
use sealdex_protocol::message::{Changes, Request, Response, SyncReply};
use std::sync::atomic::Ordering;
use tokio::time::Instant;

use super::verified_sync::{VerifiedSync, Violation};
use crate::cluster::{Cluster, run_blocking};
use crate::{Error, Result};

/// More commands than this are hashed on a blocking thread.
const MAX_INLINE_COMMANDS: usize = 1024;

impl Cluster {
    /// Returns a verified reply of a server that considers itself the leader.
    pub(super) async fn fetch_changes(&self, deadline: Instant) -> Result<VerifiedSync> {
        loop {
            let _download = match self.has_state() {
                true => None,
                false => Some(self.log.first_download.lock().await),
            };
            let is_adoption_known = self.log.has_refused_adoption.load(Ordering::Relaxed);
            let after_index = self.has_state().then(|| self.get_index());
            let cause = match self.call_leader(&Request::Sync { after_index }, deadline).await {
                Ok((number, Response::Synced(reply))) => {
                    if after_index.is_none()
                        && let Changes::State(log) = &reply.changes
                        && !self.is_adopted(log)
                    {
                        Box::pin(self.adopt_log(number, log, is_adoption_known, deadline)).await?
                    } else {
                        match self.verify_reply(number, after_index, reply).await? {
                            Ok(sync) => {
                                sync.get_forgery()
                                    .inspect(|forgery| self.report_leader(number, forgery));
                                return Ok(sync);
                            }
                            Err(violation) => self.describe_and_report(number, &violation),
                        }
                    }
                }
                Ok((number, _)) => self.describe_and_report(number, &Violation::MalformedReply),
                Err(error) => error.to_string(),
            };
            if Instant::now() >= deadline {
                return Err(Error::Unavailable {
                    reason: format!(
                        "no leader answered, which needs a majority of the servers: {cause}"
                    ),
                });
            }
            self.wait_for_discovery().await;
        }
    }

    /// Applies `sync`, whose head a quorum has confirmed and which ends at `entry` or later.
    pub(super) fn apply_changes(&self, mut sync: VerifiedSync, entry: EntryId) -> Result<()> {
        let leader = sync.leader;
        let base = sync.take_base(&self.log.replica.read());
        // Declared before the lock, so that the previous state is freed after its release.
        let mut replacement = base.map(|mut base| (sync.apply_commands(&mut base), base));
        let mut state = self.log.replica.write();
        let result = match &mut replacement {
            Some((result, newer)) if !state.contains_head(newer.get_head()) => {
                if !self.may_replace(&state, newer) {
                    return Err(self.describe_divergence(leader.head.index));
                }
                std::mem::swap(&mut *state, newer);
                result.clone()
            }
            _ if state.get_adoption().is_some() && sync.is_on_chain(&state) => {
                sync.apply_commands(&mut state)
            }
            _ => return Err(self.describe_divergence(leader.head.index)),
        };
        self.log.member_count.store(state.membership.members.len() as u32, Ordering::Relaxed);
        self.record_head(&state, entry);
        drop(state);
        result.map_err(|violation| Error::Unavailable {
            reason: self.describe_and_report(leader.server.number, &violation),
        })
    }

    pub(super) fn describe_divergence(&self, server_index: u64) -> Error {
        let seen_index =
            self.log.head_file.get_head().seen.index.max(self.log.peers.get_head().index);
        Error::LogDiverged { seen_index, server_index }
    }

    /// Whether the whole state `newer` can descend from everything that this client has seen, in
    /// this process or before a restart.
    fn may_replace(&self, replica: &LogState, newer: &LogState) -> bool {
        let stored = self.log.head_file.get_head();
        newer
            .get_adoption()
            .is_some_and(|adoption| stored.adoption.is_none_or(|own| own == adoption))
            && !newer.lacks_head(stored.seen)
            && !newer.lacks_command(stored.author, stored.last_command)
            && newer.catalog.version >= replica.catalog.version
            && replica
                .settings
                .iter()
                .all(|(name, old)| newer.get_setting_version(name) >= old.version)
    }

    async fn verify_reply(
        &self,
        number: u16,
        after_index: Option<u64>,
        reply: SyncReply,
    ) -> Result<Result<VerifiedSync, Violation>> {
        if let Changes::Commands { proposals, .. } = &reply.changes
            && proposals.len() <= MAX_INLINE_COMMANDS
        {
            return Ok(VerifiedSync::verify_reply(&self.log.key, number, after_index, reply));
        }
        let key = self.log.key.clone();
        let verify = move || VerifiedSync::verify_reply(&key, number, after_index, reply);
        run_blocking(usize::MAX, verify).await
    }

    pub(super) fn describe_and_report(&self, number: u16, violation: &Violation) -> String {
        self.report_leader(number, violation);
        format!("server {number} failed a check: {violation}")
    }
}
