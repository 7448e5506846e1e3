//! `add` stores many small text files in one request, with the outcome of one request for each.

use serde_json::Value;

use crate::drives::{run_commands, write_files};
use crate::harness::Cluster;
use crate::request_proxy::{run_through_proxy, run_with_action};

const FILE_COUNT: usize = 300;
const BATCH_REQUEST: &str = "POST /v1/file-entries/add";

fn start_with_many_files() -> Cluster {
    let cluster = Cluster::start(1);
    (0..FILE_COUNT).for_each(|index| write_files(&cluster, &[&format!("d/{index}.txt")]));
    cluster
}

#[test]
fn batch_stores_the_documents_of_single_uploads() {
    let cluster = start_with_many_files();
    let utf16 = "\u{feff}wide lease".encode_utf16().flat_map(u16::to_le_bytes);
    cluster.write_file("d/wide \"name\".txt", Vec::from_iter(utf16));
    cluster.write_file("d/empty", "");
    cluster.write_file("d/page.html", "<html><body>markup lease</body></html>");
    let mut requests = Vec::new();
    let output = run_through_proxy(&cluster, "add d -k client:acme --sync", |request| {
        requests.push(request.to_owned());
        true
    });
    assert!(output.assert_success().starts_with(&format!("Added {} files", FILE_COUNT + 3)));
    let count_requests =
        |start| requests.iter().filter(|request| request.starts_with(start)).count();
    assert_eq!(count_requests(BATCH_REQUEST), 2);
    assert!((1..=2).contains(&count_requests("PUT")), "{requests:?}");

    let export_documents = || {
        let export = cluster.run_command("export").assert_success();
        Vec::from_iter(export.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()))
    };
    let batched = export_documents();
    let summary = cluster.run_command("add d --sync").assert_success();
    assert!(summary.contains(&format!("Skipped {} unchanged files", FILE_COUNT + 3)), "{summary}");
    // A file that replaces a document has its own request.
    run_commands(&cluster, &["add d"]);
    assert!(export_documents().iter().all(|document| batched.contains(document)));
    assert_eq!(cluster.search_ids("client:acme lease").len(), FILE_COUNT + 2);
}

#[test]
fn refusal_of_a_batch_affects_only_the_files_that_cause_it() {
    let cluster = start_with_many_files();
    let output = run_with_action(&cluster, "add d --sync", BATCH_REQUEST, || {
        run_commands(&cluster, &["add d/7.txt", "delete d/7.txt", "add d/8.txt -k kept"]);
    });
    let summary = output.assert_success();
    assert!(summary.starts_with(&format!("Added {} files", FILE_COUNT - 2)), "{summary}");
    let ids = cluster.search_ids("lease");
    assert!(ids.len() == FILE_COUNT - 1 && !ids.contains(&"d/7.txt".to_owned()));
    assert_eq!(cluster.search_ids("kept"), ["d/8.txt"]);
}

#[test]
fn file_that_changes_after_its_check_is_left_out_of_its_batch() {
    let cluster = start_with_many_files();
    let change_file = || cluster.write_file("d/7.txt", "unplanned lease");
    run_with_action(&cluster, "add d", "POST /v1/directory-labels", change_file)
        .assert_failure(&["failed: d/7.txt: it has changed"]);
    assert_eq!(cluster.search_ids("lease").len(), FILE_COUNT - 1);
    assert!(cluster.search_ids("unplanned").is_empty());
}
