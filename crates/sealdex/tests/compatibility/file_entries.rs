//! The deletions and labels that the fingerprints of d5e956bc record. The drive is unpacked under
//! another path than it had then.

use std::fs;

use crate::fixture::{Fixture, Release};

/// Returns the IDs that have `phrase` after a synchronization, whose failures do not matter here.
fn synchronize_drive(fixture: &Fixture) -> impl Fn(&str) -> Vec<String> {
    fixture.build_command(&["add", "drive", "--sync"]).output().unwrap();
    |phrase| {
        let output = fixture.run_command(&["search", "--query", &format!("\"{phrase}\"")]);
        let mut ids = Vec::from_iter(output.lines().map(str::to_owned));
        ids.sort();
        ids
    }
}

/// Gives the directory the name that it had, by which the paths of its files are known.
fn attach_released_drive(fixture: &Fixture) {
    let export = fixture.read_file("export.jsonl");
    let start = export
        .split("drive/notice.txt")
        .find_map(|text| text.rsplit_once(r#""source":""#).filter(|(_, rest)| !rest.contains('"')));
    fixture.run_command(&["drive", "attach", &format!("{}drive/", start.unwrap().1), "drive"]);
}

fn assert_deletions_hold(fixture: &Fixture) {
    let get_path = |name: &str| fixture.get_path(&format!("drive/{name}"));
    fs::rename(get_path("clients/Beta/audit/deleted.txt"), get_path("moved.txt")).unwrap();
    // A synchronization removed or renamed the documents of these bytes, so nobody has deleted them.
    fs::write(get_path("returned.txt"), "A draft whose file was removed.").unwrap();
    fs::copy(get_path("clients/Acme/lease/new-name.txt"), get_path("copy.txt")).unwrap();
    let search_ids = synchronize_drive(fixture);
    assert_eq!(search_ids("whose document was deleted"), [""; 0]);
    assert_eq!(search_ids("whose file was removed"), ["drive/returned.txt"]);
    assert_eq!(
        search_ids("whose file was renamed"),
        ["drive/clients/Acme/lease/new-name.txt", "drive/copy.txt"]
    );
}

fn restore_into_new_cluster(fixture: &mut Fixture, backups: &[&str]) {
    fixture.kill_processes();
    fixture.replace_with_empty_cluster();
    fixture.start_processes();
    fixture.wait_for_gateway();
    fixture.run_command(&[&["restore"], backups].concat());
}

#[test]
fn released_deletions_hold_after_the_upgrade() {
    let mut fixture = Fixture::unpack(Release::Fourth);
    fixture.start_processes();
    fixture.wait_for_gateway();
    fixture.run_command(&["backup", "unconverted.backup"]);
    attach_released_drive(&fixture);
    // The name of a deleted walled file is all that an edited version shares with it.
    fs::write(fixture.get_path("drive/deleted.txt"), "An edited report.").unwrap();
    assert_deletions_hold(&fixture);
    assert_eq!(fixture.run_command(&["search", "--query", "\"edited report\""]), "");

    let deleted_id = "drive/clients/Acme/lease/deleted.txt";
    // It may have got a walled label after the release had recorded its labels.
    fixture.assert_failure(&["add", deleted_id], "--allow-missing-labels");
    fixture.run_command(&["add", deleted_id, "--allow-missing-labels"]);
    assert_eq!(synchronize_drive(&fixture)("whose document was deleted"), [deleted_id]);

    restore_into_new_cluster(&mut fixture, &["unconverted.backup"]);
    attach_released_drive(&fixture);
    let search_ids = synchronize_drive(&fixture);
    assert_eq!(search_ids("whose document was deleted"), [""; 0]);
    // This file is older than the restore, so it may be an edited version of the one that has moved.
    assert_eq!(search_ids("whose file was removed"), [""; 0]);
    fixture.run_command(&["add", "drive/returned.txt"]);
    assert_eq!(search_ids("whose file was removed"), ["drive/returned.txt"]);
}

#[test]
fn released_deletions_hold_through_a_released_backup_and_a_new_one() {
    let mut fixture = Fixture::unpack(Release::Fourth);
    restore_into_new_cluster(&mut fixture, &["base.backup", "cluster.backup"]);
    fixture.run_command(&["backup", "converted.backup"]);
    restore_into_new_cluster(&mut fixture, &["converted.backup"]);
    // As another drive, it shares only the bytes of its files with the released one.
    fixture.run_command(&["drive", "attach", "--new", "drive"]);
    assert_deletions_hold(&fixture);
}
