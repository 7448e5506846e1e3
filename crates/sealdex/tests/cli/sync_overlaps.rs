//! A command that overlaps another one undoes nothing with what it has read earlier.

use crate::request_proxy::{run_through_proxy, run_with_action};
use crate::shell::{post_json, run_script, start_with_wall};

#[test]
fn slower_command_does_not_turn_a_vanished_file_into_a_deleted_one() {
    let cluster = start_with_wall();
    run_script(&cluster, "write d/a lease; write d/b menu; sealdex add d --sync; mv d/a a");
    let (mut has_found_entries, mut has_overlapped) = (false, false);
    run_through_proxy(&cluster, "add d --sync", |request| {
        has_found_entries |= request.starts_with("POST /v1/file-entries/find");
        if has_found_entries
            && !has_overlapped
            && request.starts_with("POST /v1/file-entries/commit")
        {
            run_script(&cluster, "sealdex add d --sync --delete");
            has_overlapped = true;
        }
        true
    });
    assert!(has_overlapped && cluster.search_ids("lease").is_empty());
    run_script(&cluster, "mv a d/a; sealdex add d --sync");
    assert_eq!(cluster.search_ids("lease"), ["d/a"]);
}

#[test]
fn slower_command_lowers_no_counter() {
    let cluster = start_with_wall();
    run_script(&cluster, "write d/fast/a lease; write d/slow/b menu; sealdex add d");
    let get_drive = || cluster.get_json("drive list --json")["drives"][0].take();
    let stale_drive = get_drive();
    let synchronize = || _ = run_script(&cluster, "sealdex add d/fast --sync");
    run_with_action(&cluster, "add d/slow --sync", "POST /v1/file-entries/list", synchronize)
        .assert_success();
    let drive = get_drive();
    assert_eq!(drive["directory_sync_counts"].as_array().unwrap().len(), 2);
    assert_eq!(post_json(&cluster, None, "/v1/drives", &stale_drive), 200);
    assert_eq!(get_drive(), drive);
}
