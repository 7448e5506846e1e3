//! Each test gives the checker a valid history, then the same history with another last reply.

use super::checker::{Operation, find_violation};
use super::model::Action::*;
use super::model::Caller::{Admin, User};
use super::model::Reply::*;
use super::model::{self, Action, Reply, get_backup_document};
use crate::checker::ViolationKind::{self, *};

const RESTORE: Action = Restore(None);
const USER_SEARCH: Action = Search { caller: User, needs_label: false };
const GET_LABELED: Action = Get { caller: Admin, index: 0 };
const DELETE_LABELED: Action = Delete { caller: Admin, index: 0 };
const UNLABELED_MATCHES: Reply = Matches([false, false, true, true]);

/// Returns `writes`, each acknowledged after a retry, and then `rest`, at intervals of 10 µs.
fn build_history(writes: &[Action], rest: &[(Action, Reply)]) -> Vec<Operation> {
    let requests = writes.iter().map(|&write| (write, Applied)).chain(rest.iter().copied());
    let operations =
        requests.zip((0..).step_by(10)).map(|((action, reply), start_micros)| Operation {
            action,
            start_micros,
            end_micros: start_micros + 5,
            reply: Some(reply),
            gateways: vec![0, 1],
        });
    operations.collect()
}

#[track_caller]
fn assert_rejected(mut history: Vec<Operation>, planted: Reply, expected: ViolationKind) {
    assert_eq!(find_violation(&history).map(|violation| violation.description), None);
    history.last_mut().unwrap().reply = Some(planted);
    assert_eq!(find_violation(&history).map(|violation| violation.kind), Some(expected));
}

#[test]
fn rejects_change_by_query_that_applies_after_its_retry() {
    let document = model::Document { version: 1, has_label: false };
    let put = Put { caller: Admin, index: 0, document };
    for (change, planted) in [
        (DeleteByQuery { expected_count: 4 }, NotFound),
        (
            LabelByQuery { has_label: true },
            Document(model::Document { has_label: true, ..document }),
        ),
    ] {
        let history = build_history(
            &[RESTORE, ReleaseHold, change, put],
            &[(GET_LABELED, Document(document))],
        );
        assert_rejected(history, planted, LateWrite);
    }
}

#[test]
fn rejects_label_that_returns_after_its_removal_during_a_change_by_query_or_a_restore() {
    let (get, unlabeled) = (Get { caller: Admin, index: 2 }, get_backup_document(2));
    let labeled = Document(model::Document { has_label: true, ..unlabeled });
    let [add, remove] = [true, false].map(|has_label| Label { index: 2, has_label });
    for writes in [[RESTORE, LabelByQuery { has_label: true }], [add, RESTORE]] {
        let writes = [[RESTORE, ReleaseHold], writes].concat();
        let rest = [(get, labeled), (remove, Applied), (get, Document(unlabeled))];
        let mut history = build_history(&writes, &rest);
        history[3].end_micros = history[5].end_micros + 1;
        assert_rejected(history, labeled, LateWrite);
    }
}

#[test]
fn accepts_unacknowledged_write_at_any_later_time_but_only_once() {
    let stored = (GET_LABELED, Document(get_backup_document(0)));
    let rest = [stored, (GET_LABELED, NotFound), (RESTORE, Applied), stored];
    let mut history = build_history(&[RESTORE, ReleaseHold, DELETE_LABELED], &rest);
    history[2].reply = None;
    assert_rejected(history, NotFound, LateWrite);
}

#[test]
fn rejects_access_past_a_wall() {
    for (action, valid, planted, expected) in [
        (USER_SEARCH, UNLABELED_MATCHES, Matches([true; 4]), ReadPastWall),
        (Get { caller: User, index: 0 }, NotFound, Document(get_backup_document(0)), ReadPastWall),
        (Delete { caller: User, index: 0 }, Forbidden, Applied, WritePastWall),
    ] {
        assert_rejected(
            build_history(&[RESTORE, ReleaseHold], &[(action, valid)]),
            planted,
            expected,
        );
    }
}

#[test]
fn rejects_restored_documents_that_precede_their_wall_or_hold() {
    for valid in [Matches([false; 4]), Matches([false, false, false, true]), UNLABELED_MATCHES] {
        let mut history = build_history(&[RESTORE], &[(USER_SEARCH, valid)]);
        history[0].end_micros = 100;
        assert_rejected(history, Matches([true; 4]), ReadPastWall);
    }
    let reads = [(GET_LABELED, Document(get_backup_document(0))), (ListHolds, Exists(true))];
    let mut history = build_history(&[RESTORE], &reads);
    history[0].end_micros = 100;
    assert_rejected(history, Exists(false), IgnoredHold);
}

#[test]
fn rejects_deletion_or_relabeling_under_a_hold() {
    for write in
        [DELETE_LABELED, DeleteByQuery { expected_count: 4 }, LabelByQuery { has_label: false }]
    {
        assert_rejected(build_history(&[RESTORE], &[(write, OnHold)]), Applied, IgnoredHold);
    }
}

#[test]
fn concurrent_delete_may_precede_a_hold_unless_its_document_was_read_afterwards() {
    for (observed, valid) in [(NotFound, Applied), (Document(get_backup_document(0)), OnHold)] {
        let rest = [(GET_LABELED, observed), (DELETE_LABELED, valid)];
        let mut history = build_history(&[RESTORE, ReleaseHold, PlaceHold], &rest);
        history[4].start_micros = history[2].start_micros;
        assert!(find_violation(&history).is_none());
        if valid == OnHold {
            assert_rejected(history, Applied, IgnoredHold);
        }
    }
}

#[test]
fn rejects_key_or_hold_that_a_restore_revives() {
    for (action, valid, planted, expected) in [
        (UseKey, Unauthorized, Exists(true), RevivedKey),
        (ListHolds, Exists(false), Exists(true), RevivedHold),
        (DELETE_LABELED, Applied, OnHold, RevivedHold),
    ] {
        let history =
            build_history(&[RESTORE, RevokeKey, ReleaseHold, RESTORE], &[(action, valid)]);
        assert_rejected(history, planted, expected);
    }
}
