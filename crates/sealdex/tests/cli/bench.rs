//! `sealdex bench` against a real cluster.

use serde_json::{Value, json};

use crate::harness::Cluster;

/// Runs one step, in which no request may fail, and returns its report.
fn run_step(cluster: &Cluster, options: &str) -> Value {
    let command = format!("bench run {options} --duration 3 --warmup 0 --report report.json");
    cluster.run_command(&command).assert_success();
    let report = std::fs::read(cluster.get_path("report.json")).unwrap();
    let step = serde_json::from_slice::<Value>(&report).unwrap()["steps"][0].take();
    assert_eq!(step["measurements"]["errors"], json!({}));
    step
}

#[test]
fn day_mix_updates_through_walled_keys_under_holds() {
    let cluster = Cluster::start(1);
    cluster.run_command("bench load --documents 4000 --correlated").assert_success();
    let step =
        run_step(&cluster, "--mix day --users 100 --no-repeats --rate 100 --update-rate 100");
    assert!(step["search_cost"]["calls"].as_f64().unwrap() > 0.1, "{}", step["search_cost"]);
    assert!(step["search_cost"]["bytes"].as_f64().unwrap() > 100.0, "{}", step["search_cost"]);
    assert_eq!(cluster.get_json("hold list --json")["holds"], json!([]));

    let data_directory = cluster.manifest["gateways"][0]["data_dir"].as_str().unwrap();
    let files = std::fs::read_dir(format!("{data_directory}/audit")).unwrap();
    let audit_log =
        String::from_iter(files.map(|file| std::fs::read_to_string(file.unwrap().path()).unwrap()));
    let is_update = |line: &&str| line.contains("case-0");
    let setup = audit_log.lines().take_while(|line| !is_update(line));
    assert_eq!(setup.filter(|line| line.contains("bench-hold-")).count(), 200);
    let updates = Vec::from_iter(audit_log.lines().filter(is_update));
    assert!(updates.len() > 100 && updates.iter().all(|line| line.contains("bench-user-")));
}

#[test]
fn text_mix_checks_and_reports_every_class() {
    let cluster = Cluster::start(1);
    let text = String::from_iter((0..4000).map(|index| format!("w{:04}x ", index * index % 2003)));
    cluster.write_file("texts.jsonl", json!({ "text": text }).to_string());
    // These have enough pairs for a segment. Checking their records instead would take over 2 cores.
    cluster.run_command("bench load --documents 1500 --text-file texts.jsonl").assert_success();
    let step = run_step(&cluster, "--mix text --text-file texts.jsonl --rate 200 --update-rate 5");
    assert!(step["search_cost"]["bytes"].as_f64().unwrap() > 2000.0, "{}", step["search_cost"]);
    for class in ["words", "phrase", "prefix", "proximity", "rare", "empty", "unrelated", "sorted"]
    {
        assert!(step["measurements"]["latencies"][class].is_object(), "{class}");
    }
}

#[test]
fn archive_mix_checks_and_reports_every_class() {
    let cluster = Cluster::start(1);
    cluster.run_command("bench load --archive --documents 4000").assert_success();
    let options = "--mix archive --positional-fraction 0.4 --ranked-fraction 0.25 --rate 100 --update-rate 20";
    let step = run_step(&cluster, options);
    assert!(step["search_cost"]["percent_on_servers"].is_number(), "{}", step["search_cost"]);
    for class in
        ["matter", "client", "unlabeled", "ranked", "phrase", "prefix", "proximity", "update"]
    {
        assert!(step["measurements"]["latencies"][class].is_object(), "{class}");
    }
}
