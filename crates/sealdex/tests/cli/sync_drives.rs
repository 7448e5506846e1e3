//! A drive keeps its files, its rules and its deletions on another host, mount point or volume.

use std::fs;
use std::os::unix::fs::symlink;

use serde_json::json;

use crate::drives::{create_writer, move_path, run_commands, start_with_files, write_files};
use crate::harness::Cluster;

const SYNC: &str = "add d --sync --delete";
const SET_WALL: &str = "wall set w --deny client:acme --person ann";

/// Gives `directory` the marker that another host wrote for its `/srv/`.
pub fn write_foreign_marker(cluster: &Cluster, directory: &str) {
    let marker = json!({"format": 1, "drive": "job-1:/srv/"});
    cluster.write_file(&format!("{directory}/.sealdex-drive"), marker.to_string());
}

/// Makes the cluster believe that only other hosts have seen its drives.
pub fn change_host(cluster: &Cluster) {
    let key = fs::read_to_string(cluster.manifest["api_key_file"].as_str().unwrap()).unwrap();
    let url = format!("http://{}/v1/drives", cluster.get_gateway_address(0));
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    for drive in cluster.get_json("drive list --json")["drives"].as_array_mut().unwrap() {
        for location in drive["locations"].as_array_mut().unwrap() {
            location["host"] = json!("former-host");
        }
        let request = async { client.post(&url).bearer_auth(key.trim()).json(drive).send().await };
        runtime.block_on(request).unwrap().error_for_status().unwrap();
    }
}

/// Starts with `d`, a link to `v1`, whose drive has the name that another host gave it.
fn start_with_linked_drive(options: &str) -> Cluster {
    let cluster = start_with_files(&["v1/acme/a", "v1/acme/b", "v1/beta/c", "v1/beta/vanished"]);
    symlink("v1", cluster.get_path("d")).unwrap();
    write_foreign_marker(&cluster, "v1");
    run_commands(&cluster, &[&format!("add d {options}"), SET_WALL]);
    cluster
}

fn change_volume_and_host(cluster: &Cluster) {
    move_path(cluster, "v1", "v2");
    fs::remove_file(cluster.get_path("d")).unwrap();
    symlink("v2", cluster.get_path("d")).unwrap();
    change_host(cluster);
}

#[test]
fn rule_labels_a_new_file_after_a_change_of_the_volume_and_the_host() {
    let cluster = start_with_linked_drive("--path-labels {client}");
    change_volume_and_host(&cluster);
    write_files(&cluster, &["d/acme/new"]);
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("client:acme"), ["d/acme/a", "d/acme/b", "d/acme/new"]);
}

#[test]
fn directory_requires_its_label_after_a_change_of_the_volume_and_the_host() {
    let cluster = start_with_linked_drive("");
    run_commands(&cluster, &["label d/acme/a d/acme/b --add client:acme"]);
    change_volume_and_host(&cluster);
    write_files(&cluster, &["d/acme/new"]);
    cluster.run_command(SYNC).assert_failure(&["`sealdex add d/acme/new --keyword client:acme`"]);
    assert!(cluster.search_ids("new").is_empty());
}

#[test]
fn deletions_hold_after_a_change_of_the_volume_and_the_host() {
    let cluster = start_with_linked_drive("");
    run_commands(&cluster, &["delete d/acme/a"]);
    fs::remove_file(cluster.get_path("d/beta/vanished")).unwrap();
    change_volume_and_host(&cluster);
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("lease"), ["d/acme/b", "d/beta/c"]);
}

#[test]
fn every_spelling_and_mount_point_gives_the_first_ids() {
    let cluster = start_with_files(&["d/a", "d/sub/b"]);
    run_commands(&cluster, &["add ./d", SYNC]);
    move_path(&cluster, "d", "mnt/e");
    write_files(&cluster, &["mnt/e/sub/c", "mnt/e/single"]);
    let output = cluster.run_command("add mnt/e/sub mnt/e/single");
    assert!(output.stderr.contains("start with \"./d/sub/\""), "{}", output.stderr);
    assert_eq!(cluster.search_ids("lease"), ["./d/a", "./d/single", "./d/sub/b", "./d/sub/c"]);
    assert!(cluster.run_command("drive list").assert_success().contains("/mnt/e/"));
}

