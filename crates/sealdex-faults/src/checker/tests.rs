//! Each test gives the checker a valid history, then the same history with one planted violation.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::ViolationKind::*;
use super::*;
use crate::history::Outcome::{Refused, Succeeded, Unknown};
use crate::history::{Outcome, RequestKind, Update};
use crate::model::{Filter, GROUP_SIZE};

const ALL: Filter = Filter { required: 0, any_of: 0, excluded: 0, version: None };

fn build_operation(
    start_micros: u64,
    end_micros: u64,
    outcome: Outcome,
    access: Access,
) -> Operation {
    let (kind, accesses) = (RequestKind::Batch, vec![(0, access)]);
    Operation {
        kind,
        gateway: 0,
        start_micros,
        end_micros,
        outcome,
        error: None,
        defect: None,
        accesses,
    }
}

fn build_sequence(accesses: &[Access]) -> Vec<Operation> {
    let timed = (0..).step_by(10).zip(accesses);
    timed.map(|(start, access)| build_operation(start, start + 5, Succeeded, *access)).collect()
}

fn put_documents(puts: DocumentSet, version: u32) -> Access {
    Access::Write(Update { version: Version(version), puts, deletes: 0 })
}

fn delete_documents(deletes: DocumentSet) -> Access {
    Access::Write(Update { version: Version::ABSENT, puts: 0, deletes })
}

fn observe_matches(documents: DocumentSet) -> Access {
    Access::Matches { filter: ALL, documents }
}

fn observe_version(version: u32) -> Access {
    Access::Document { document: 0, version: Version(version) }
}

fn list_violations(history: &[Operation]) -> Vec<ViolationKind> {
    check_history(history).iter().map(|violation| violation.kind).collect()
}

/// Asserts that `history` is valid, and shows `expected` once its last read is `planted`.
#[track_caller]
fn assert_rejected(mut history: Vec<Operation>, planted: Access, expected: ViolationKind) {
    assert_eq!(list_violations(&history), []);
    history.last_mut().unwrap().accesses[0].1 = planted;
    assert_eq!(list_violations(&history), [expected]);
}

#[test]
fn rejects_lost_acknowledged_put() {
    assert_rejected(
        build_sequence(&[put_documents(1, 5), observe_version(5)]),
        observe_version(0),
        MissingDocument,
    );
}

#[test]
fn rejects_stale_read() {
    let history = build_sequence(&[put_documents(1, 5), put_documents(1, 9), observe_version(9)]);
    assert_rejected(history, observe_version(5), WrongVersion);
}

#[test]
fn rejects_resurrected_document() {
    let history =
        build_sequence(&[put_documents(0b11, 5), delete_documents(1), observe_matches(0b10)]);
    assert_rejected(history, observe_matches(0b11), ResurrectedDocument);
}

#[test]
fn rejects_partial_result() {
    let history = build_sequence(&[put_documents(0xffff, 5), observe_matches(0xffff)]);
    assert_rejected(history, observe_matches(0x0fff), MissingDocument);
}

#[test]
fn rejects_extra_document() {
    let filter = Filter { required: !Version(5).get_tags(0), ..ALL };
    let history = build_sequence(&[put_documents(1, 5), Access::Matches { filter, documents: 0 }]);
    assert_rejected(history, Access::Matches { filter, documents: 1 }, ExtraDocument);
}

#[test]
fn rejects_interrupted_put_that_matches_only_some_keywords() {
    let filter = Filter { required: Version(5).get_tags(0), ..ALL };
    let mut history = build_sequence(&[
        put_documents(1, 5),
        observe_matches(1),
        Access::Matches { filter, documents: 1 },
    ]);
    history[0].outcome = Unknown;
    assert_rejected(history, Access::Matches { filter, documents: 0 }, MissingDocument);
}

#[test]
fn rejects_half_applied_batch() {
    for valid in [0, 0b111] {
        let mut history = build_sequence(&[put_documents(0b111, 5), observe_matches(valid)]);
        history[0].outcome = Unknown;
        assert_rejected(history, observe_matches(0b011), MissingDocument);
    }
}

