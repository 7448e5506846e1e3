//! Incremental backups, and downloads through a proxy that hides an aborted response.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};

use crate::harness::{Cluster, capture_output};

/// Relays one request without a body as HTTP/1.0 does, and drops the response's last bytes.
fn relay_request(proxy: &TcpListener, gateway_address: &str, dropped_bytes: usize) {
    let (mut connection, _) = proxy.accept().unwrap();
    let head = BufReader::new(&connection).lines().map(Result::unwrap);
    let head = Vec::from_iter(head.take_while(|line| !line.is_empty())).join("\r\n");
    let mut gateway = TcpStream::connect(gateway_address).unwrap();
    write!(gateway, "{}\r\n\r\n", head.replace("HTTP/1.1", "HTTP/1.0")).unwrap();
    let mut response = Vec::new();
    gateway.read_to_end(&mut response).unwrap();
    let body_start = response.windows(4).position(|bytes| bytes == b"\r\n\r\n").unwrap() + 4;
    connection.write_all(b"HTTP/1.0 200 OK\r\n\r\n").unwrap();
    connection.write_all(&response[body_start..response.len() - dropped_bytes]).unwrap();
}

#[test]
fn truncated_backup_and_export_fail_behind_an_http_1_0_proxy() {
    let cluster = Cluster::start(1);
    cluster.write_file("a.jsonl", r#"{"id": "a", "text": "lease"}"#);
    cluster.run_command("import a.jsonl").assert_success();
    let (proxy, options) = cluster.bind_proxy();
    for command in ["backup", "export"] {
        for dropped_bytes in [1, 16, 0] {
            let output = std::thread::scope(|scope| {
                scope
                    .spawn(|| relay_request(&proxy, cluster.get_gateway_address(0), dropped_bytes));
                cluster.run_command(&format!("{command} {command}.out {options}"))
            });
            assert_eq!(output.succeeded, dropped_bytes == 0, "{command}: {}", output.stderr);
            assert_eq!(cluster.get_path(&format!("{command}.out")).exists(), output.succeeded);
        }
    }
    let exported = std::fs::read_to_string(cluster.get_path("export.out")).unwrap();
    assert_eq!(exported, "{\"id\":\"a\",\"keywords\":[],\"text\":\"lease\"}\n");
    cluster.run_command("restore backup.out").assert_success();
}

#[test]
fn incremental_backups_hold_only_changes_and_restore_the_last_snapshot() {
    let cluster = Cluster::start(1);
    let put_text = |id: &str, text: &str| {
        cluster.write_file("a.jsonl", serde_json::json!({"id": id, "text": text}).to_string());
        cluster.run_command("import a.jsonl").assert_success();
    };
    put_text("large", &format!("all{}", " ".repeat(2 << 20)));
    put_text("changed", "all old");
    put_text("deleted", "all");
    cluster.run_command("backup 0.backup").assert_success();
    put_text("changed", "all new");
    cluster.run_command("compact").assert_success();
    cluster.run_command("backup 1.backup --since 0.backup").assert_success();
    put_text("added", "all");
    cluster.run_command("delete deleted").assert_success();
    cluster.run_command("backup 2.backup --since 1.backup").assert_success();
    for name in ["1.backup", "2.backup"] {
        assert!(cluster.get_path(name).metadata().unwrap().len() < 10_000);
    }
    cluster.run_command("backup 2.backup --since 2.backup").assert_failure(&["would replace"]);
    cluster.run_command("backup 3.backup --since a.jsonl").assert_failure(&["not a backup"]);

    cluster.run_command("delete large changed added").assert_success();
    cluster.run_command("restore 0.backup 2.backup").assert_failure(&["1 of its documents"]);
    cluster.run_command("restore 0.backup 2.backup 1.backup").assert_failure(&["out of order"]);
    cluster.run_command("restore 2.backup 1.backup 0.backup").assert_failure(&["out of order"]);
    assert!(cluster.search_ids("all").is_empty());
    let output = cluster.run_command("restore 0.backup 1.backup 2.backup").assert_success();
    assert!(output.starts_with("Restored 3 documents"), "{output}");
    assert_eq!(cluster.search_ids("all"), ["added", "changed", "large"]);
    assert_eq!(cluster.search_ids("new"), ["changed"]);
}

#[test]
fn incremental_backup_replaces_no_backup_of_its_own_chain() {
    let cluster = Cluster::start(1);
    for _ in 0..2 {
        for arguments in ["sunday", "monday --since sunday", "tuesday --since monday"] {
            cluster.run_command(&format!("backup {arguments}")).assert_success();
        }
    }
    let full_backup = std::fs::read(cluster.get_path("sunday")).unwrap();
    for name in ["sunday", "monday"] {
        cluster
            .run_command(&format!("backup {name} --since tuesday"))
            .assert_failure(&["would replace"]);
    }
    assert_eq!(std::fs::read(cluster.get_path("sunday")).unwrap(), full_backup);
    let other_cluster = Cluster::start(1);
    other_cluster.run_command("backup foreign").assert_success();
    std::fs::copy(other_cluster.get_path("foreign"), cluster.get_path("foreign")).unwrap();
    cluster.run_command("backup foreign --since tuesday").assert_success();
    cluster.run_command("restore sunday monday tuesday foreign").assert_success();
}

#[test]
fn incremental_backup_replaces_a_backup_of_another_chain() {
    let cluster = Cluster::start(1);
    for arguments in [
        "tuesday",
        "wednesday --since tuesday",
        "sunday",
        "monday --since sunday",
        "tuesday --since monday",
        "wednesday --since tuesday",
    ] {
        cluster.run_command(&format!("backup {arguments}")).assert_success();
    }
    cluster.run_command("restore sunday monday tuesday wednesday").assert_success();
}

const WEEKDAYS: [&str; 4] = ["sunday", "monday", "tuesday", "wednesday"];

/// Adds a document, and writes the nightly backup of `day`, which counts from the first Sunday.
fn run_nightly_backup(cluster: &Cluster, day: usize) {
    cluster.write_file("a.jsonl", format!(r#"{{"id": "day{day}", "text": "all"}}"#));
    cluster.run_command("import a.jsonl").assert_success();
    let index = day % WEEKDAYS.len();
    let base = index.checked_sub(1).map(|previous| format!("--since {}", WEEKDAYS[previous]));
    let arguments = format!("backup {} {}", WEEKDAYS[index], base.unwrap_or_default());
    cluster.run_command(&arguments).assert_success();
}

#[test]
fn restore_refuses_a_base_that_is_newer_than_the_last_file() {
    let cluster = Cluster::start(1);
    (0..6).for_each(|day| run_nightly_backup(&cluster, day));
    cluster.run_command("delete day0").assert_success();
    for files in ["sunday monday tuesday wednesday", "sunday monday tuesday -"] {
        let output = cluster.run_with_input(&format!("restore {files}"), "wednesday");
        output.assert_failure(&["generation 1 is newer"]);
    }
    assert_eq!(cluster.search_ids("all").len(), 5);
}

#[test]
fn backup_after_a_failed_night_restores_with_the_remaining_files() {
    let (cluster, other_cluster) = (Cluster::start(1), Cluster::start(1));
    other_cluster.run_command("backup foreign").assert_success();
    (0..3).for_each(|day| run_nightly_backup(&cluster, day));
    // Only the first week's files have the version without the label.
    cluster.run_command("label day0 --add status:review").assert_success();
    (3..6).for_each(|day| run_nightly_backup(&cluster, day));
    cluster.run_command("label day0 --remove status:review").assert_success();
    // The manifest of another cluster's backup precedes the others in the request.
    std::fs::copy(other_cluster.get_path("foreign"), cluster.get_path("foreign")).unwrap();
    run_nightly_backup(&cluster, 7);
    cluster.run_command("delete day0 day7").assert_success();
    cluster.run_command("restore sunday monday tuesday wednesday").assert_success();
    assert_eq!(cluster.search_ids("all").len(), 7);
}

#[test]
fn chain_in_the_wrong_order_installs_nothing() {
    let cluster = Cluster::start(1);
    cluster.run_command("wall set conflict --deny client:acme --everyone").assert_success();
    cluster.run_command("backup sunday").assert_success();
    cluster.run_command("backup monday --since sunday").assert_success();
    cluster.run_command("wall remove conflict").assert_success();
    cluster.run_command("backup tuesday --since monday").assert_success();
    for files in ["monday tuesday sunday", "sunday tuesday monday"] {
        cluster.run_command(&format!("restore {files}")).assert_failure(&["out of order"]);
        assert!(!cluster.run_command("wall list").assert_success().contains("conflict"));
    }
}

#[test]
fn backup_and_export_fail_if_their_reader_has_exited() {
    let cluster = Cluster::start(1);
    cluster.write_file("a.jsonl", r#"{"id": "a", "text": "lease"}"#);
    cluster.run_command("import a.jsonl").assert_success();
    for arguments in ["backup -", "export", "export --query lease -"] {
        let (_, writer) = std::io::pipe().unwrap();
        let output = capture_output(cluster.build_command(arguments).stdout(writer));
        output.assert_failure(&["incomplete"]);
    }
}
