//! Fetches the leader's new commands, and applies them to the replica.

use sealdex_protocol::EntryId;
use sealdex_protocol::chain::Digest;
use sealdex_protocol::chain::LogState;
use sealdex_protocol::message::{Changes, Request, Response, ServerError, SyncReply, Witness};
use sealdex_transport::{CallError, Lane};
use std::sync::atomic::Ordering;
use std::time::Duration;
use tokio::time::Instant;

use super::Log;
use super::server_states::ServerStates;
use super::verified_sync::{Refusal, VerifiedSync, Violation};
use crate::tasks::run_blocking;
use crate::{Error, Result};

/// More commands than this are hashed on a blocking thread.
const MAX_INLINE_COMMANDS: usize = 1024;

/// How long the leader of a contradicted state is ignored, so that another one can be found.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(1);

const FOLLOWER_TIMEOUT: Duration = Duration::from_millis(500);

impl Log {
    /// Returns a verified reply of a server that considers itself the leader. Unless `is_download`,
    /// it leaves a large backlog to [`Self::run_downloads`].
    pub(super) async fn fetch_changes(
        &self,
        deadline: Instant,
        is_download: bool,
    ) -> Result<VerifiedSync> {
        loop {
            let _download = match self.has_state() {
                true => None,
                false => Some(self.first_download.lock().await),
            };
            let is_adoption_known = self.has_refused_adoption.load(Ordering::Relaxed);
            let after_index = self.has_state().then(|| self.get_index());
            let request = match after_index {
                Some(after_index) if is_download => Request::DownloadBacklog { after_index },
                _ => Request::Sync { after_index },
            };
            let survey = match after_index.is_none() && self.get_leader_number().is_some() {
                true => Some(self.survey_servers(true).await),
                false => None,
            };
            let cause = match self.request_changes(&request, deadline, is_download).await {
                Ok((number, Response::Synced(reply), state_hash)) => {
                    if after_index.is_none()
                        && let Changes::State(log) = &reply.changes
                        && !self.is_adopted(log)
                    {
                        Box::pin(self.adopt_log(number, log, is_adoption_known, deadline)).await?
                    } else {
                        match self.verify_reply(number, after_index, reply, state_hash).await? {
                            Ok(sync) => {
                                if is_download {
                                    self.downloads.record_success();
                                }
                                sync.get_forgery()
                                    .inspect(|forgery| self.report_leader(number, forgery));
                                match (after_index, &survey) {
                                    (Some(_), _) => return Ok(sync),
                                    (None, Some(survey)) => {
                                        return self.check_first_state(sync, survey);
                                    }
                                    (None, None) => continue,
                                }
                            }
                            Err(Violation::MissingKey) => return Err(Error::WrongMasterKey),
                            Err(Violation::NoCheckpoint { .. })
                                if self.has_state() && self.has_missed_rotation().await =>
                            {
                                return Err(Error::WrongMasterKey);
                            }
                            Err(violation) => self.describe_and_report(number, &violation),
                        }
                    }
                }
                Ok((number, ..)) => self.describe_and_report(number, &Violation::MalformedReply),
                Err(cause) => cause,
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

    /// Like [`Self::call_leader`], and downloads the chunks that the reply names if `is_download`.
    /// Also returns the hash of a downloaded state.
    async fn request_changes(
        &self,
        request: &Request,
        deadline: Instant,
        is_download: bool,
    ) -> Result<(u16, Response, Option<Digest>), String> {
        let mut state_hash = None;
        let mut result = self.call_leader(request, deadline).await;
        if let Ok((_, Response::Synced(reply))) = &mut result
            && let Changes::Chunked { start, state_bytes } = reply.changes
        {
            if is_download {
                let download = Box::pin(self.download_changes(&reply.leader, start, state_bytes));
                (reply.changes, state_hash) = download.await.map_err(|error| error.to_string())?;
            } else {
                result = Err(ServerError::BacklogTooLarge.into());
            }
        }
        if matches!(result, Err(CallError::Server(ServerError::BacklogTooLarge))) {
            self.downloads.record_attempt();
            self.download_requested.notify_one();
        }
        let (number, response) = result.map_err(|error| error.to_string())?;
        Ok((number, response, state_hash))
    }

    /// Fails if `survey` contradicts the state in `sync`, and then looks for another leader.
    fn check_first_state(&self, sync: VerifiedSync, survey: &ServerStates) -> Result<VerifiedSync> {
        // The barrier refuses a chain with a forged command, and has the servers remove that.
        let Some(state) = sync.predict_whole_state().filter(|_| sync.get_forgery().is_none())
        else {
            return Ok(sync);
        };
        let Some(seen_index) = survey.find_missing_head(&state, self) else {
            return Ok(sync);
        };
        *self.peers.first_membership.lock() = state.membership.clone();
        self.leader.avoid_server(sync.leader.server.number, AVOIDANCE_PERIOD);
        Err(Error::LogDiverged { seen_index, server_index: sync.leader.head.index })
    }

    /// Returns the commands that the sender of `witness` has applied beyond the replica.
    pub(super) async fn fetch_from_follower(&self, witness: Witness) -> Option<VerifiedSync> {
        let _download = self.follower_download.lock().await;
        let after_index = Some(self.get_index()).filter(|&index| index < witness.head.index)?;
        let number = witness.server.number;
        let address = self.get_membership().get_member_by_number(number)?.address.clone();
        let request = Request::GetCommands { after_index };
        let call =
            self.context.connections.call(&address, Lane::Interactive, &request, FOLLOWER_TIMEOUT);
        let Ok(Response::Synced(reply)) = call.await else { return None };
        self.verify_reply(number, Some(after_index), reply, None).await.ok()?.ok()
    }

    /// Like [`Self::apply_sync`], and reports the leader if a command is invalid.
    pub(super) fn apply_leader_sync(&self, sync: &mut VerifiedSync, entry: EntryId) -> Result<()> {
        self.apply_sync(sync, entry).map_err(|refusal| match refusal {
            Refusal::Diverged => Error::LogDiverged {
                seen_index: self.head_file.get_head().seen.index,
                server_index: sync.leader.head.index,
            },
            Refusal::Violation(violation) => Error::Unavailable {
                reason: self.describe_and_report(sync.leader.server.number, &violation),
            },
        })
    }

    /// Applies `sync`, whose head a quorum has confirmed and which ends at `entry` or later.
    pub(super) fn apply_sync(
        &self,
        sync: &mut VerifiedSync,
        entry: EntryId,
    ) -> Result<(), Refusal> {
        let record_state = |state: &LogState| {
            self.context.keys.follow_state(state);
            self.member_count.store(state.membership.members.len() as u32, Ordering::Relaxed);
            self.head_file.update_head(|head| head.record_state(state, entry));
            self.peers.update_heads(state, |heads| heads.remove_included(state));
            self.barriers.record_index(state.index);
        };
        let observe_state = |state: &LogState| self.update_feed.observe_state(state);
        if sync.has_whole_state() {
            self.downloads.discard_state();
        }
        let is_first_state = !self.has_state();
        let result = sync.apply_to_replica(
            &self.replica,
            || self.head_file.get_head(),
            observe_state,
            record_state,
        );
        if is_first_state {
            self.resolve_disputed_claims();
        }
        result
    }

    async fn verify_reply(
        &self,
        number: u16,
        after_index: Option<u64>,
        reply: SyncReply,
        state_hash: Option<Digest>,
    ) -> Result<Result<VerifiedSync, Violation>> {
        if let Changes::Commands { proposals, .. } = &reply.changes
            && proposals.len() <= MAX_INLINE_COMMANDS
        {
            return Ok(VerifiedSync::verify_reply(&self.context.keys, number, after_index, reply));
        }
        let keys = self.context.keys.clone();
        let verify = move || {
            VerifiedSync::verify_hashed_reply(&keys, number, after_index, reply, state_hash)
        };
        run_blocking(usize::MAX, verify).await
    }

    pub(super) fn describe_and_report(&self, number: u16, violation: &Violation) -> String {
        self.report_leader(number, violation);
        format!("server {number} failed a check: {violation}")
    }
}
