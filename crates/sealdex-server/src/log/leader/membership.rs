//! Makes Raft's configuration follow the state's membership, one step at a time.
//!
//! Each step is derived from the applied state alone, so a new leader continues any change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use openraft::{ChangeMembers, LogIdOptionExt, Precondition};
use sealdex_protocol::ServerAddress;
use sealdex_protocol::command::{Command, MembershipCommand};
use sealdex_protocol::membership::{Member, MemberState, Membership};
use sealdex_protocol::removal::{ObjectRanges, Removal};
use sealdex_protocol::state::ClusterState;
use tokio::time::{Instant, sleep};

use super::group_commit::{commit_command, commit_entry};
use super::schedule::wait_for_duty;
use super::transfer::{choose_successor, transfer_leadership};
use crate::log::replica::Replica;
use crate::log::types::{Configuration, EntryData, NodeId, has_majority, to_node_id, to_server_id};

/// A learner has caught up when it lacks at most this many entries.
const MAX_LEARNER_LAG: u64 = 256;
const PROGRESS_POLL_INTERVAL: Duration = Duration::from_millis(5);

#[derive(Debug, PartialEq)]
enum Step {
    Configure(ChangeMembers<NodeId, ServerAddress>),
    Commit(MembershipCommand),
    TransferLeadership,
}

pub(super) async fn run_reconciliation(replica: Arc<Replica>) {
    loop {
        wait_for_duty(&replica).await;
        if replica.get_leader_term().is_some() {
            reconcile_membership(&replica).await;
        }
    }
}

async fn reconcile_membership(replica: &Replica) {
    let (meta, membership) = {
        let applied = replica.machine.applied.read();
        (applied.meta.clone(), applied.state.membership.clone())
    };
    let has_change = |member: &Member| member.state.is_current() != member.state.is_target();
    let is_finishing = is_removal_checked(replica, &membership)
        && membership.members.iter().any(has_change)
        && can_finish_change(replica).await;
    let progress = replica.get_metrics().replication.unwrap_or_default();
    let is_caught_up = |node| {
        let matching = progress.get(&node).copied().flatten();
        replica.network.is_responsive(node)
            && matching >= *meta.last_membership.log_id()
            && matching.next_index() + MAX_LEARNER_LAG >= meta.last_log_id.next_index()
    };
    match plan_step(replica.node, &meta.last_membership, &membership, is_caught_up, is_finishing) {
        Some(Step::Configure(change)) => {
            if let ChangeMembers::ReplaceAllVoters(voters) = &change
                && meta.last_membership.get_joint_config().len() == 1
                && !is_majority_storing(replica, voters).await
            {
                return;
            }
            // The read barrier uses the applied configuration. That is safe because this
            // precondition keeps the log at most one configuration ahead of it.
            let last_membership_log_id = *meta.last_membership.log_id();
            let precondition = Precondition::LastMembershipLogId { last_membership_log_id };
            if let Err(error) =
                replica.raft.change_membership_if(change, true, [precondition]).await
            {
                tracing::debug!(%error, "the configuration was not changed");
            }
        }
        Some(Step::Commit(command)) => {
            tracing::info!(?command, "changing the membership");
            commit_command(replica, Command::Membership(command)).await;
        }
        Some(Step::TransferLeadership) => {
            if let Some(successor) = choose_successor(replica) {
                transfer_leadership(replica, &successor, "this server is being removed").await;
            }
        }
        None => {}
    }
}

/// Whether a majority of `voters` stores an entry that is appended now.
///
/// A joint configuration without such a majority commits nothing, not even its reversal. A server
/// with a hung disk, or one that has just crashed, still looks responsive and nearly caught up.
async fn is_majority_storing(replica: &Replica, voters: &BTreeSet<NodeId>) -> bool {
    let previous_entry = replica.store.get_last_log_id();
    if commit_entry(replica, EntryData::default()).await.is_err() {
        return false;
    }
    let deadline = Instant::now() + replica.network.call_timeout;
    while Instant::now() < deadline {
        let progress = replica.get_metrics().replication.unwrap_or_default();
        if has_majority(voters, |node| {
            progress.get(&node).is_some_and(|&last| last > previous_entry)
        }) {
            return true;
        }
        sleep(PROGRESS_POLL_INTERVAL).await;
    }
    false
}

/// Whether no server is leaving, or gateways have read all objects from the remaining ones.
fn is_removal_checked(replica: &Replica, membership: &Membership) -> bool {
    let Some(removal) = Removal::from_membership(membership) else {
        replica.removal_check.clear();
        return true;
    };
    let has_objects = {
        let state = &replica.machine.applied.read().state;
        state.get_checkpoint().is_some() && state.objects.count_objects() > 0
    };
    !has_objects
        || replica.get_leader_term().is_some_and(|term| {
            replica.removal_check.add_ranges(term, removal, ObjectRanges::NONE) == ObjectRanges::ALL
        })
}

/// Checks a copy of the state, because the check reads every object and must not hold the lock.
async fn can_finish_change(replica: &Replica) -> bool {
    let state = ClusterState::clone(&replica.machine.applied.read().state);
    tokio::task::spawn_blocking(move || state.can_finish_change()).await.unwrap_or(false)
}

