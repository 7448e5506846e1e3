//! `sealdex job`.

use serde_json::json;

use crate::harness::Cluster;

#[test]
fn interrupted_import_is_listed_and_canceled() {
    let cluster = Cluster::start(1);
    cluster.write_file("valid.jsonl", r#"{"id": "a"}"#);
    cluster.run_command("import valid.jsonl").assert_success();
    assert_eq!(cluster.get_json("job list --json")["jobs"], json!([]));
    let finished = &cluster.get_json("job list --all --json")["jobs"][0];
    assert_eq!((&finished["status"], &finished["document_count"]), (&json!("finished"), &json!(1)));
    cluster.run_command(&format!("job cancel {}", finished["id"])).assert_failure(&["finished"]);
    for command in ["job cancel 1", "job wait 1"] {
        let output = cluster.run_command(command);
        output.assert_failure(&["no job has the ID 1", "hint: `sealdex job list --all`"]);
        assert_eq!(output.stderr.matches("hint:").count(), 1, "{}", output.stderr);
    }

    // A restricted key imports this many lines in batches, and the last one fails on the hidden document.
    cluster.run_command("label a --add a:b").assert_success();
    let key =
        cluster.run_command("api-key create writer --scope write --deny a:b").assert_success();
    let ids = (0..11_000).map(|number| number.to_string()).chain(["a".into()]);
    cluster.write_file(
        "lines.jsonl",
        String::from_iter(ids.map(|id| json!({"id": id}).to_string() + "\n")),
    );
    let import = format!("import lines.jsonl --api-key {key}");
    cluster.run_command(&import).assert_failure(&["outside"]);
    let table = cluster.run_command("job list").assert_success();
    let row = Vec::from_iter(table.lines().nth(1).unwrap().split_whitespace());
    assert_eq!([row[1], row[3], row[5]], ["import", "11000", "writer"]);
    let output = cluster.run_command(&format!("job cancel {}", row[0])).assert_success();
    assert!(output.contains("is canceled"), "{output}");
    assert_eq!(cluster.get_json("job list --json")["jobs"], json!([]));
}
