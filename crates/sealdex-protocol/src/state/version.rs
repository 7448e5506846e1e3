//! Admits only the commands that the cluster version allows.

use super::ClusterState;
use crate::command::{Command, Rejection};
use crate::proposal::Proposal;
use crate::version::Version;

impl ClusterState {
    /// Fails if `proposal` is newer than the cluster version, so that a member may not know it.
    pub fn check_version(&self, proposal: &Proposal) -> Result<(), Rejection> {
        let required = proposal.command.get_min_version();
        if proposal.version < required {
            let reason = format!("a proposal of version {} lacks the command", proposal.version);
            return Err(Rejection::Invalid { reason });
        }
        let is_raise = matches!(*proposal.command, Command::SetClusterVersion(_));
        let active = self.get_max_proposal_version();
        if proposal.version > active && !(is_raise && proposal.version == required) {
            return Err(Rejection::VersionNotActive { required: proposal.version, active });
        }
        Ok(())
    }

    /// Returns the cluster version, or the latest one if the state records none. A new cluster, and
    /// one that a release without versions has left, has no release to which it could go back.
    pub fn get_max_proposal_version(&self) -> Version {
        if self.version == Version::V9 { *Version::SUPPORTED.end() } else { self.version }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;
    use crate::command::Task;
    use crate::ids::Role;

    const NEXT: Version = Version::V11;

    fn create_proposal(command: Command, version: Version) -> Proposal {
        Proposal { version, ..Proposal::new(command, 0) }
    }

    #[test]
    fn first_command_of_version_10_raises_the_cluster_version() {
        let mut state = ClusterState::default();
        state.apply_proposal(&create_proposal(Command::Noop, Version::V9)).unwrap();
        assert_eq!(state.version, Version::V9);
        for version in [Version::V10, Version::V9] {
            state.apply_proposal(&create_proposal(Command::Noop, version)).unwrap();
            assert_eq!(state.version, Version::V10);
        }
        let decoded: ClusterState = codec::decode(&codec::encode(&state)).unwrap();
        assert_eq!((decoded.index, decoded.version), (3, Version::V10));
    }

    #[test]
    fn command_of_a_server_leaves_the_first_version_to_a_gateway() {
        let mut state = ClusterState::default();
        state
            .apply_proposal(&Proposal::from_server(Command::OpenSession(Task::Repair), 0))
            .unwrap();
        assert_eq!(state.version, Version::V9);
        state.apply_proposal(&create_proposal(Command::Noop, NEXT)).unwrap();
        assert_eq!(state.version, NEXT);
    }

    #[test]
    fn later_command_waits_until_a_gateway_raises_the_cluster_version() {
        let mut state = ClusterState { version: Version::V10, ..Default::default() };
        let later = create_proposal(Command::Noop, NEXT);
        let expected = Rejection::VersionNotActive { required: NEXT, active: Version::V10 };
        assert_eq!(state.apply_proposal(&later), Err(expected));
        assert_eq!((state.index, state.version), (0, Version::V10));

        let raise = Command::SetClusterVersion(NEXT);
        assert!(!raise.is_allowed_for(Role::Server(1)));
        // A process of version 10 could decode this one, and would apply later commands wrongly.
        let disguised = state.apply_proposal(&create_proposal(raise.clone(), Version::V10));
        assert!(matches!(disguised, Err(Rejection::Invalid { .. })));
        state.apply_proposal(&Proposal::new(raise, 0)).unwrap();
        state.apply_proposal(&later).unwrap();
        assert_eq!((state.index, state.version), (2, NEXT));
    }

    #[test]
    fn state_and_proposal_of_an_unknown_version_are_not_decoded() {
        let unknown = Version(Version::SUPPORTED.end().0 + 1);
        let state = ClusterState { version: unknown, ..Default::default() };
        assert!(codec::decode::<ClusterState>(&codec::encode(&state)).is_err());
        let proposal = create_proposal(Command::Noop, unknown);
        assert!(codec::decode::<Proposal>(&codec::encode(&proposal)).is_err());
    }
}
