//! Opens what each release stored. `scripts/create_fixture.py` made the fixtures,
//! which must never be regenerated with a later binary.

mod background_migration;
mod containers;
mod fifth_release;
mod file_entries;
mod fixture;
mod fourth_release;
mod grammars;
mod odd_documents;
#[path = "../cli/process.rs"]
mod process;
mod reindexing;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use fixture::{Fixture, Release};
use serde_json::{Value, json};

const FILE_IDS: [&str; 5] =
    ["files/long.txt", "files/notice.eml", "files/supply.txt", "files/unknown.bin", "late.txt"];

fn list_case_numbers() -> impl Iterator<Item = u32> {
    (1..90).chain(110..500).chain(501..1004)
}

fn list_ids(has_case: impl Fn(&u32) -> bool, file_ids: &[&str]) -> BTreeSet<String> {
    let case_ids = list_case_numbers().filter(has_case).map(|number| format!("case-{number}"));
    case_ids.chain(file_ids.iter().map(|&id| id.into())).collect()
}

fn assert_documents(fixture: &Fixture) {
    if fixture.release == Release::Third {
        odd_documents::assert_members(fixture);
    }
    let export = fixture.run_command(&["export"]);
    let documents = export.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let documents: BTreeMap<String, Value> =
        documents.map(|document| (document["id"].as_str().unwrap().into(), document)).collect();
    assert_eq!(export.lines().count(), documents.len());
    let plain_ids = documents.keys().filter(|id| !id.starts_with("odd/"));
    assert!(plain_ids.eq(&list_ids(|_| true, &FILE_IDS)));
    let released_export = fixture.read_file("export.jsonl");
    let is_member = |id: &&String| odd_documents::get_container_id(id) != *id;
    let member_count = documents.keys().filter(is_member).count();
    assert_eq!(released_export.lines().count(), documents.len() - member_count);
    // Its mailbox and its archive have two members each.
    assert_eq!(member_count, if fixture.release == Release::Third { 4 } else { 0 });
    for line in released_export.lines() {
        let expected: Value = serde_json::from_str(line).unwrap();
        let actual = &documents[expected["id"].as_str().unwrap()];
        for pointer in ["/keywords", "/text", "/file/name", "/file/content_base64"] {
            assert_eq!(actual.pointer(pointer), expected.pointer(pointer), "{}", expected["id"]);
        }
    }
    assert_eq!(
        documents["case-1003"]["keywords"],
        json!(["client:c1", "matter:m2", "version:unsealed"])
    );
    for id in FILE_IDS {
        assert_eq!(fixture.run_command(&["get", id]), fixture.read_file(id));
    }
}

fn assert_searches(fixture: &Fixture) {
    let assert_search = |arguments: &[&str], has_case: fn(&u32) -> bool, file_ids: &[&str]| {
        let output = fixture.run_command(&[&["search"], arguments].concat());
        let mut ids = Vec::from_iter(output.lines());
        ids.sort_unstable();
        assert_eq!(ids, Vec::from_iter(list_ids(has_case, file_ids)), "{arguments:?}");
    };
    assert_search(&["lease", "march"], |_| true, &[]);
    assert_search(&["version:imported"], |number| (110..995).contains(number), &[]);
    assert_search(&["version:sealed"], |&number| number < 90, &[]);
    assert_search(&["version:unsealed"], |&number| number >= 995, &[]);
    assert_search(&["client:c1", "matter:m1", "lease"], |number| number % 21 == 1, &[]);
    assert_search(&["force majeure"], |_| false, &FILE_IDS[..4]);
    assert_search(&["nestlé", "third-party"], |_| false, &["files/supply.txt"]);
    assert_search(&["counsel@example.com", "terminate"], |_| false, &["files/notice.eml"]);
    assert_search(&["müller", "client:c1"], |_| false, &["late.txt"]);
    assert_search(&["nestle", "third party", "supply"], |_| false, &["files/supply.txt"]);
    assert_search(&["from:counsel|to:counsel", "termin*"], |_| false, &["files/notice.eml"]);
    assert_search(&["leas*", "w/20", "march"], |_| true, &[]);

    let [walled, word, revoked] = ["walled", "word", "revoked"]
        .map(|name| format!("--api-key={}", fixture.read_file(&format!("{name}.key")).trim()));
    assert_search(&[&walled, "march"], |number| number % 3 == 0 && number % 7 != 1, &[]);
    assert_search(&[&word, "force majeure"], |_| false, &FILE_IDS[1..4]);
    let output = fixture.build_command(&["search", &revoked, "lease"]).output().unwrap();
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains("revoked")
    );
}

fn assert_dates_and_phrases(fixture: &Fixture) {
    let newest_first = fixture.run_command(&["search", "--sort=date", "date:2002..2012"]);
    assert_eq!(newest_first, "case-300\ncase-200\nfiles/notice.eml\n");
    // In the large segment, the run without a segment, the small segment and the tail.
    for number in [7, 44, 60, 1000] {
        let phrase = format!("number {number} ends in march");
        assert_eq!(fixture.run_command(&["search", &phrase]), format!("case-{number}\n"));
    }
    assert_eq!(fixture.run_command(&["search", "march ends"]), "");
}

