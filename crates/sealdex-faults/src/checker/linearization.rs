//! Decides whether one group's operations are linearizable.
//!
//! One pass over the start and end events keeps every state that the group can be in. An update
//! is applied only when an ending operation needs it, and a read is completed as soon as a state
//! satisfies it. Neither rule loses a valid order, and together they keep the set small.

use std::collections::HashSet;

use crate::history::{Access, Operation, Outcome, Update};
use crate::model::{ContentKind, DocumentSet, GROUP_SIZE, Version, iterate_bits};

pub(super) type Versions = [Version; GROUP_SIZE];

/// The part of an operation that concerns one group.
#[derive(Clone, Copy)]
pub(super) struct Step<'a> {
    pub operation: &'a Operation,
    pub access: &'a Access,
}

/// A read that no order of the updates explains.
pub(super) struct Contradiction {
    pub step_index: usize,
    pub possible_states: Vec<Versions>,
}

/// A step that has started and has not taken effect.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct PendingStep {
    step_index: usize,
    /// For an import, set when it begins: the documents that no later update has deleted, or
    /// overwritten once it `is_ordered`.
    /// For [`Access::Omitted`]: the documents that have matched in every state so far.
    remaining: Option<DocumentSet>,
    is_ordered: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    versions: Versions,
    pending: Vec<PendingStep>,
}

impl State {
    fn is_pending(&self, step_index: usize) -> bool {
        self.pending.iter().any(|pending| pending.step_index == step_index)
    }

    fn complete_reads(&mut self, steps: &[Step]) {
        let versions = &self.versions;
        self.pending.retain_mut(|pending| match *steps[pending.step_index].access {
            Access::Write(_) | Access::Import(_) => true,
            Access::Document { document, version } => versions[document] != version,
            Access::EmptyContent { document } => {
                versions[document] == Version::ABSENT
                    || versions[document].get_content_kind() != ContentKind::Empty
            }
            Access::Matches { filter, documents } => filter.find_matches(versions) != documents,
            Access::Page { filter, documents, count } => {
                let matches = filter.find_matches(versions);
                documents & !matches != 0
                    || count.is_some_and(|count| count != u64::from(matches.count_ones()))
            }
            Access::Omitted { filter, documents } => {
                let remaining = pending.remaining.get_or_insert(documents);
                *remaining &= filter.find_matches(versions);
                *remaining != 0
            }
        });
    }

    /// Returns the state after the next transition of `self.pending[index]`, if it is an update.
    fn advance_update(&self, index: usize, steps: &[Step]) -> Option<Self> {
        let PendingStep { step_index, remaining, is_ordered } = self.pending[index];
        let access = *steps[step_index].access;
        let (Access::Write(update) | Access::Import(update)) = access else { return None };
        let mut next = self.clone();
        match (access, remaining) {
            // An import begins, is ordered, and becomes visible. Deletes win after the first of
            // these, and puts after the second.
            (Access::Import(_), None) => next.pending[index].remaining = Some(update.puts),
            (Access::Import(_), Some(_)) if !is_ordered => next.pending[index].is_ordered = true,
            (Access::Import(_), Some(puts)) => next.apply_update(index, Update { puts, ..update }),
            _ => {
                next.apply_update(index, update);
                for pending in &mut next.pending {
                    if let (Access::Import(_), Some(puts)) =
                        (steps[pending.step_index].access, &mut pending.remaining)
                    {
                        *puts &=
                            !(update.deletes | if pending.is_ordered { update.puts } else { 0 });
                    }
                }
            }
        }
        next.complete_reads(steps);
        Some(next)
    }

    fn apply_update(&mut self, pending_index: usize, update: Update) {
        self.pending.remove(pending_index);
        iterate_bits(update.puts).for_each(|document| self.versions[document] = update.version);
        iterate_bits(update.deletes).for_each(|document| self.versions[document] = Version::ABSENT);
    }
}

/// Returns the earliest read in `steps` that cannot be linearized.
pub(super) fn find_contradiction(steps: &[Step]) -> Option<Contradiction> {
    let mut events = Vec::new();
    for (step_index, Step { operation, .. }) in steps.iter().enumerate() {
        if operation.outcome != Outcome::Refused {
            events.push((operation.start_micros, false, step_index));
        }
        if operation.outcome == Outcome::Succeeded {
            events.push((operation.end_micros, true, step_index));
        }
    }
    events.sort_unstable();

    let mut states = vec![State::default()];
    for (_, is_end, step_index) in events {
        if !is_end {
            for state in &mut states {
                state.pending.push(PendingStep { step_index, remaining: None, is_ordered: false });
                state.complete_reads(steps);
            }
        } else if states.iter().any(|state| state.is_pending(step_index)) {
            states = match complete_step(states, step_index, steps) {
                Ok(successors) => successors,
                Err(contradiction) => return Some(contradiction),
            };
        }
    }
    None
}

/// Applies pending updates in every order, each time until step `step_index` has taken effect.
fn complete_step(
    mut stack: Vec<State>,
    step_index: usize,
    steps: &[Step],
) -> Result<Vec<State>, Contradiction> {
    let mut visited = HashSet::new();
    let mut successors = Vec::new();
    while let Some(state) = stack.pop() {
        if !visited.insert(state.clone()) {
            continue;
        }
        if state.is_pending(step_index) {
            stack.extend(
                (0..state.pending.len()).filter_map(|index| state.advance_update(index, steps)),
            );
        } else {
            successors.push(state);
        }
    }
    if successors.is_empty() {
        return Err(Contradiction {
            step_index,
            possible_states: visited.iter().map(|state| state.versions).collect(),
        });
    }
    Ok(successors)
}
