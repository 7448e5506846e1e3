//! Commits the commands of a request, each with its fence.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use sealdex_protocol::command::{Command, Rejection};
use sealdex_protocol::pack::ContentUploads;
use sealdex_protocol::proposal::{Proposal, SettingVersion};
use sealdex_replica::FencedProposal;

use super::{Attempt, Guard, RequestDigest};
use crate::settings::{encrypt_setting, get_setting};
use crate::{Error, Result};

impl Attempt {
    /// Writes a setting, and returns `false` instead if its version is not `expected_version`. Writes
    /// nothing if another attempt has finished. `request` must be equal in all attempts.
    pub async fn put_setting(
        &self,
        request: &[u8],
        name: &str,
        expected_version: u64,
        value: &[u8],
    ) -> Result<bool> {
        let cluster = self.get_cluster();
        let is_changed = get_setting(cluster, name)?.is_none_or(|old| old.value != value);
        let value = encrypt_setting(cluster, name, expected_version + 1, value);
        let command = Command::PutSetting { name: name.to_owned(), expected_version, value };
        self.commit_setting(request, command, is_changed).await
    }

    /// Like [`Self::put_setting`], for an encoded `command`. Unless it `is_changed`, the value is the
    /// current one, and so cannot undo a write that followed a repeat.
    pub(crate) async fn commit_setting(
        &self,
        request: &[u8],
        command: Command,
        is_changed: bool,
    ) -> Result<bool> {
        let (Command::PutSetting { name, expected_version, .. }
        | Command::PutLargeSetting { name, expected_version, .. }) = &command
        else {
            panic!("`command` writes no setting")
        };
        let digest = self.hash_request(request);
        if is_changed && !self.is_step() && !self.list_repeats(digest, 0).await?.is_empty() {
            let version = self.get_cluster().read_state(|state| state.get_setting_version(name));
            return if version == *expected_version { Err(Error::Superseded) } else { Ok(false) };
        }
        match self.commit_command(command, (digest, Guard::Absent), None).await? {
            Err(Rejection::Conflict) => Ok(false),
            result => Ok(result.map(|_| true)?),
        }
    }

    /// Commits only the attempt's job step.
    pub async fn commit_noop(&self) -> Result<()> {
        let identity = (self.hash_request(&[]), Guard::Absent);
        Ok(self.commit_command(Command::Noop, identity, None).await?.map(drop)?)
    }

    /// Applies `command` unless another attempt has applied it, and returns the index of either. With
    /// `required_setting`, the setting must have that version. After a [`Rejection::Conflict`], the
    /// replica has the change that caused it.
    pub(crate) async fn commit_command(
        &self,
        command: Command,
        identity: (RequestDigest, Guard),
        required_setting: Option<SettingVersion>,
    ) -> Result<Result<u64, Rejection>> {
        self.commit_records((command, None), identity, required_setting).await
    }

    /// Like [`Self::commit_command`], with the uploads of the `contents` of its records.
    pub(crate) async fn commit_records(
        &self,
        (command, contents): (Command, Option<Arc<ContentUploads>>),
        (digest, guard): (RequestDigest, Guard),
        required_setting: Option<SettingVersion>,
    ) -> Result<Result<u64, Rejection>> {
        let cluster = self.get_cluster();
        let required_setting = match self.assumed_write_count {
            Some(version) => {
                Some(SettingVersion { name: SettingVersion::ALL_SETTINGS.into(), version })
            }
            None => required_setting,
        };
        if let Some(step) = &self.step {
            self.check_no_repeat(step).await?;
        }
        let next_step = match &self.prepare_step {
            Some(prepare) => Some(prepare().await?),
            None => None,
        };
        let mut proposal = Proposal {
            required_setting,
            contents,
            job: self.create_job_condition(&command, next_step).map(Into::into),
            ..Proposal::new(command, cluster.get_index())
        };
        if let Some((identity, _)) = &self.identity {
            identity.check_release()?;
            if !self.is_step() {
                proposal.request_id = identity.request_id;
            }
            if self.job.is_none() {
                proposal.first_index = identity.first_index.load(Relaxed);
                proposal.fence = self.is_step().then_some(identity.request_id);
            }
        }
        if !self.is_step() {
            proposal.fingerprint = digest.compute_fingerprints(proposal.request_id)[guard as usize];
        }
        let result = self.submit_with_access_check(proposal).await?;
        match result {
            Ok(index) => _ = self.applied_index.fetch_max(index, Relaxed),
            Err(Rejection::JobChanged) => self.check_job()?,
            Err(_) => {}
        }
        Ok(result)
    }

    /// `proposal` must have the fence of this attempt.
    pub(super) async fn submit_proposal(
        &self,
        proposal: Proposal,
    ) -> Result<Result<u64, Rejection>> {
        self.check_no_long_pause()?;
        #[expect(clippy::disallowed_methods, reason = "the proposal has its fence")]
        let proposal = FencedProposal::from_request(proposal);
        Ok(self.get_cluster().log.submit_proposal(proposal).await?)
    }
}
