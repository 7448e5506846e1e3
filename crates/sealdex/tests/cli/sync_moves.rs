//! Moves that are followed by an edit, are interrupted, or form a cycle.

use std::fs;

use crate::drives::{move_path, run_commands, start_with_files, write_files};
use crate::request_proxy::{run_through_proxy, run_with_action};

const SYNC: &str = "add d --sync --delete";

#[test]
fn label_changes_of_the_old_document_reach_a_moved_file_that_is_edited() {
    let cluster = start_with_files(&["d/fixed", "d/a", "d/b", "d/c"]);
    run_commands(&cluster, &[SYNC, "label d/a d/b d/c --add draft"]);
    ["a", "b", "c"]
        .iter()
        .for_each(|name| move_path(&cluster, &format!("d/{name}"), &format!("d/{name}2")));
    run_commands(&cluster, &["add d --sync"]);
    write_files(&cluster, &["d/a2", "d/c2"]);
    run_commands(&cluster, &["add d --sync", "label d/a d/b d/c --add final --remove draft"]);
    write_files(&cluster, &["d/b2"]);
    move_path(&cluster, "d/c2", "d/c3");
    run_commands(&cluster, &["add d/b2", SYNC]);
    assert_eq!(cluster.search_ids("final -draft"), ["d/a2", "d/b2", "d/c3"]);
}

#[test]
fn interrupted_move_removes_no_label_through_a_later_copy() {
    let cluster = start_with_files(&["d/fixed", "d/a"]);
    run_commands(&cluster, &[SYNC, "label d/a --add privileged"]);
    move_path(&cluster, "d/a", "d/stray");
    assert!(!run_through_proxy(&cluster, SYNC, |request| !request.starts_with("PUT")).succeeded);
    write_files(&cluster, &["d/a"]);
    run_commands(&cluster, &[SYNC]);
    fs::remove_file(cluster.get_path("d/stray")).unwrap();
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("privileged"), ["d/a"]);
}

#[test]
fn cycle_with_a_held_document_replaces_none() {
    let cluster = start_with_files(&["d/falcon", "d/harbor", "d/vega", "d/x", "d/y"]);
    let words = [("falcon", "first"), ("harbor", "second"), ("vega", "third")];
    words.iter().for_each(|(name, word)| cluster.write_file(&format!("d/{name}"), word));
    run_commands(&cluster, &[SYNC, "hold create h first"]);
    for cycle in [&["t", "d/falcon", "d/harbor", "d/vega", "t"][..], &["t", "d/x", "d/y", "t"]] {
        cycle.windows(2).for_each(|pair| move_path(&cluster, pair[1], pair[0]));
    }
    cluster.run_command(SYNC).assert_failure(&["d/falcon: its document is on hold", "3 files"]);
    for (name, word) in words {
        assert_eq!(cluster.search_ids(word), [format!("d/{name}")]);
    }
    assert_eq!(cluster.run_command("get d/x").assert_success(), "lease d/y");
}

#[test]
fn rename_that_changes_only_the_case_is_a_move() {
    let cluster = start_with_files(&["d/fixed", "d/lease"]);
    run_commands(&cluster, &[SYNC, "label d/lease --add matter:1"]);
    move_path(&cluster, "d/lease", "d/Lease");
    // As on a case-insensitive file system, the old name is not listed, but leads to the file.
    let [old_path, new_path] = ["d/lease", "d/Lease"].map(|name| cluster.get_path(name));
    let mut link = Some(|| fs::hard_link(&new_path, &old_path).unwrap());
    let output = run_through_proxy(&cluster, SYNC, |request| {
        link.take().into_iter().for_each(|create_link| create_link());
        if request.starts_with("PUT") {
            // The command lists the directory again before it deletes.
            fs::remove_file(&old_path).unwrap();
        }
        true
    });
    output.assert_success();
    assert_eq!(cluster.search_ids("matter:1"), ["d/Lease"]);
}

#[test]
fn interrupted_cycle_leaves_each_content_a_document() {
    let cluster = start_with_files(&["d/fixed"]);
    let mut contents = ["first", "second", "third"];
    let paths = ["d/a", "d/b", "d/c"];
    paths.iter().zip(contents).for_each(|(path, word)| cluster.write_file(path, word));
    run_commands(&cluster, &[SYNC]);
    for update_limit in 0.. {
        for pair in ["t", "d/a", "d/b", "d/c", "t"].windows(2) {
            move_path(&cluster, pair[1], pair[0]);
        }
        contents.rotate_left(1);
        let mut update_count = 0;
        let output = run_through_proxy(&cluster, &format!("{SYNC} --jobs 1"), |request| {
            update_count +=
                usize::from(request.starts_with("PUT") || request.starts_with("DELETE"));
            update_count <= update_limit
        });
        if output.succeeded {
            // One temporary document, three replacements and one delete.
            assert!(update_limit >= 5);
            paths
                .iter()
                .zip(contents)
                .for_each(|(&path, word)| assert_eq!(cluster.search_ids(word), [path]));
            break;
        }
        assert!(update_count > update_limit, "{}", output.stderr);
        for word in contents {
            let ids = cluster.search_ids(word);
            assert!(!ids.is_empty(), "{word} has no document after {update_limit} updates");
            run_commands(&cluster, &[&format!("label {} --add {word}:{update_limit}", ids[0])]);
        }
        run_commands(&cluster, &[SYNC]);
        for (path, word) in paths.into_iter().zip(contents) {
            assert_eq!(cluster.search_ids(word), [path]);
            assert_eq!(cluster.search_ids(&format!("{word} {word}:{update_limit}")), [path]);
        }
    }
}

