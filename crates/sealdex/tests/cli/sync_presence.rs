//! `add --sync` probes where a file is, and reads what it has not seen.

use crate::deletions::build_zip;
use crate::request_proxy::run_with_action;
use crate::shell::{run_script, start_with_wall, try_script, upload_file};

const SYNC: &str = "sealdex add d --sync --delete";

#[test]
fn file_that_is_listed_at_its_old_and_its_new_path_is_moved() {
    let cluster = start_with_wall();
    let script = format!(
        "write d/a/x advice; write d/a/y menu; {SYNC}; sealdex label d/a/x --add tag:1
        mkdir d/b; ln d/a/x d/b/x"
    );
    run_script(&cluster, &script);
    let remove_file = || _ = run_script(&cluster, "rm d/a/x");
    run_with_action(&cluster, "add d --sync", "POST /v1/file-entries/find", remove_file)
        .assert_success();
    assert_eq!(cluster.search_ids("advice tag:1"), ["d/b/x"]);
}

#[test]
fn file_that_leaves_an_unreadable_directory_fails_until_that_is_readable() {
    let cluster = start_with_wall();
    let script = format!(
        "write volume/x advice; write volume/y menu; write d/z form; ln -s ../volume d/a; {SYNC}
        sealdex label d/a/x --add tag:1; mv volume/x d/x; mv volume unmounted"
    );
    run_script(&cluster, &script);
    try_script(&cluster, SYNC).assert_failure(&["failed: d/x", "cannot be read"]);
    run_script(&cluster, &format!("mv unmounted volume; {SYNC}"));
    assert_eq!(cluster.search_ids("advice"), ["d/x"]);
    assert_eq!(cluster.search_ids("tag:1"), ["d/x"]);
}

#[test]
fn files_that_are_swapped_between_separately_synchronized_directories_keep_their_labels() {
    let cluster = start_with_wall();
    let script = "write d/a/x first; write d/b/x second; sealdex add d --sync
        sealdex label d/a/x --add tag:1; sealdex label d/b/x --add tag:2
        mv d/a/x x; mv d/b/x d/a/x; mv x d/b/x; sealdex add d/a --sync; sealdex add d/b --sync";
    run_script(&cluster, script);
    assert_eq!(cluster.search_ids("first tag:1 -tag:2"), ["d/b/x"]);
    assert_eq!(cluster.search_ids("second tag:2 -tag:1"), ["d/a/x"]);
}

#[test]
fn directory_that_leaves_a_link_at_its_old_path_is_renamed() {
    let cluster = start_with_wall();
    let script = format!(
        "write d/old/x advice; write d/old/y draft; write d/z menu; {SYNC}
        sealdex add d/old -k matter:7; sealdex label d/old/x d/old/y --add tag:1
        mv d/old d/new; ln -s new d/old; write d/new/y edited; {SYNC}
        rm d/old; write d/new/w notice; {SYNC}"
    );
    run_script(&cluster, &script);
    assert_eq!(cluster.search_ids("tag:1"), ["d/new/x", "d/new/y"]);
    assert_eq!(cluster.search_ids("matter:7"), ["d/new/w", "d/new/x", "d/new/y"]);
}

#[test]
fn copy_of_a_member_of_a_new_walled_archive_gets_its_label() {
    let cluster = start_with_wall();
    let script = "write d/hr/a policy; write d/open/b menu; write d/plain lunch
        sealdex add d --public; sealdex add d/hr -k team:hr; write d/open/c grievance; write d/open/b appeal";
    run_script(&cluster, script);
    cluster.write_file("d/hr/1.zip", build_zip(&[("c", b"grievance\n"), ("b", b"appeal\n")]));
    run_script(&cluster, SYNC);
    assert_eq!(cluster.search_ids("grievance team:hr"), ["d/hr/1.zip!/c", "d/open/c"]);
    assert_eq!(cluster.search_ids("appeal team:hr"), ["d/hr/1.zip!/b", "d/open/b"]);

    // A large listing is planned in partitions.
    let texts = Vec::from_iter((0..12).map(|number| format!("notice {number}")));
    texts.iter().for_each(|text| cluster.write_file(&format!("d/new/{text}"), text));
    let members = Vec::from_iter(texts.iter().map(|text| (&**text, text.as_bytes())));
    cluster.write_file("d/hr/2.zip", build_zip(&members));
    run_script(&cluster, &format!("{SYNC} --max-planned-files 1"));
    assert_eq!(cluster.search_ids("notice team:hr").len(), 24);
}

#[test]
fn file_whose_document_was_stored_again_without_a_source_is_no_deleted_one() {
    let cluster = start_with_wall();
    run_script(&cluster, &format!("write d/a lease; write d/b menu; {SYNC}"));
    assert_eq!(upload_file(&cluster, None, ("d/a", "lease\n"), &[("keyword", "team:hr")]), 200);
    run_script(&cluster, &format!("mv d/a d/signed; {SYNC}"));
    assert_eq!(cluster.search_ids("lease team:hr"), ["d/a", "d/signed"]);
}

#[test]
fn document_that_is_deleted_right_after_a_bulk_import_stays_deleted() {
    let (cluster, other) = (start_with_wall(), start_with_wall());
    cluster.write_file("d/large", "treatise ".repeat(40_000));
    run_script(&cluster, "write d/a medical; sealdex add d; sealdex export all.jsonl");
    let options = crate::drives::format_connection_options(&other).replace('\n', "");
    let script = format!(
        "sealdex import all.jsonl {options}; sealdex delete d/a {options}; {SYNC} {options}"
    );
    run_script(&cluster, &script);
    assert!(other.search_ids("medical").is_empty());
}

#[test]
fn chain_and_cycle_of_more_moves_than_one_request_takes_keep_their_documents() {
    const FILE_COUNT: usize = 1050;
    let cluster = start_with_wall();
    (1..=FILE_COUNT)
        .for_each(|number| cluster.write_file(&format!("d/{number}"), format!("p{number}")));
    run_script(&cluster, &format!("{SYNC}; sealdex label d/500 --add tag:1"));
    let shift_files = |numbers: std::ops::RangeInclusive<usize>| {
        for number in numbers {
            crate::drives::move_path(
                &cluster,
                &format!("d/{number}"),
                &format!("d/{}", number - 1),
            );
        }
    };
    shift_files(1..=FILE_COUNT);
    run_script(&cluster, SYNC);
    assert_eq!(cluster.search_ids("p500 tag:1"), ["d/499"]);

    run_script(&cluster, &format!("mv d/0 d/{FILE_COUNT}"));
    shift_files(1..=FILE_COUNT);
    run_script(&cluster, SYNC);
    assert_eq!(cluster.search_ids("p500 tag:1"), ["d/498"]);
    assert_eq!(cluster.search_ids("p1"), [format!("d/{}", FILE_COUNT - 1)]);
    assert_eq!(cluster.search_ids("p*").len(), FILE_COUNT);
}
