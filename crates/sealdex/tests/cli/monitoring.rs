//! A stall has its reason in the status and in the slow-search log.

use std::fs;
use std::process::Stdio;
use std::time::Duration;

use rustix::process::Signal;

use crate::harness::Cluster;
use crate::process::wait_until;

#[test]
fn stalled_search_shows_its_reason_and_no_keyword() {
    let cluster = Cluster::start_with_options("--servers 1 --gateways 1");
    cluster.write_file("memo.txt", "estoppel");
    cluster.run_command("add memo.txt").assert_success();
    let get_status = || cluster.run_command("status").assert_success();
    let has_row = |label: &str, text: &str| {
        get_status().lines().any(|line| line.starts_with(label) && line.contains(text))
    };

    cluster.send_signal("servers", 0, Signal::STOP);
    let search = cluster.build_command("search estoppel").stdout(Stdio::piped()).spawn().unwrap();
    wait_until("the status shows the wait", || has_row("Waiting", "for a batch of searches"));
    cluster.send_signal("servers", 0, Signal::CONT);
    assert_eq!(search.wait_with_output().unwrap().stdout, b"memo.txt\n");
    assert!(has_row("Waited", "a majority of the servers to confirm the log"));
    let log = fs::read_to_string(cluster.manifest["gateways"][0]["log_file"].as_str().unwrap());
    let log = log.unwrap();
    let line = log.lines().find(|line| line.contains("slow search")).expect(&log);
    assert!(
        ["total_ms=", "batch_ms=", "barrier_ms="].iter().all(|name| line.contains(name)),
        "{line}"
    );
    assert!(!log.contains("estoppel") && !log.contains("memo.txt"), "{log}");

    cluster.send_signal("gateways", 0, Signal::STOP);
    std::thread::sleep(Duration::from_millis(1500));
    cluster.send_signal("gateways", 0, Signal::CONT);
    wait_until("the status shows the pause", || has_row("Waited", "a pause of the process"));
}