#[test]
fn equal_files_keep_the_labels_of_their_inodes() {
    let cluster = start_with_files(&["d/fixed"]);
    ["d/draft", "d/final"].iter().for_each(|path| cluster.write_file(path, "terms"));
    run_commands(&cluster, &[SYNC, "label d/final --add signed"]);
    move_path(&cluster, "d/draft", "d/closed/final");
    move_path(&cluster, "d/final", "d/closed/original");
    run_commands(&cluster, &[SYNC]);
    assert_eq!(cluster.search_ids("signed"), ["d/closed/original"]);
}

#[test]
fn interrupted_swap_of_equal_files_loses_no_label() {
    let cluster = start_with_files(&["d/fixed"]);
    let pairs = [["d/a1", "d/b1"], ["d/a2", "d/b2"]];
    for [first, second] in pairs {
        cluster.write_file(first, "first");
        cluster.write_file(second, "second");
    }
    run_commands(&cluster, &[SYNC]);
    for upload_limit in 0.. {
        let mut expected = Vec::new();
        for [first, second] in pairs {
            for (old, new) in [(first, second), (second, first)] {
                let label = format!("round{upload_limit}:{}", &old[2..]);
                run_commands(&cluster, &[&format!("label {old} --add {label}")]);
                expected.push((label, new.to_owned()));
            }
            ["t", first, second, "t"].windows(2).for_each(|to| move_path(&cluster, to[1], to[0]));
        }
        let mut upload_count = 0;
        let output = run_through_proxy(&cluster, &format!("{SYNC} --jobs 1"), |request| {
            upload_count += usize::from(request.starts_with("PUT"));
            upload_count <= upload_limit
        });
        run_commands(&cluster, &[SYNC]);
        assert_eq!(cluster.search_ids("first|second").len(), 4);
        for (label, id) in expected {
            assert!(cluster.search_ids(&label).contains(&id), "{id} lacks {label}");
        }
        if output.succeeded {
            break;
        }
    }
}

#[test]
fn hold_that_starts_during_a_swap_keeps_the_temporary_document_until_its_release() {
    let cluster = start_with_files(&["d/a", "d/b"]);
    run_commands(&cluster, &[SYNC]);
    ["t", "d/a", "d/b", "t"].windows(2).for_each(|pair| move_path(&cluster, pair[1], pair[0]));
    let create_hold = || run_commands(&cluster, &["hold create h lease"]);
    let output = run_with_action(&cluster, SYNC, "DELETE", create_hold);
    output.assert_failure(&["cannot delete this temporary document", "hold"]);
    assert_eq!(cluster.run_command("get d/a").assert_success(), "lease d/b");
    assert_eq!(cluster.run_command("get d/b").assert_success(), "lease d/a");
    assert_eq!(cluster.search_ids("lease").len(), 3);
    run_commands(&cluster, &["add d --sync", "hold release h", SYNC]);
    assert_eq!(cluster.search_ids("lease"), ["d/a", "d/b"]);
}

#[test]
fn refused_move_does_not_regain_a_label_that_the_advised_keyword_replaces() {
    for path in ["d/beta", "d/beta/memo"] {
        let cluster = start_with_files(&["d/acme/fixed", "d/acme/draft", "d/beta/fixed"]);
        run_commands(&cluster, &["add d/acme -k client:acme", "add d/beta/fixed -k client:beta"]);
        run_commands(&cluster, &["label d/acme/draft --add review:1", SYNC]);
        run_commands(&cluster, &["wall set w --deny client:beta --person ann"]);
        move_path(&cluster, "d/acme/draft", "d/beta/memo");
        cluster.run_command(SYNC).assert_failure(&["d/beta/memo", "--keyword client:beta"]);
        run_commands(&cluster, &[&format!("add {path} -k client:beta"), SYNC]);
        assert_eq!(cluster.search_ids("review:1 client:beta -client:acme"), ["d/beta/memo"]);
    }
}

#[test]
fn refused_move_that_is_added_by_itself_gets_its_labels() {
    let cluster = start_with_files(&["d/acme/fixed", "d/acme/draft", "d/beta/fixed"]);
    run_commands(&cluster, &["add d --path-labels {client}", "label d/acme/draft --add review:1"]);
    run_commands(&cluster, &["wall set w --deny client:acme --person ann"]);
    move_path(&cluster, "d/acme/draft", "d/beta/memo");
    cluster.run_command(SYNC).assert_failure(&["d/beta/memo", "--allow-missing-labels"]);
    run_commands(&cluster, &["add d/beta/memo --allow-missing-labels", SYNC]);
    assert_eq!(cluster.search_ids("review:1 client:beta -client:acme"), ["d/beta/memo"]);
}
