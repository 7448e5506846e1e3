//! Adding files again, labels, holds, and commands by query.

use std::fs;

use crate::harness::{Cluster, capture_output};

#[test]
fn add_keeps_labels_and_the_files_of_other_sources_unless_told_to_replace() {
    let cluster = Cluster::start(1);
    cluster.write_file("a/agreement.txt", "first");
    cluster.write_file("b/agreement.txt", "other");
    let run_in = |directory, arguments| {
        capture_output(cluster.build_command(arguments).current_dir(cluster.get_path(directory)))
    };
    let id = ["./agreement.txt"];
    run_in("a", "add . -k client:a").assert_success();
    cluster.run_command("label ./agreement.txt --add wall:x").assert_success();
    run_in("a", "add .").assert_success();
    run_in("b", "add . -k client:b").assert_failure(&["/a/agreement.txt", "--replace"]);
    assert_eq!(cluster.search_ids("first client:a wall:x -client:b"), id);

    cluster.write_file("a/agreement.txt", "second");
    run_in("a", "add . ./agreement.txt").assert_success();
    assert_eq!(cluster.search_ids("second client:a wall:x"), id);
    run_in("b", "add . --replace --keep-labels").assert_success();
    assert_eq!(cluster.search_ids("other client:a wall:x"), id);
    run_in("a", "add . --replace -k client:a").assert_success();
    assert_eq!(cluster.search_ids("second client:a -wall:x"), id);

    let output = cluster.run_command("delete ./agreement.txt agreement.txt");
    assert!(output.stderr.contains("warning: agreement.txt"), "{}", output.stderr);
    assert_eq!(output.assert_success(), "Deleted 1 of 2 documents.\n");
}

#[test]
fn sync_skips_unchanged_files_and_deletes_only_vanished_ones() {
    let cluster = Cluster::start(1);
    for name in ["d/same", "d/changed", "d/sub/gone", "d/held", "d2/other"] {
        cluster.write_file(name, format!("lease {name}"));
    }
    cluster.run_command("add d d2").assert_success();
    assert!(cluster.run_command("hold create h held").assert_success().contains("1 document"));
    cluster.write_file("d/changed", "lease d/amended");
    for name in ["d/sub/gone", "d/held", "d2/other"] {
        fs::remove_file(cluster.get_path(name)).unwrap();
    }
    let summary = cluster.run_command("add --sync d").assert_success();
    for expected in ["Added 1 file", "Skipped 1 unchanged file", "2 files vanished"] {
        assert!(summary.contains(expected), "{summary}");
    }
    assert_eq!(cluster.search_ids("lease").len(), 5);
    let output = cluster.run_command("add --sync --delete d d2 -k new");
    output.assert_failure(&["may not be mounted", "--expected-count 3"]);
    let output = cluster.run_command("add --sync --delete d --expected-count 2");
    output.assert_failure(&["deleted: d/sub/gone", "failed: d/held"]);
    assert_eq!(cluster.search_ids("lease -new"), ["d/held", "d2/other"]);
    assert_eq!(cluster.search_ids("new amended|same"), ["d/changed", "d/same"]);

    assert_eq!(cluster.get_json("hold list --json")["holds"][0]["query"], "held");
    cluster.run_command("hold release h").assert_success();
    cluster.run_command("label --query held --add new").assert_success();
    cluster.run_command("delete --query new --expected-count 2").assert_failure(&["count is 3"]);
    cluster.run_command("delete --query new --expected-count 3").assert_success();
    assert_eq!(cluster.search_ids("lease"), ["d2/other"]);
}

#[test]
fn file_keeps_its_labels_under_a_new_path() {
    let cluster = Cluster::start(1);
    for name in ["d/secret", "d/public"] {
        cluster.write_file(name, format!("lease {name}"));
    }
    cluster.run_command("add d").assert_success();
    cluster.run_command("label d/secret --add matter:x").assert_success();
    fs::rename(cluster.get_path("d/secret"), cluster.get_path("d/renamed")).unwrap();
    cluster.write_file("d/new", "lease d/second");
    cluster.run_command("add --sync --delete d").assert_success();
    assert_eq!(cluster.search_ids("matter:x"), ["d/renamed"]);
    cluster.run_command("add ./d").assert_success();
    assert_eq!(cluster.search_ids("matter:x"), ["d/renamed"]);
}

