//! Tests a history against the product's promises.
//!
//! Durability, atomic updates, exact results and deduplication together say that each group of
//! documents is linearizable. Groups are independent, so time is linear in the history's length.

mod linearization;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt::{self, Write};

use rayon::prelude::*;

use self::linearization::{Contradiction, Step, find_contradiction};
use crate::history::{Access, Operation};
use crate::model::{DocumentSet, Version, iterate_bits};

/// Updates quoted in the description of a violation.
const QUOTED_UPDATE_COUNT: usize = 6;

/// The symptom of a broken promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViolationKind {
    /// A reply lacks a document that exists and matches.
    MissingDocument,
    /// A search returned a document that does not match.
    ExtraDocument,
    /// A reply holds a document that was deleted or never stored.
    ResurrectedDocument,
    /// A get returned another version than the current one.
    WrongVersion,
    /// A page's total is wrong.
    WrongCount,
    /// An attempt of a write applied after its retry was acknowledged.
    LateWrite,
    /// A caller read a document behind their wall.
    ReadPastWall,
    /// A caller changed a document behind their wall.
    WritePastWall,
    /// A held document was deleted or replaced, or its hold is missing.
    IgnoredHold,
    /// A released hold is in force again.
    RevivedHold,
    /// A revoked API key is accepted again.
    RevivedKey,
    /// A reply is wrong in every state.
    InvalidReply,
    /// A server stored, logged or received plaintext.
    Plaintext,
    /// The cluster did not recover after the faults ended.
    Liveness,
    /// A process panicked, or exited without a fault that explains it.
    Crash,
}

/// One broken promise.
#[derive(Clone, Debug)]
pub struct Violation {
    /// The symptom.
    pub kind: ViolationKind,
    /// The evidence.
    pub description: String,
}

impl std::error::Error for Violation {}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.kind, self.description)
    }
}

/// Returns every invalid reply in `history`, and the first contradiction in each group.
pub fn check_history(history: &[Operation]) -> Vec<Violation> {
    let mut violations = Vec::new();
    let mut groups = BTreeMap::<usize, Vec<Step>>::new();
    for operation in history {
        if let Some(defect) = &operation.defect {
            let description = format!("{}: {defect}", describe_operation(operation));
            violations.push(Violation { kind: ViolationKind::InvalidReply, description });
        }
        for (group, access) in &operation.accesses {
            groups.entry(*group).or_default().push(Step { operation, access });
        }
    }
    violations.par_extend(groups.par_iter().filter_map(|(group, steps)| {
        find_contradiction(steps)
            .map(|contradiction| explain_contradiction(*group, steps, &contradiction))
    }));
    violations
}

fn explain_contradiction(group: usize, steps: &[Step], contradiction: &Contradiction) -> Violation {
    let Step { operation, access } = steps[contradiction.step_index];
    let (kind, documents) = (contradiction.possible_states.iter())
        .map(|versions| compare_with_state(access, versions))
        .min_by_key(|(kind, documents)| (documents.count_ones(), *kind as u8))
        .expect("a contradiction has a possible state");
    let mut description = format!(
        "group {group}, documents {:?}: {} observed {access:?}. Latest updates of these documents:",
        Vec::from_iter(iterate_bits(documents)),
        describe_operation(operation),
    );
    let mut updates = Vec::from_iter(steps.iter().filter(|step| {
        matches!(step.access, Access::Write(update) | Access::Import(update) if (update.puts | update.deletes) & documents != 0)
            && step.operation.start_micros <= operation.end_micros
    }));
    updates.sort_by_key(|step| step.operation.start_micros);
    for step in &updates[updates.len().saturating_sub(QUOTED_UPDATE_COUNT)..] {
        let _ =
            write!(description, "\n    {} {:?}", describe_operation(step.operation), step.access);
    }
    Violation { kind, description }
}

/// Returns how a read differs from the state `versions`, and in which documents.
fn compare_with_state(
    access: &Access,
    versions: &linearization::Versions,
) -> (ViolationKind, DocumentSet) {
    let (missing, extra) = match *access {
        Access::Document { document, version: Version::ABSENT } => (1 << document, 0),
        Access::Document { document, .. } | Access::EmptyContent { document } => {
            if versions[document] != Version::ABSENT {
                return (ViolationKind::WrongVersion, 1 << document);
            }
            (0, 1 << document)
        }
        Access::Matches { filter, documents } => {
            let expected = filter.find_matches(versions);
            (expected & !documents, documents & !expected)
        }
        Access::Page { filter, documents, .. } => (0, documents & !filter.find_matches(versions)),
        Access::Omitted { filter, documents } => (documents & filter.find_matches(versions), 0),
        Access::Write(_) | Access::Import(_) => unreachable!("an update is valid in every state"),
    };
    if iterate_bits(extra).any(|document| versions[document] == Version::ABSENT) {
        (ViolationKind::ResurrectedDocument, missing | extra)
    } else if extra != 0 {
        (ViolationKind::ExtraDocument, missing | extra)
    } else if missing != 0 {
        (ViolationKind::MissingDocument, missing)
    } else {
        (ViolationKind::WrongCount, DocumentSet::MAX)
    }
}

fn describe_operation(operation: &Operation) -> String {
    let Operation { kind, gateway, outcome, .. } = operation;
    let [start, end] =
        [operation.start_micros, operation.end_micros].map(|micros| micros as f64 / 1e6);
    let error = operation.error.as_ref().map(|error| format!(", {error}")).unwrap_or_default();
    format!("{kind:?} through gateway {gateway} at {start:.4}..{end:.4} s ({outcome:?}{error})")
}