fn assert_holds_groups_and_walls(fixture: &Fixture) {
    let (hold_texts, [or_hold, not_hold]) = match fixture.release {
        Release::Third => {
            (&["landlord OR carrier", "convenience \"not\" cause"][..], ["either", "quoted-not"])
        }
        _ => (
            &[
                "landlord or carrier",
                "convenience not cause",
                "the query of \"lower-case-or\" had a different meaning",
            ][..],
            ["lower-case-or", "lower-case-not"],
        ),
    };
    for (command, expected_texts) in [
        ("hold", &["matter:m2 client:c0"][..]),
        ("hold", hold_texts),
        ("group", &["litigation", "matter:m1"]),
        ("wall", &["conflict", "client:c2", "associate@example.com", "team", "litigation"]),
    ] {
        let list = fixture.run_command(&[command, "list"]);
        assert!(expected_texts.iter().all(|text| list.contains(text)), "{list}");
    }
    for (id, hold) in
        [("case-9", "labels"), ("files/supply.txt", or_hold), ("files/notice.eml", not_hold)]
    {
        let output = fixture.build_command(&["delete", id]).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && stderr.contains(hold), "{id}: {stderr}");
    }
    let key = format!("--api-key={}", fixture.read_file("person.key").trim());
    let output = fixture.run_command(&["search", &key, "march"]);
    let ids = BTreeSet::from_iter(output.lines().map(String::from));
    assert_eq!(ids, list_ids(|number| number % 3 != 2, &[]));
}

fn assert_released_data(fixture: &Fixture) {
    if fixture.release == Release::Fifth {
        return fifth_release::assert_released_data(fixture);
    }
    if fixture.release == Release::Fourth {
        fourth_release::assert_released_data(fixture);
        return containers::assert_expansion(fixture);
    }
    if fixture.release == Release::Third {
        odd_documents::assert_protection(fixture);
        odd_documents::assert_amounts(fixture);
    }
    assert_searches(fixture);
    if fixture.release != Release::First {
        assert_dates_and_phrases(fixture);
        assert_holds_groups_and_walls(fixture);
    }
    assert_documents(fixture);
}

fn check_upgrade(release: Release) {
    let mut fixture = Fixture::unpack(release);
    fixture.start_processes();
    fixture.wait_for_gateway();
    assert_released_data(&fixture);
    fixture.wait_for_reindexing();
    fixture.run_command(&["compact"]);
    fixture.run_command(&["verify"]);
    fixture.kill_processes();
    fixture.start_processes();
    fixture.wait_for_gateway();
    assert_released_data(&fixture);
    fixture.run_command(&["delete", "late.txt"]);
    assert_eq!(fixture.run_command(&["search", "müller"]), "");
}

fn check_crashes_during_upgrade(release: Release) {
    let mut fixture = Fixture::unpack(release);
    // From 4 ms to 2 s, so that some crash falls into each step on a fast and on a slow machine.
    for step in 0..19 {
        fixture.start_processes();
        std::thread::sleep(Duration::from_millis(4).mul_f64(2f64.sqrt().powi(step)));
        fixture.kill_processes();
    }
    fixture.start_processes();
    fixture.wait_for_gateway();
    assert_released_data(&fixture);
}

fn check_restore(release: Release) {
    let mut fixture = Fixture::unpack(release);
    fixture.replace_with_empty_cluster();
    fixture.start_processes();
    fixture.wait_for_gateway();
    fixture.run_command(match release {
        Release::First | Release::SecondWithChangingTerms => &["restore", "cluster.backup"],
        _ => &["restore", "base.backup", "cluster.backup"],
    });
    assert_released_data(&fixture);
    fixture.wait_for_reindexing();
    assert_released_data(&fixture);
}

#[test]
fn first_released_cluster_opens_whole_and_accepts_updates() {
    check_upgrade(Release::First);
}

#[test]
fn second_released_cluster_opens_whole_and_accepts_updates() {
    check_upgrade(Release::Second);
}

#[test]
fn third_released_cluster_opens_whole_and_accepts_updates() {
    check_upgrade(Release::Third);
}

#[test]
fn fourth_released_cluster_opens_whole_and_accepts_updates() {
    check_upgrade(Release::Fourth);
}

#[test]
fn fifth_released_cluster_opens_whole_and_accepts_updates() {
    check_upgrade(Release::Fifth);
}

