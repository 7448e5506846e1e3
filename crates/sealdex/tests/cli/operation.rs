//! Backup, export, status, API keys, and connection failures.

use std::io::Read;
use std::net::{Shutdown, TcpStream};
use std::time::{Duration, Instant};

use crate::harness::{Cluster, build_command, capture_output};

#[test]
fn backup_and_export_restore_deleted_documents() {
    let cluster = Cluster::start(1);
    cluster.write_file("memo.txt", "Confidential settlement");
    for command in ["add memo.txt -k client:acme", "backup backup.bin", "export export.jsonl"] {
        cluster.run_command(command).assert_success();
    }
    for command in ["restore backup.bin", "restore -", "import export.jsonl"] {
        cluster.run_command("delete memo.txt").assert_success();
        assert!(cluster.search_ids("settlement").is_empty());
        cluster.run_with_input(command, "backup.bin").assert_success();
        assert_eq!(cluster.search_ids("settlement client:acme"), ["memo.txt"]);
        assert_eq!(cluster.run_command("get memo.txt").assert_success(), "Confidential settlement");
    }
    cluster.run_command("compact").assert_success();
    assert!(cluster.run_command("verify").assert_success().starts_with("No problems"));
    assert!(cluster.run_command("status").assert_success().contains("3 of 3 reachable"));
    assert_eq!(cluster.get_json("status --json")["document_count"], 1);
}

#[test]
fn api_key_is_limited_to_its_scope_until_revoked() {
    let cluster = Cluster::start(1);
    let key = cluster.run_command("api-key create intern --deny client:acme").assert_success();
    assert!(cluster.run_command("api-key list").assert_success().contains("client:acme"));
    cluster.run_command(&format!("search lease --api-key {key}")).assert_success();
    cluster.run_command(&format!("delete memo --api-key {key}")).assert_failure(&["more access"]);
    cluster.run_command("api-key revoke intern").assert_success();
    cluster.run_command(&format!("search lease --api-key {key}")).assert_failure(&["revoked"]);
}

#[test]
fn update_whose_reply_was_lost_applies_once() {
    let cluster = Cluster::start(1);
    cluster.write_file("memo.txt", "lease");
    let (proxy, options) = cluster.bind_proxy();
    let arguments = format!("status --url http://{}", proxy.local_addr().unwrap());
    cluster.run_command(&arguments).assert_failure(&["no API key"]);
    let arguments = format!("delete memo.txt {options}");
    let mut delete = cluster.build_command(&arguments).spawn().unwrap();

    crate::retries::answer_log_index_request(&proxy);
    let (client, _) = proxy.accept().unwrap();
    let gateway = TcpStream::connect(cluster.get_gateway_address(0)).unwrap();
    let (mut source, mut destination) = (client.try_clone().unwrap(), gateway.try_clone().unwrap());
    std::thread::spawn(move || std::io::copy(&mut source, &mut destination));
    let mut status_line = [0; 12];
    (&gateway).read_exact(&mut status_line).unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 200");
    cluster.run_command("add memo.txt").assert_success();
    client.shutdown(Shutdown::Both).unwrap();

    assert!(delete.wait().unwrap().success());
    assert_eq!(cluster.search_ids("lease"), ["memo.txt"]);
    cluster.kill_gateway(0);
    cluster.run_command("search lease").assert_failure(&["cannot connect"]);
}

#[test]
fn missing_cluster_is_explained() {
    let home = tempfile::tempdir().unwrap();
    capture_output(&mut build_command(&home, "status")).assert_failure(&["sealdex local"]);
}

#[test]
fn refused_connection_is_retried_for_retry_seconds() {
    let cluster = Cluster::start(1);
    cluster.kill_gateway(0);
    let start_time = Instant::now();
    cluster.run_command("status --retry-seconds 2").assert_failure(&["cannot connect"]);
    assert!(start_time.elapsed() >= Duration::from_secs(2));
}

#[test]
fn closed_pipe_does_not_change_the_exit_status() {
    let home = tempfile::tempdir().unwrap();
    for (arguments, expected_code) in
        [("demo --documents 10 --port 0", 0), ("completions bash", 0), ("status", 1)]
    {
        let (_, pipe) = std::io::pipe().unwrap();
        let mut command = build_command(&home, arguments);
        let output = command.stdout(pipe.try_clone().unwrap()).stderr(pipe).output().unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{arguments}");
    }
}

#[test]
fn names_that_a_proxy_may_resolve_are_not_in_the_path() {
    let cluster = Cluster::start(1);
    for name in ["acme/merger", "a/../b", "a;b\\c"] {
        for (command, is_known) in [
            (format!("wall set {name} --deny a:b --everyone"), true),
            (format!("wall remove {name}"), true),
            (format!("group set {name} --grant a:b"), true),
            (format!("group remove {name}"), true),
            (format!("hold create {name} a:b"), true),
            (format!("hold release {name}"), true),
            (format!("api-key create {name}"), true),
            (format!("api-key revoke {name}"), true),
            (format!("sign-on sign-out {name}"), false),
        ] {
            let output = crate::request_proxy::run_through_proxy(&cluster, &command, |line| {
                !line.split('?').next().unwrap().contains('%')
            });
            assert_eq!(output.succeeded, is_known, "{command}: {}", output.stderr);
            assert!(is_known || output.stderr.contains(&format!("{name:?}")), "{}", output.stderr);
        }
    }
}
