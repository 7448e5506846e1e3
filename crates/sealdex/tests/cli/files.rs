//! `add`, `search`, `get` and `delete`.

use crate::harness::Cluster;

const LEASE_PDF: &[u8] = include_bytes!("../../../sealdex-extract/tests/fixtures/lease.pdf");
const LEASE_DOCX: &[u8] = include_bytes!("../../../sealdex-extract/tests/fixtures/lease.docx");

#[test]
fn mixed_directory_is_stored_and_every_problem_is_reported() {
    let cluster = Cluster::start(1);
    let memo_id = "case/notes/100% \"Zoë\" #1?\\.txt";
    cluster.write_file(memo_id, b"Zo\xeb\x92s draft lease");
    cluster.write_file("case/lease.pdf", LEASE_PDF);
    cluster.write_file("case/lease.docx", LEASE_DOCX);
    cluster.write_file("case/truncated.pdf", &LEASE_PDF[..1000]);
    cluster.write_file("case/empty.txt", "");
    cluster.write_file("case/two\nlines.txt", "newline");
    // Deep enough to overflow the stack of the process that parses it.
    cluster.write_file(
        "case/deep.eml",
        "Content-Type: message/rfc822\n\n".repeat(200_000) + "A: b\n\nc",
    );

    let output = cluster.run_command("add missing.txt case --keyword Client:Acme");
    output.assert_failure(&[
        "failed: missing.txt",
        "warning: case/truncated.pdf",
        "warning: case/empty.txt",
        "warning: case/deep.eml",
        "1 file could not be added",
    ]);
    assert!(output.stdout.starts_with("Added 7 files"), "{}", output.stdout);
    assert_eq!(cluster.search_ids("client:acme").len(), 7);
    assert_eq!(cluster.search_ids("ZOË lease -draft"), ["case/lease.docx", "case/lease.pdf"]);
    assert_eq!(cluster.search_ids("-tenant zoë|absent"), [memo_id]);
    assert_eq!(cluster.search_ids("newline"), [r#""case/two\nlines.txt""#]);

    assert_eq!(cluster.build_command("get case/lease.pdf").output().unwrap().stdout, LEASE_PDF);
    assert_eq!(cluster.get_json("get case/lease.pdf --json")["media_type"], "application/pdf");
    cluster.run_command("get case/lease.docx -o copy").assert_success();
    cluster.run_command("delete case/lease.pdf case/lease.docx unknown").assert_success();
    assert_eq!(cluster.search_ids("lease"), [memo_id]);
    cluster.run_command("get case/lease.pdf -o copy").assert_failure(&["case/lease.pdf"]);
    assert_eq!(std::fs::read(cluster.get_path("copy")).unwrap(), LEASE_DOCX);
}

#[test]
fn search_options_may_follow_terms() {
    let cluster = Cluster::start(1);
    for year in 2000..2006 {
        cluster.write_file(&format!("reports/{year}"), format!("Report for {year}"));
    }
    cluster.run_command("add reports").assert_success();
    let page = cluster.get_json("search 2001..2004 -2002 --json --limit 2");
    assert_eq!(page["count"], 3);
    let cursor = page["cursor"].as_str().unwrap();
    let mut ids = cluster.search_ids(&format!("--cursor {cursor} 2001..2004 --limit 2 -2002"));
    ids.extend(page["ids"].as_array().unwrap().iter().map(|id| id.as_str().unwrap().to_owned()));
    ids.sort();
    assert_eq!(ids, ["reports/2001", "reports/2003", "reports/2004"]);
    cluster.run_command("search -report").assert_failure(&["not excluded"]);
}

#[test]
fn ids_that_are_dot_segments_can_be_read_and_deleted() {
    let cluster = Cluster::start(1);
    let lines = [".", "..", "-"].map(|id| format!(r#"{{"id": "{id}", "text": "word {id}"}}"#));
    cluster.write_file("a.jsonl", lines.join("\n"));
    cluster.run_command("import a.jsonl").assert_success();
    for id in [".", "..", "-"] {
        assert_eq!(
            cluster.run_command(&format!("get {id}")).assert_success(),
            format!("word {id}")
        );
        assert_eq!(cluster.get_json(&format!("get {id} --json"))["id"], id);
    }
    cluster.run_command("delete . ..").assert_success();
    assert_eq!(cluster.search_ids("word"), ["-"]);
}

#[test]
fn streamed_result_is_the_same_with_and_without_compression() {
    let cluster = Cluster::start(1);
    let ids = Vec::from_iter((0..10_000).map(|number| format!("{number:040}")));
    let lines = ids.iter().map(|id| format!("{{\"id\": \"{id}\", \"keywords\": [\"all\"]}}\n"));
    cluster.write_file("a.jsonl", String::from_iter(lines));
    cluster.run_command("import a.jsonl").assert_success();
    assert!(cluster.search_ids("all") == ids);
    assert!(cluster.search_ids("all --compress") == ids);
    assert_eq!(cluster.get_json("search all --compress --json")["count"], ids.len());
}
