//! Makes Raft's configuration follow the state's membership, one step at a time.
//!
//! Each step is derived from the applied state alone, so a new leader continues any change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use openraft::{ChangeMembers, LogIdOptionExt, Precondition};
use sealdex_protocol::ServerAddress;
use sealdex_protocol::command::{Command, MembershipCommand};
use sealdex_protocol::membership::{MemberState, Membership};

use super::transfer::{choose_successor, transfer_leadership};
use super::{DUTY_INTERVAL, commit_command};
use crate::log::replica::Replica;
use crate::log::types::{Configuration, NodeId, has_majority, to_node_id, to_server_id};

/// A learner has caught up when it lacks at most this many entries.
const MAX_LEARNER_LAG: u64 = 256;

#[derive(Debug)]
enum Step {
    Configure(ChangeMembers<NodeId, ServerAddress>),
    Commit(MembershipCommand),
    TransferLeadership,
}

pub(super) async fn run_reconciliation(replica: Arc<Replica>) {
    loop {
        tokio::time::sleep(DUTY_INTERVAL).await;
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
    let progress = replica.get_metrics().replication.unwrap_or_default();
    let is_caught_up = |node| {
        let matching = progress.get(&node).copied().flatten();
        replica.network.is_responsive(node)
            && matching >= *meta.last_membership.log_id()
            && matching.next_index() + MAX_LEARNER_LAG >= meta.last_log_id.next_index()
    };
    let can_finish = || replica.machine.applied.read().state.can_finish_change();
    match plan_step(replica.node, &meta.last_membership, &membership, is_caught_up, can_finish) {
        Some(Step::Configure(change)) => {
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

fn plan_step(
    leader: NodeId,
    configuration: &Configuration,
    membership: &Membership,
    is_caught_up: impl Fn(NodeId) -> bool,
    can_finish: impl FnOnce() -> bool,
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

    let is_changing =
        members().any(|(_, member)| member.state.is_current() != member.state.is_target());
    let is_finishing = is_changing && can_finish();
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
        // A joint configuration with these voters could commit nothing, not even its reversal.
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
