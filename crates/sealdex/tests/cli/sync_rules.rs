//! A rule follows its directory's marker or content, and no other directory.

use serde_json::json;

use crate::shell::{list_advised_commands, post_json, run_script, start_with_wall, try_script};
use crate::sync_drives::{change_host, write_foreign_marker};

const SYNC: &str = "sealdex add d --sync --delete";

#[test]
fn empty_directory_keeps_its_walled_rule_by_its_marker_or_else_fails_new_files() {
    let cluster = start_with_wall();
    let script = format!(
        "write d/menu lunch; mkdir d/hr d/acme
        sealdex add d/hr -k team:hr; sealdex add d --public; sealdex add d/acme -k client:acme
        mv d/hr d/people; write d/people/a grievance; {SYNC}
        write d/forms/b form; {SYNC}"
    );
    run_script(&cluster, &script);
    assert_eq!(cluster.search_ids("team:hr"), ["d/people/a"]);

    run_script(&cluster, "mv d/acme d/merger; write d/merger/c price");
    for _ in 0..2 {
        try_script(&cluster, SYNC).assert_failure(&["d/merger/c --keyword client:acme"]);
    }
    assert!(cluster.search_ids("price").is_empty());
}

#[test]
fn removed_walled_directory_does_not_fail_the_new_directories_of_later_nights() {
    let cluster = start_with_wall();
    let script = format!(
        "write d/menu lunch; write d/hr/a grievance
        sealdex add d --public; sealdex add d/hr -k team:hr
        rm -r d/hr; {SYNC} --expected-count 1; write d/forms/b form; {SYNC}"
    );
    run_script(&cluster, &script);
    assert_eq!(cluster.search_ids("form -team:hr"), ["d/forms/b"]);
}

#[test]
fn shifted_directories_never_share_a_rule_and_the_advice_converges() {
    for has_markers in [true, false] {
        let cluster = start_with_wall();
        let script = format!(
            "write d/menu lunch; {has_markers} || sealdex add d
            for n in 1 2 3; do write d/$n/file$n text$n; sealdex add d/$n -k matter:$n; done
            {SYNC}; mv d/3 d/4; mv d/2 d/3; mv d/1 d/2
            for n in 1 2 3; do write d/$((n + 1))/new$n text$n; done"
        );
        run_script(&cluster, &script);
        for _ in 0..2 {
            let commands = list_advised_commands(&try_script(&cluster, SYNC));
            assert!(commands.iter().all(|command| *command == commands[0]), "{commands:?}");
            run_script(&cluster, &commands[0]);
        }
        run_script(&cluster, SYNC);
        for number in 1..=3 {
            let expected = ["file", "new"].map(|name| format!("d/{}/{name}{number}", number + 1));
            assert_eq!(cluster.search_ids(&format!("matter:{number}")), expected);
        }
    }
}

#[test]
fn nested_drive_keeps_its_ids_and_its_rule_at_another_mount_point() {
    let cluster = start_with_wall();
    let script = format!(
        "write d/menu lunch; write d/acme/a lease; sealdex add d/acme -k client:acme; {SYNC}
        mv d/acme volume; mkdir d/acme; write volume/b notice
        sealdex add volume --sync --delete; {SYNC}; rmdir d/acme; {SYNC}"
    );
    run_script(&cluster, &script);
    assert_eq!(cluster.search_ids("client:acme"), ["d/acme/a", "d/acme/b"]);
    try_script(&cluster, &format!("write d/acme/a other; {SYNC}"))
        .assert_failure(&["drive attach"]);
    run_script(&cluster, &format!("rm -r d/acme; mv volume d/acme; rm d/acme/b; {SYNC}"));
    assert_eq!(cluster.search_ids("client:acme"), ["d/acme/a"]);
}

#[test]
fn renamed_link_to_a_volume_is_a_renamed_directory() {
    let cluster = start_with_wall();
    let script = format!(
        "write d/menu lunch; write volume/a lease; write volume/b notice; ln -s ../volume d/old
        {SYNC}; sealdex add d/old --sync -k client:acme
        mv d/old d/new; {SYNC}; rm volume/b; write volume/c offer; {SYNC}"
    );
    run_script(&cluster, &script);
    assert_eq!(cluster.search_ids("client:acme"), ["d/new/a", "d/new/c"]);
}

#[test]
fn listing_of_a_nested_copy_outdates_the_original_and_lowers_no_version() {
    let cluster = start_with_wall();
    write_foreign_marker(&cluster, "case");
    run_script(&cluster, "write d/menu lunch; write case/a draft; sealdex add case --sync");
    change_host(&cluster);
    run_script(&cluster, &format!("cp -r case d/case; write d/case/b advice; {SYNC}"));
    change_host(&cluster);
    try_script(&cluster, "sealdex add case --sync --delete").assert_failure(&["earlier copy"]);
    assert_eq!(cluster.search_ids("advice").len(), 1);

    // Another cluster has synchronized the drive more often.
    let script = format!("sed -i 's/\"version\":1/\"version\":9/' d/.sealdex-drive; {SYNC}");
    run_script(&cluster, &script);
    assert!(run_script(&cluster, "cat d/.sealdex-drive").contains("\"version\":10"));
}

#[test]
fn read_only_share_is_recognized_at_another_mount_point() {
    let cluster = start_with_wall();
    let script =
        "write share/acme/a lease; write share/b menu; sealdex add share --path-labels {client}";
    run_script(&cluster, script);
    // Permissions would not keep root from writing a marker.
    let mut drive = cluster.get_json("drive list --json")["drives"][0].take();
    drive["locations"][0]["has_marker"] = json!(false);
    assert_eq!(post_json(&cluster, None, "/v1/drives", &drive), 200);
    run_script(&cluster, "rm share/.sealdex-drive; mv share mnt; write mnt/acme/c price");

    let outputs = ["mnt/acme/c", "mnt/acme", "mnt --sync"]
        .map(|arguments| try_script(&cluster, &format!("sealdex add {arguments}")));
    outputs.iter().for_each(|output| output.assert_failure(&["has the files of the drive"]));
    run_script(&cluster, &list_advised_commands(&outputs[0])[0]);
    run_script(&cluster, "sealdex add mnt --sync");
    assert_eq!(cluster.search_ids("client:acme"), ["share/acme/a", "share/acme/c"]);

    // An empty mount point does not make the share's files missing, so a copy takes no document.
    let mut drive = cluster.get_json("drive list --json")["drives"][0].take();
    drive["locations"][0]["has_marker"] = json!(false);
    assert_eq!(post_json(&cluster, None, "/v1/drives", &drive), 200);
    run_script(&cluster, &format!("write d/copy lease; mv mnt volume; mkdir mnt; {SYNC}"));
    assert_eq!(cluster.search_ids("lease"), ["d/copy", "share/acme/a"]);
}