#[test]
fn rejects_refused_update_that_applied() {
    let mut history = build_sequence(&[put_documents(1, 5), observe_version(0)]);
    history[0].outcome = Refused;
    assert_rejected(history, observe_version(5), ResurrectedDocument);
}

#[test]
fn accepts_late_update_but_rejects_its_second_application() {
    let mut history = build_sequence(&[
        put_documents(1, 5),
        put_documents(1, 9),
        observe_version(9),
        observe_version(5),
        delete_documents(1),
        observe_version(0),
    ]);
    history[0].outcome = Unknown;
    assert_rejected(history, observe_version(5), ResurrectedDocument);
}

#[test]
fn rejects_wrong_page_total() {
    let build_page = |count| Access::Page { filter: ALL, documents: 1, count: Some(count) };
    assert_rejected(
        build_sequence(&[put_documents(0b111, 5), build_page(3)]),
        build_page(4),
        WrongCount,
    );
}

#[test]
fn rejects_pages_that_omit_a_document_that_always_matched() {
    let mut history = build_sequence(&[
        put_documents(0b111, 5),
        delete_documents(1),
        put_documents(1, 9),
        delete_documents(0b10),
    ]);
    history.push(build_operation(
        7,
        100,
        Succeeded,
        Access::Omitted { filter: ALL, documents: 0b011 },
    ));
    assert_rejected(history, Access::Omitted { filter: ALL, documents: 0b111 }, MissingDocument);
}

#[test]
fn delete_wins_over_import_only_if_it_ends_after_the_import_starts() {
    let import = Access::Import(Update { version: Version(5), puts: 0b11, deletes: 0 });
    let mut history =
        build_sequence(&[delete_documents(1), observe_matches(0), import, observe_matches(0b10)]);
    assert_eq!(list_violations(&history), [MissingDocument]);
    history[2].start_micros = 0;
    assert_eq!(list_violations(&history), []);
}

#[test]
fn delete_during_an_import_wins_although_a_later_put_loses_but_not_conversely() {
    let is_valid = |[first, second]: [Access; 2], documents, version| {
        let import = Access::Import(Update { version: Version(5), puts: 0b11, deletes: 0 });
        let reads = [observe_matches(documents), observe_version(version)];
        let mut history = build_sequence(&[first, second, import, reads[0], reads[1]]);
        history[2].start_micros = 0;
        list_violations(&history).is_empty()
    };
    let (delete, put) = (delete_documents(0b10), put_documents(0b01, 6));
    assert!(is_valid([delete, put], 0b01, 5));
    assert!(!is_valid([put, delete], 0b11, 6));
}

#[test]
fn rejects_content_with_a_flipped_byte() {
    let mut content = Version(7).generate_content(3);
    assert_eq!(Version::identify_content(&content, 3), Some(Version(7)));
    *content.last_mut().unwrap() ^= 1;
    assert_eq!(Version::identify_content(&content, 3), None);

    let mut history = build_sequence(&[observe_version(0)]);
    history[0].defect = Some("unknown content".into());
    assert_eq!(list_violations(&history), [InvalidReply]);
}

#[test]
fn finds_one_violation_after_many_concurrent_operations() {
    let mut generator = SmallRng::seed_from_u64(1);
    let mut versions = [Version::ABSENT; GROUP_SIZE];
    let mut history = Vec::new();
    for sequence in 10..100_000 {
        let access = if generator.random_bool(0.3) {
            let puts = generator.random::<u32>() & generator.random::<u32>();
            iterate_bits(puts).for_each(|document| versions[document] = Version(sequence));
            put_documents(puts, sequence)
        } else {
            let filter = Filter { required: 1 << generator.random_range(0..16), ..ALL };
            Access::Matches { filter, documents: filter.find_matches(&versions) }
        };
        let time = u64::from(sequence) * 10;
        let (start, end) =
            (time - generator.random_range(0..30), time + generator.random_range(0..30));
        history.push(build_operation(start, end, Succeeded, access));
    }
    history.push(build_operation(2_000_000, 2_000_001, Succeeded, observe_matches(u32::MAX)));
    assert_rejected(history, observe_matches(u32::MAX - 1), MissingDocument);
}
