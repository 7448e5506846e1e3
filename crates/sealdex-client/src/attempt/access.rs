//! Checks the caller's access in the commit of each command that changes documents.
//!
//! Keys, walls and groups are settings. Such a command requires the number of all setting writes at
//! which its caller was checked, so the log orders it before any revocation or refuses it.

use std::sync::Arc;

use sealdex_protocol::command::{Command, Rejection};
use sealdex_protocol::proposal::{Proposal, SettingVersion};

use super::Attempt;
use crate::{Error, Result};

/// After this many conflicts in a row, the command is refused as unavailable.
const MAX_SETTING_CONFLICTS: usize = 64;
/// A publication without a caller needs no check, and drops the condition after this many.
const MAX_BACKGROUND_CONFLICTS: usize = 4;

impl Attempt {
    /// Makes `check` decide, from the settings in the replica, whether the request may change documents.
    pub fn set_access_check(&self, check: impl Fn() -> Result<()> + Send + Sync + 'static) {
        *self.request.access_check.lock() = Some(Arc::new(check));
    }

    /// Calls the function of [`Self::set_access_check`], if there is one.
    pub fn check_access(&self) -> Result<()> {
        let check = self.request.access_check.lock().clone();
        check.map_or(Ok(()), |check| check())
    }

    /// Like [`Self::submit_proposal`]. A command without a caller has the same condition, so that
    /// servers cannot tell it from a user's.
    pub(super) async fn submit_with_access_check(
        &self,
        proposal: Proposal,
    ) -> Result<Result<u64, Rejection>> {
        if !matches!(
            *proposal.command,
            Command::Update(_) | Command::ReserveUpdate(_) | Command::Publish(_)
        ) {
            return self.submit_proposal(proposal).await;
        }
        // While this count is unchanged, so is the setting that `proposal` itself requires.
        let get_write_count = || {
            self.get_cluster().read_state(|state| {
                (!state.is_outdated(&proposal)).then_some(state.setting_write_count)
            })
        };
        let mut write_count = get_write_count();
        let is_background = matches!(*proposal.command, Command::Publish(_))
            && self.request.access_check.lock().is_none();
        for conflict_count in 0..MAX_SETTING_CONFLICTS {
            self.check_access()?;
            let needs_condition = !is_background || conflict_count < MAX_BACKGROUND_CONFLICTS;
            // The log refuses an outdated proposal, or reports the index of an earlier attempt.
            let Some(version) = write_count.filter(|_| needs_condition) else {
                return self.submit_proposal(proposal).await;
            };
            let required_setting =
                Some(SettingVersion { name: SettingVersion::ALL_SETTINGS.into(), version });
            let result =
                self.submit_proposal(Proposal { required_setting, ..proposal.clone() }).await?;
            if result != Err(Rejection::Conflict) {
                return Ok(result);
            }
            write_count = get_write_count();
            if write_count.is_none_or(|count| count == version) {
                return Ok(result);
            }
        }
        let reason = format!(
            "settings, such as keys and walls, changed {MAX_SETTING_CONFLICTS} times during the update; retry it"
        );
        Err(Error::Unavailable { reason })
    }
}