#[test]
fn labels_follow_a_file_between_paths_that_have_documents() {
    let cluster = Cluster::start(1);
    for name in ["a", "b", "c", "d", "e", "g"] {
        cluster.write_file(&format!("d/{name}"), format!("lease {name}"));
    }
    cluster.run_command("add d").assert_success();
    for name in ["a", "c", "e", "g"] {
        cluster.run_command(&format!("label d/{name} --add matter:{name}")).assert_success();
    }
    // Overwrite b, swap c and d, reuse the path of e, and copy g.
    for (old, new) in [("a", "b"), ("c", "t"), ("d", "c"), ("t", "d"), ("e", "f")] {
        fs::rename(cluster.get_path("d").join(old), cluster.get_path("d").join(new)).unwrap();
    }
    cluster.write_file("d/e", "another lease");
    cluster.write_file("d/h", "lease g");
    // The new d/e may be unrelated, or the next version. Only it and d/f need a decision.
    let commands = ["add d/f --moved-from d/e", "add d/e --keyword=matter:e"];
    for _ in 0..2 {
        let output = cluster.run_command("add --sync --delete d");
        output.assert_failure(&[commands[0], commands[1], "2 files could not be added"]);
        assert_eq!(cluster.search_ids("matter:a"), ["d/b"]);
        assert_eq!(cluster.search_ids("matter:c"), ["d/d"]);
        assert_eq!(cluster.search_ids("matter:e -another"), ["d/e"]);
        assert_eq!(cluster.search_ids("matter:g"), ["d/g"]);
        assert_eq!(cluster.search_ids("lease g"), ["d/g", "d/h"]);
        assert!(cluster.search_ids("another").is_empty());
    }
    for (command, expected_ids) in commands.into_iter().zip([&["d/f"][..], &["d/e", "d/f"]]) {
        cluster.run_command(command).assert_success();
        cluster.run_command("add --sync --delete d").assert_success();
        assert_eq!(cluster.search_ids("matter:e"), expected_ids);
        assert_eq!(cluster.search_ids("another"), ["d/e"]);
    }
}

#[test]
fn a_mistyped_date_label_is_a_date() {
    let cluster = Cluster::start(1);
    cluster.write_file("lines", r#"{"id": "a", "keywords": ["date: 2002-08-15"]}"#);
    cluster.run_command("import lines").assert_success();
    for query in ["date:2002-08", "date:2002-08-01..2002-08-31"] {
        assert_eq!(cluster.search_ids(query), ["a"], "{query}");
    }
}

#[test]
fn export_by_query_writes_files_and_a_manifest() {
    let cluster = Cluster::start(1);
    let large = "lease ".repeat(1 << 20);
    cluster.write_file("a/memo.txt", &large);
    cluster.write_file("b/memo.txt", "lease");
    cluster.write_file("b/other.txt", "rent");
    cluster.write_file(
        "lines",
        "{\"id\": \"=../x\", \"text\": \"lease\"}\n{\"id\": \"z\", \"keywords\": [\"lease\"]}",
    );
    for arguments in
        ["add a b", "import lines", "export --query lease out", "export --query lease out.zip"]
    {
        cluster.run_command(arguments).assert_success();
    }
    let read_file = |name| fs::read_to_string(cluster.get_path(&format!("out/{name}"))).unwrap();
    assert_eq!(fs::read_dir(cluster.get_path("out/files")).unwrap().count(), 3);
    assert!(read_file("files/000002-memo.txt") == large);
    assert_eq!(read_file("files/000003-memo.txt"), "lease");
    let manifest = read_file("manifest.csv");
    let rows = Vec::from_iter(manifest.lines());
    assert!(rows[1].starts_with("'=../x,files/000001-_.._x.txt,,text/plain,5,"), "{manifest}");
    assert_eq!(rows[4..], ["z,,,,0,,,lease,,,"]);
    cluster.run_command("export --query lease out").assert_failure(&["exists"]);
}