#[test]
fn missing_marker_fails_until_the_directory_is_attached() {
    for is_other_host in [false, true] {
        let cluster = start_with_files(&["d/a", "d/deleted"]);
        run_commands(&cluster, &["add d --drive firm -k client:acme", "delete d/deleted"]);
        fs::remove_file(cluster.get_path("d/.sealdex-drive")).unwrap();
        if is_other_host {
            change_host(&cluster);
        }
        write_files(&cluster, &["d/new"]);
        for command in [SYNC, "add d/new"] {
            cluster.run_command(command).assert_failure(&["`sealdex drive attach ", "/d/ d`"]);
        }
        cluster.run_command("drive attach frim d").assert_failure(&["no drive has the name"]);
        run_commands(&cluster, &["drive attach firm d", SYNC]);
        assert_eq!(cluster.search_ids("client:acme"), ["d/a", "d/new"]);
    }
}

#[test]
fn other_directory_at_a_drives_former_path_gets_none_of_its_rules_or_deletions() {
    let cluster = start_with_files(&["d/a"]);
    run_commands(&cluster, &["add d -k client:acme"]);
    move_path(&cluster, "d", "archive");
    write_files(&cluster, &["d/b"]);
    cluster.run_command(SYNC).assert_failure(&["`sealdex drive attach --new d`"]);
    run_commands(&cluster, &["drive attach --new d", SYNC, "add archive --sync --delete"]);
    assert_eq!(cluster.search_ids("client:acme"), ["d/a"]);
    assert_eq!(cluster.search_ids("lease"), ["d/a", "d/b"]);
}

#[test]
fn copy_of_a_drive_fails_and_deletes_nothing() {
    let cluster = start_with_files(&["d/a", "d/b", "copy/a"]);
    run_commands(&cluster, &[SYNC]);
    fs::copy(cluster.get_path("d/.sealdex-drive"), cluster.get_path("copy/.sealdex-drive"))
        .unwrap();
    cluster.run_command("add copy --sync --delete").assert_failure(&["has the same marker"]);
    run_commands(&cluster, &["drive attach --new copy", "add copy --sync --delete", SYNC]);
    assert_eq!(cluster.search_ids("lease"), ["copy/a", "d/a", "d/b"]);
}

#[test]
fn nested_drive_can_be_renamed_copied_and_removed_like_any_directory() {
    let cluster = start_with_files(&["d/hr/a", "d/hr/b", "d/other"]);
    run_commands(&cluster, &["add d/hr -k team:hr", SYNC, "label d/hr/a --add tag:1"]);
    move_path(&cluster, "d/hr", "d/people");
    write_files(&cluster, &["d/people/new", "d/copy/c"]);
    let markers =
        ["d/people/.sealdex-drive", "d/copy/.sealdex-drive"].map(|path| cluster.get_path(path));
    fs::copy(&markers[0], &markers[1]).unwrap();
    run_commands(&cluster, &[SYNC, SYNC]);
    assert_eq!(cluster.search_ids("team:hr"), ["d/people/a", "d/people/b", "d/people/new"]);
    assert_eq!(cluster.search_ids("tag:1"), ["d/people/a"]);
    fs::remove_dir_all(cluster.get_path("d/people")).unwrap();
    cluster.run_command(SYNC).assert_failure(&["--expected-count 3"]);
    run_commands(&cluster, &[&format!("{SYNC} --expected-count 3")]);
    assert_eq!(cluster.search_ids("lease"), ["d/copy/c", "d/other"]);
}

#[test]
fn drive_of_another_host_inside_a_drive_gets_its_rules_and_vanishes_from_it() {
    let cluster = start_with_files(&["d/hr/a", "d/other"]);
    write_foreign_marker(&cluster, "d/hr");
    run_commands(&cluster, &["add d/hr", "add d --sync -k firm:x"]);
    assert_eq!(cluster.search_ids("firm:x"), ["d/hr/a", "d/other"]);
    fs::remove_dir_all(cluster.get_path("d/hr")).unwrap();
    cluster.run_command(SYNC).assert_failure(&["--expected-count 1"]);
    run_commands(&cluster, &[&format!("{SYNC} --expected-count 1"), SYNC]);
    assert_eq!(cluster.search_ids("lease"), ["d/other"]);
}

