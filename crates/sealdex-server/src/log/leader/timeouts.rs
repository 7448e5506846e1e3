//! Marks unresponsive servers as down, and closes sessions that are not renewed.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use sealdex_protocol::command::{Command, MembershipCommand, Task};
use sealdex_protocol::limits::{BLOCKING_SESSION_TIMEOUT, SESSION_TIMEOUT};
use sealdex_protocol::membership::Member;

use super::group_commit::commit_command;
use super::schedule::wait_for_duty;
use crate::log::replica::Replica;
use crate::log::types::to_node_id;

/// A longer sleep means that the process was paused or that its clock jumped.
const MAX_SLEEP: Duration = Duration::from_secs(2);

/// While a segment has no replica that answers, searches fail, so its rebuild starts this much sooner.
const OUTAGE_TIMEOUT_DIVISOR: u32 = 5;

pub(super) async fn run_timeouts(replica: Arc<Replica>) {
    // Timeouts count only the time during which this server was the leader and was running.
    let mut start_time = Instant::now();
    let mut previous_term = None;
    loop {
        let sleep_start = Instant::now();
        wait_for_duty(&replica).await;
        let term = replica.get_leader_term();
        if std::mem::replace(&mut previous_term, term) != term || sleep_start.elapsed() > MAX_SLEEP
        {
            start_time = Instant::now();
        }
        if term.is_some() {
            let mut commands = expire_sessions(&replica, start_time);
            commands.extend(update_liveness(&replica, start_time));
            join_all(commands.into_iter().map(|command| commit_command(&replica, command))).await;
        }
    }
}

fn expire_sessions(replica: &Replica, start_time: Instant) -> Vec<Command> {
    let now = Instant::now();
    let applied = replica.machine.applied.read();
    let state = &applied.state;
    // Updates wait for an import's publication, which may wait for a seal, and imports for updates.
    let has_waiting_update =
        state.has_task(&Task::ConditionalUpdate) && state.has_task(&Task::PublishImport);
    let expired = state.sessions.iter().filter(|(id, session)| {
        let timeout = match session.task {
            Task::Scan if state.added.jobs.keeps_scan(**id) => return false,
            Task::ConditionalUpdate => BLOCKING_SESSION_TIMEOUT,
            Task::PublishImport | Task::Seal if has_waiting_update => BLOCKING_SESSION_TIMEOUT,
            _ => SESSION_TIMEOUT,
        };
        let renewal_time = applied.renewal_times.get(id).unwrap_or(&start_time);
        now.duration_since(start_time.max(*renewal_time)) > timeout
            || (timeout == BLOCKING_SESSION_TIMEOUT && applied.has_missed_renewals(**id))
    });
    expired.map(|(&id, _)| Command::CloseSession(id)).collect()
}

fn update_liveness(replica: &Replica, start_time: Instant) -> Option<Command> {
    let timeout = Duration::from_millis(replica.options.liveness_timeout_milliseconds);
    let is_silent =
        |member: &Member, timeout| match replica.network.get_reply_time(to_node_id(member.id)) {
            Some(reply_time) if reply_time >= start_time => reply_time.elapsed() > timeout,
            _ => member.is_down || start_time.elapsed() > timeout,
        };
    let membership = replica.get_membership();
    let catalog = replica.machine.applied.read().state.catalog.clone();
    let outage_timeout =
        (timeout / OUTAGE_TIMEOUT_DIVISOR).max(replica.network.call_timeout).min(timeout);
    let is_outage = catalog.iter_segment_runs().any(|run| {
        let mut replicas = run.segment.replicas.iter().filter_map(|&id| membership.get_member(id));
        replicas.all(|member| is_silent(member, outage_timeout))
    });
    let is_down = |member: &&Member| {
        is_silent(member, if is_outage || member.is_down { outage_timeout } else { timeout })
    };
    let down: Vec<_> = membership.members.iter().filter(is_down).map(|member| member.id).collect();
    if membership.members.iter().all(|member| member.is_down == down.contains(&member.id)) {
        return None;
    }
    let numbers: Vec<_> = down.iter().map(|server| server.number).collect();
    tracing::info!(down = ?numbers, "the set of unresponsive servers changed");
    Some(Command::Membership(MembershipCommand::SetLiveness { down }))
}
