//! Documents that are deleted after the `add` that stored them was interrupted.

use std::fs;

use crate::drives::{
    create_writer, format_connection_options, move_path, run_commands, start_with_files,
    write_files,
};
use crate::harness::Cluster;
use crate::request_proxy::run_through_proxy;
use crate::sync_evidence::interrupt_after_first_upload;

/// Returns a new cluster with a backup of `cluster`, whose log remembers none of its requests, and
/// the options with which a command reaches it.
fn restore_into_new_cluster(cluster: &Cluster) -> (Cluster, String) {
    let key_path = cluster.get_path(".local/share/sealdex/local/master.key");
    let restored =
        Cluster::start_with_options(&format!("--servers 3 --master-key {}", key_path.display()));
    let options = format_connection_options(&restored);
    run_commands(cluster, &["backup all.backup", &format!("restore all.backup {options}")]);
    (restored, options)
}

#[test]
fn another_api_key_keeps_the_document_deleted() {
    let cluster = start_with_files(&["d/a", "d/b"]);
    let writer = create_writer(&cluster, "nightly");
    interrupt_after_first_upload(&cluster, "add d");
    run_commands(&cluster, &["delete d/a"]);
    for _ in 0..2 {
        run_commands(&cluster, &[&format!("add d --sync --delete {writer}")]);
        assert_eq!(cluster.search_ids("lease"), ["d/b"]);
    }
}

#[test]
fn moved_file_is_refused_only_if_its_upload_had_applied() {
    let cluster = start_with_files(&["d/open/a", "d/open/b"]);
    interrupt_after_first_upload(&cluster, "add d");
    run_commands(&cluster, &["delete d/open/a"]);
    move_path(&cluster, "d/open", "d/closed");
    for _ in 0..2 {
        let expected =
            ["d/closed/a: an interrupted command may have stored it", "1 file could not"];
        cluster.run_command("add d --sync").assert_failure(&expected);
        assert_eq!(cluster.search_ids("lease"), ["d/closed/b"]);
    }
    run_commands(&cluster, &["add d/closed/a", "delete d/closed/a", "add d --sync"]);
    assert_eq!(cluster.search_ids("lease"), ["d/closed/b"]);
}

#[test]
fn forgotten_outcomes_fail_only_the_files_of_the_started_block() {
    let paths = Vec::from_iter((0..131).map(|index| format!("d/{index:03}")));
    let paths = Vec::from_iter(paths.iter().map(String::as_str));
    let cluster = start_with_files(&paths);
    interrupt_after_first_upload(&cluster, "add d");
    run_commands(&cluster, &["delete d/000"]);
    let (restored, options) = restore_into_new_cluster(&cluster);
    let expected = ["d/000: an interrupted command may have stored it", "128 files could not"];
    cluster.run_command(&format!("add d --sync {options}")).assert_failure(&expected);
    assert_eq!(restored.search_ids("lease"), paths[128..]);
    run_commands(
        &cluster,
        &[&format!("add {} {options}", paths[..128].join(" ")), &format!("add d --sync {options}")],
    );
}

#[test]
fn upload_that_certainly_failed_leaves_no_doubt() {
    let cluster = start_with_files(&["d/a"]);
    let path = cluster.get_path("d/a");
    let modification_time = path.metadata().unwrap().modified().unwrap();
    let output = run_through_proxy(&cluster, "add d", |request| {
        if request.starts_with("POST /v1/added-files/insert") {
            cluster.write_file("d/a", "saved meanwhile");
        }
        true
    });
    output.assert_failure(&["it has changed during this command"]);
    write_files(&cluster, &["d/a"]);
    fs::File::open(path).unwrap().set_modified(modification_time).unwrap();
    let (restored, options) = restore_into_new_cluster(&cluster);
    run_commands(&cluster, &[&format!("add d --sync {options}")]);
    assert_eq!(restored.search_ids("lease"), ["d/a"]);
}