#[test]
fn second_released_cluster_rotates_its_key_and_restores_its_old_backup() {
    let mut fixture = Fixture::unpack(Release::Second);
    let [master_key, next_key] = ["master.key", "next-master.key"]
        .map(|name| fixture.get_path("cluster/gateway-1").join(name));
    fixture.run_command(&["create-key", "cluster/gateway-1/next-master.key"]);
    fixture.start_processes();
    fixture.wait_for_gateway();
    fixture.run_command(&["rotate-key"]);
    std::fs::rename(&next_key, master_key).unwrap();
    fixture.kill_processes();
    fixture.start_processes();
    fixture.wait_for_gateway();
    assert_released_data(&fixture);
    fixture.run_command(&["verify"]);

    fixture.run_command(&["delete", "late.txt"]);
    std::fs::copy(fixture.get_path("cluster/master.key"), next_key).unwrap();
    fixture.kill_processes();
    fixture.start_processes();
    fixture.wait_for_gateway();
    // A hold stops a restore that would replace a later version.
    for hold in ["labels", "lower-case-or", "lower-case-not"] {
        fixture.run_command(&["hold", "release", hold]);
    }
    fixture.run_command(&["restore", "base.backup", "cluster.backup"]);
    assert_eq!(fixture.run_command(&["search", "restored:unreviewed"]), "late.txt\n");
    fixture.run_command(&["restore", "--trust-labels", "base.backup", "cluster.backup"]);
    assert_documents(&fixture);
}

#[test]
fn first_released_cluster_survives_crashes_during_its_migration() {
    check_crashes_during_upgrade(Release::First);
}

#[test]
fn second_released_cluster_survives_crashes_during_its_migration() {
    check_crashes_during_upgrade(Release::Second);
}

#[test]
fn third_released_cluster_survives_crashes_during_its_migration() {
    check_crashes_during_upgrade(Release::Third);
}

#[test]
fn fourth_released_cluster_survives_crashes_during_its_migration() {
    check_crashes_during_upgrade(Release::Fourth);
}

#[test]
fn first_released_backup_restores_into_a_new_cluster() {
    check_restore(Release::First);
}

#[test]
fn second_released_backup_restores_into_a_new_cluster() {
    check_restore(Release::Second);
}

#[test]
fn third_released_backup_restores_into_a_new_cluster() {
    check_restore(Release::Third);
}

#[test]
fn fourth_released_backup_restores_into_a_new_cluster() {
    check_restore(Release::Fourth);
}

#[test]
fn fifth_released_backup_restores_into_a_new_cluster() {
    check_restore(Release::Fifth);
}

#[test]
fn third_released_export_imports_into_a_new_cluster() {
    let mut fixture = Fixture::unpack(Release::Third);
    fixture.replace_with_empty_cluster();
    fixture.start_processes();
    fixture.wait_for_gateway();
    fixture.run_command(&["import", "export.jsonl"]);
    odd_documents::assert_amounts(&fixture);
    assert_dates_and_phrases(&fixture);
    assert_documents(&fixture);
}

#[test]
fn removal_of_a_released_group_removes_no_group_of_another_cluster() {
    let start_cluster = || {
        let mut fixture = Fixture::unpack(Release::Third);
        fixture.start_processes();
        fixture.wait_for_gateway();
        fixture
    };
    let source = start_cluster();
    source.run_command(&["group", "remove", "litigation"]);
    source.run_command(&["backup", "later.backup"]);
    let backup = std::fs::read(source.get_path("later.backup")).unwrap();
    drop(source);

    let target = start_cluster();
    std::fs::write(target.get_path("later.backup"), backup).unwrap();
    let (stdout, stderr) = target.capture_output(&["restore", "later.backup"]);
    assert!(target.run_command(&["group", "list"]).contains("litigation"));
    assert!(stderr.contains("not whether it is this cluster's"), "{stdout}{stderr}");
}

#[test]
fn released_backup_revives_no_key_that_was_revoked_before_the_upgrade() {
    // The released cluster, and new ones that know of the revocation only from a backup.
    let mut upgraded_backup = Vec::new();
    for earlier_files in [&[][..], &["upgraded.backup"], &["base.backup", "cluster.backup"]] {
        let mut fixture = Fixture::unpack(Release::Second);
        if !earlier_files.is_empty() {
            fixture.replace_with_empty_cluster();
        }
        fixture.start_processes();
        fixture.wait_for_gateway();
        let backup_path = fixture.get_path("upgraded.backup");
        if earlier_files.is_empty() {
            fixture.run_command(&["backup", "upgraded.backup"]);
            upgraded_backup = std::fs::read(backup_path).unwrap();
        } else {
            std::fs::write(backup_path, &upgraded_backup).unwrap();
            fixture.run_command(&[&["restore"], earlier_files].concat());
        }
        // A hold stops a restore that would replace a later version.
        for hold in ["labels", "lower-case-or", "lower-case-not"] {
            fixture.run_command(&["hold", "release", hold]);
        }
        let keys = fixture.run_command(&["api-key", "list"]);
        let (_, warnings) = fixture.capture_output(&["restore", "base.backup"]);
        assert_eq!(fixture.run_command(&["api-key", "list"]), keys, "{earlier_files:?}");
        assert!(keys.contains("walled") && !keys.contains("revoked"), "{keys}");
        assert!(warnings.contains("API key with the name \"revoked\""), "{warnings}");
    }
}