#[test]
fn files_that_were_added_from_another_path_before_any_marker_fail_the_new_drive() {
    let cluster = start_with_files(&["v1/a"]);
    symlink("v1", cluster.get_path("d")).unwrap();
    run_commands(&cluster, &["add d/a"]);
    assert!(!cluster.get_path("d/.sealdex-drive").exists());
    change_volume_and_host(&cluster);
    let output = cluster.run_command(SYNC);
    output.assert_failure(&["\"d/a\" came from"]);
    let command = output.stderr.split("`sealdex ").nth(1).unwrap().split('`').next().unwrap();
    run_commands(&cluster, &[command]);
    assert!(cluster.run_command(SYNC).assert_success().contains("Skipped 1 unchanged file"));
}

#[test]
fn dry_run_writes_no_marker_and_registers_no_drive() {
    let cluster = start_with_files(&["d/a"]);
    let plan = cluster.run_command("add d --sync --dry-run -k k:1").assert_success();
    assert!(plan.contains("would add: d/a (k:1)"), "{plan}");
    assert!(!cluster.get_path("d/.sealdex-drive").exists());
    assert_eq!(cluster.get_json("drive list --json")["drives"], json!([]));
}

#[test]
fn damaged_or_newer_marker_is_refused_by_name() {
    let cluster = start_with_files(&["d/a"]);
    for (marker, expected) in [("", "is damaged"), ("{\"format\": 2}", "marker format 2")] {
        cluster.write_file("d/.sealdex-drive", marker);
        cluster.run_command(SYNC).assert_failure(&[expected]);
    }
}

#[test]
fn restricted_key_adds_to_a_drive_but_cannot_synchronize_it() {
    let cluster = start_with_files(&["d/a"]);
    let writer = create_writer(&cluster, "ann");
    run_commands(&cluster, &["add ./d -k firm:x", SET_WALL]);
    write_files(&cluster, &["d/b"]);
    for command in ["add d --sync", "add d/b --skip", "drive attach --new d"] {
        cluster.run_command(&format!("{command} {writer}")).assert_failure(&["no wall"]);
    }
    run_commands(&cluster, &[&format!("add d/b {writer}")]);
    assert_eq!(cluster.search_ids("firm:x"), ["./d/a", "./d/b"]);
}

#[test]
fn drive_option_keeps_the_rules_of_a_share_without_markers_on_another_host() {
    let cluster = start_with_files(&["d/clients/beta/a", "d/other"]);
    run_commands(&cluster, &["add d/clients --path-labels {client}", "add d --sync --drive share"]);
    move_path(&cluster, "d", "mnt");
    for directory in ["mnt", "mnt/clients"] {
        fs::remove_file(cluster.get_path(directory).join(".sealdex-drive")).unwrap();
    }
    change_host(&cluster);
    write_files(&cluster, &["mnt/clients/acme/new"]);
    run_commands(&cluster, &["add mnt --sync --delete --drive share"]);
    assert_eq!(cluster.search_ids("client:acme"), ["d/clients/acme/new"]);
    assert_eq!(cluster.search_ids("lease").len(), 3);
}

#[test]
fn earlier_snapshot_on_another_host_fails_until_it_is_attached() {
    let cluster = start_with_files(&["d/a", "snapshot/a"]);
    run_commands(&cluster, &["add d --drive firm"]);
    let markers =
        ["d", "snapshot"].map(|directory| cluster.get_path(directory).join(".sealdex-drive"));
    fs::copy(&markers[0], &markers[1]).unwrap();
    write_files(&cluster, &["d/later"]);
    run_commands(&cluster, &[SYNC]);
    change_host(&cluster);
    cluster.run_command("add snapshot --sync --delete").assert_failure(&["an earlier copy"]);
    assert_eq!(cluster.search_ids("lease"), ["d/a", "d/later"]);
    run_commands(&cluster, &["drive attach firm snapshot", "add snapshot --sync --delete"]);
    assert_eq!(cluster.search_ids("lease"), ["d/a"]);
}