/// `is_finishing` says that a change is pending and that its target set holds all data.
fn plan_step(
    leader: NodeId,
    configuration: &Configuration,
    membership: &Membership,
    is_caught_up: impl Fn(NodeId) -> bool,
    is_finishing: bool,
) -> Option<Step> {
    let (voters, earlier_sets) = configuration.get_joint_config().split_last()?;
    if !earlier_sets.is_empty() {
        return Some(Step::Configure(ChangeMembers::ReplaceAllVoters(voters.clone())));
    }
    let members = || membership.members.iter().map(|member| (to_node_id(member.id), member));

    let missing: BTreeMap<_, _> = members()
        .filter(|(node, _)| configuration.get_node(node).is_none())
        .map(|(node, member)| (node, member.address.clone()))
        .collect();
    if !missing.is_empty() {
        return Some(Step::Configure(ChangeMembers::AddNodes(missing)));
    }
    let learners = configuration.membership().non_write_voter_ids();
    let obsolete: BTreeSet<_> =
        learners.filter(|&node| membership.get_member(to_server_id(node)).is_none()).collect();
    if !obsolete.is_empty() {
        return Some(Step::Configure(ChangeMembers::RemoveNodes(obsolete)));
    }
    if let Some((_, learner)) =
        members().find(|&(node, member)| member.state == MemberState::Learner && is_caught_up(node))
    {
        return Some(Step::Commit(MembershipCommand::PromoteLearner(learner.id)));
    }

    let target_voters: BTreeSet<_> = members()
        .filter(|(_, member)| {
            member.state.is_target() || member.state.is_current() && !is_finishing
        })
        .filter_map(|(node, member)| {
            // A previous incarnation stays a voter until its replacement has caught up, so the
            // number of voters, and with it the size of a quorum, never drops.
            let has_number = |voter: &NodeId| to_server_id(*voter).number == member.id.number;
            if is_caught_up(node) { Some(node) } else { voters.iter().copied().find(has_number) }
        })
        .collect();
    if target_voters == *voters {
        let target_count = members().filter(|(_, member)| member.state.is_target()).count();
        (is_finishing && voters.len() == target_count)
            .then_some(Step::Commit(MembershipCommand::FinishChange))
    } else if !has_majority(&target_voters, is_caught_up) {
        None
    } else if target_voters.contains(&leader) {
        Some(Step::Configure(ChangeMembers::ReplaceAllVoters(target_voters)))
    } else if target_voters.is_subset(voters) {
        Some(Step::TransferLeadership)
    } else {
        let voters = target_voters.into_iter().chain([leader]).collect();
        Some(Step::Configure(ChangeMembers::ReplaceAllVoters(voters)))
    }
}

#[cfg(test)]
mod tests {
    use MemberState::{Active, Joining, Leaving};

    use super::*;

    const LEADER: NodeId = 1 << 32;
    const SECOND: NodeId = 2 << 32;
    const THIRD: NodeId = 3 << 32;

    fn plan_for_members(
        voters: &[NodeId],
        members: &[(NodeId, MemberState)],
        caught_up: &[NodeId],
        is_finishing: bool,
    ) -> Option<Step> {
        let nodes = members.iter().map(|&(node, _)| node);
        let voter_sets = vec![voters.iter().copied().collect()];
        let configuration =
            Configuration::new(None, openraft::Membership::new_with_defaults(voter_sets, nodes));
        let members = members.iter().map(|&(node, state)| {
            let id = to_server_id(node);
            Member { id, ..Member::new(ServerAddress::default(), state) }
        });
        let membership = Membership { members: members.collect(), ..Membership::default() };
        let is_caught_up = |node| caught_up.contains(&node);
        plan_step(LEADER, &configuration, &membership, is_caught_up, is_finishing)
    }

    fn replace_voters(voters: &[NodeId]) -> Option<Step> {
        Some(Step::Configure(ChangeMembers::ReplaceAllVoters(voters.iter().copied().collect())))
    }

    #[test]
    fn incarnations_are_swapped_in_one_change_after_catching_up() {
        let voters = [LEADER, SECOND, THIRD];
        let nodes = [LEADER, SECOND, THIRD + 7];
        let members = nodes.map(|node| (node, Active));
        assert_eq!(plan_for_members(&voters, &members, &nodes[..2], false), None);
        assert_eq!(plan_for_members(&voters, &members, &nodes, false), replace_voters(&nodes));
    }

    #[test]
    fn leaving_server_votes_until_it_is_drained_and_the_rest_has_a_quorum() {
        let nodes = [LEADER, SECOND, THIRD];
        let members = [(LEADER, Active), (SECOND, Active), (THIRD, Leaving)];
        assert_eq!(plan_for_members(&nodes, &members, &nodes, false), None);
        assert_eq!(plan_for_members(&nodes, &members, &[LEADER, THIRD], true), None);
        assert_eq!(plan_for_members(&nodes, &members, &nodes, true), replace_voters(&nodes[..2]));
        let expected = Some(Step::Commit(MembershipCommand::FinishChange));
        assert_eq!(plan_for_members(&nodes[..2], &members, &nodes, true), expected);
    }

    #[test]
    fn leaving_leader_makes_its_successor_a_voter_and_then_transfers() {
        let (nodes, members) = ([LEADER, SECOND], [(LEADER, Leaving), (SECOND, Joining)]);
        assert_eq!(plan_for_members(&[LEADER], &members, &nodes, true), replace_voters(&nodes));
        assert_eq!(
            plan_for_members(&nodes, &members, &nodes, true),
            Some(Step::TransferLeadership)
        );
    }
}
