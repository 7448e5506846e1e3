//! Decides whether the history of a matter is linearizable.

use std::collections::HashSet;
use std::fmt::{self, Write};

use super::model::{Action, Caller, Lifecycle, Reply, State};
use crate::checker::{Violation, ViolationKind};

const QUOTED_WRITE_COUNT: usize = 12;

/// One request, with all attempts under its idempotency key.
#[derive(Clone, Debug)]
pub(super) struct Operation {
    pub action: Action,
    pub start_micros: u64,
    pub end_micros: u64,
    /// `None` if it may apply at any later time, or never.
    pub reply: Option<Reply>,
    /// The index of each attempt's gateway.
    pub gateways: Vec<usize>,
}

/// An atomic part of an operation.
type Step<'a> = (&'a Operation, Action);

/// A state, and the indexes of the steps that have started and have not taken effect.
type Configuration = (State, Vec<usize>);

/// Returns the first reply that no order of the operations explains.
pub(super) fn find_violation(history: &[Operation]) -> Option<Violation> {
    let steps: Vec<Step> = Vec::from_iter(history.iter().flat_map(|operation| {
        operation.action.list_atomic_parts().into_iter().map(move |part| (operation, part))
    }));
    let mut events = Vec::new();
    for (index, (operation, _)) in steps.iter().enumerate() {
        events.push((operation.start_micros, false, index));
        events.extend(operation.reply.map(|_| (operation.end_micros, true, index)));
    }
    events.sort_unstable();

    let mut configurations = vec![Configuration::default()];
    for (_, is_end, index) in events {
        if !is_end {
            configurations.iter_mut().for_each(|(_, pending)| pending.push(index));
            continue;
        }
        let reachable = list_reachable(configurations, &steps).into_iter();
        let (incomplete, complete): (Vec<_>, Vec<_>) =
            reachable.partition(|(_, pending)| pending.contains(&index));
        if complete.is_empty() {
            let states = Vec::from_iter(incomplete.into_iter().map(|(state, _)| state));
            return Some(explain_violation(history, steps[index].0, &states));
        }
        configurations = complete;
    }
    None
}

/// Applies the pending steps in every order.
fn list_reachable(mut stack: Vec<Configuration>, steps: &[Step]) -> HashSet<Configuration> {
    let mut visited = HashSet::new();
    while let Some((state, mut pending)) = stack.pop() {
        // A read or a refusal changes nothing, so completing it at once loses no valid order.
        pending.retain(|&index| {
            let (operation, action) = steps[index];
            let expected = state.apply_action(action).1;
            expected == Reply::Applied || operation.reply != Some(expected)
        });
        if !visited.insert((state, pending.clone())) {
            continue;
        }
        for &index in &pending {
            let (operation, action) = steps[index];
            if let (next, Reply::Applied) = state.apply_action(action)
                && operation.reply.is_none_or(|reply| reply == Reply::Applied)
            {
                stack.push((
                    next,
                    pending.iter().copied().filter(|&other| other != index).collect(),
                ));
            }
        }
    }
    visited
}

fn explain_violation(history: &[Operation], operation: &Operation, states: &[State]) -> Violation {
    let mut writes = Vec::from_iter(
        history
            .iter()
            .filter(|other| !other.action.is_read() && other.start_micros <= operation.end_micros),
    );
    writes.sort_by_key(|write| write.start_micros);
    let mut description =
        format!("{operation}, in a state such as {:?}. Latest writes of the matter:", states[0]);
    for write in &writes[writes.len().saturating_sub(QUOTED_WRITE_COUNT)..] {
        _ = write!(description, "\n    {write}");
    }
    Violation { kind: classify_violation(operation, states, &writes), description }
}

/// Names the violation after a change of one of the possible `states` that would explain the reply.
fn classify_violation(
    operation: &Operation,
    states: &[State],
    writes: &[&Operation],
) -> ViolationKind {
    let is_explained_by = |change_state: &dyn Fn(State) -> State| {
        let mut changed = states.iter().map(|&state| change_state(state));
        changed.any(|state| operation.reply == Some(state.apply_action(operation.action).1))
    };
    let revive = |stage| if stage == Lifecycle::Removed { Lifecycle::Active } else { stage };
    if is_explained_by(&|state| State { has_wall: false, ..state }) {
        match operation.action {
            Action::Put { caller: Caller::User, .. } | Action::Delete { .. } => {
                ViolationKind::WritePastWall
            }
            _ => ViolationKind::ReadPastWall,
        }
    } else if is_explained_by(&|state| State { hold: Lifecycle::Removed, ..state }) {
        ViolationKind::IgnoredHold
    } else if is_explained_by(&|state| State { hold: revive(state.hold), ..state }) {
        ViolationKind::RevivedHold
    } else if is_explained_by(&|state| State { key: revive(state.key), ..state }) {
        ViolationKind::RevivedKey
    } else if writes.iter().any(|write| {
        write.gateways.len() > 1 && is_explained_by(&|state| apply_late_write(state, write.action))
    }) {
        ViolationKind::LateWrite
    } else {
        ViolationKind::WrongVersion
    }
}

fn apply_late_write(state: State, mut action: Action) -> State {
    // The attempt compared the count before it was delayed.
    if let Action::DeleteByQuery { expected_count } = &mut action {
        *expected_count = state.count_documents();
    }
    state.apply_action(action).0
}

impl fmt::Display for Operation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { action, reply, gateways, .. } = self;
        let [start, end] = [self.start_micros, self.end_micros].map(|micros| micros as f64 / 1e6);
        write!(
            formatter,
            "{action:?} through gateways {gateways:?} at {start:.4}..{end:.4} s got {reply:?}"
        )
    }
}
