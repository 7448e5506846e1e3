//! What commands report after a lost reply.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use crate::harness::{Cluster, CommandOutput, build_command, capture_output};

const DELETE_REPLY: &str = r#"{"name": "merger"}"#;
const EXPIRY_REPLY: &str = r#"{"error": {"code": "stale_log_index", "message": "too old"}}"#;

fn write_reply(mut connection: &TcpStream, status: u16, log_index: u64, body: &str) {
    write!(connection, "HTTP/1.0 {status} -\r\nSealdex-Log-Index: {log_index}\r\n\r\n{body}")
        .unwrap();
}

/// Accepts a request without a body. Returns its connection, whether it is an update, and its log index.
fn accept_request(listener: &TcpListener) -> (TcpStream, bool, u64) {
    let (connection, _) = listener.accept().unwrap();
    let lines = BufReader::new(&connection).lines().map(Result::unwrap);
    let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
    let log_index = head.iter().find_map(|line| line.strip_prefix("sealdex-log-index: "));
    (connection, !head[0].starts_with("GET"), log_index.unwrap().parse().unwrap())
}

/// Answers the request for the log index that precedes a command's first update.
pub fn answer_log_index_request(proxy: &TcpListener) {
    let (connection, is_update, _) = accept_request(proxy);
    assert!(!is_update);
    write_reply(&connection, 200, 0, "{}");
}

/// Runs an update against a mock gateway of an old cluster that loses the reply to its first
/// attempt, and then runs `command_count` commands. Also returns how many attempts applied.
fn run_with_later_commands(command_count: u64) -> (CommandOutput, usize) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let arguments =
        format!("wall remove merger --api-key key --url http://{}", listener.local_addr().unwrap());
    let (sender, applications) = mpsc::channel();
    std::thread::spawn(move || {
        let (mut log_index, mut is_first_attempt) = (1_000_000, true);
        loop {
            let (connection, is_update, sent_index) = accept_request(&listener);
            let is_accepted = is_update && log_index - sent_index <= 131_072;
            if is_accepted && (is_first_attempt || command_count > 262_144) {
                sender.send(()).unwrap();
            }
            if is_update
                && (is_accepted || command_count == 0)
                && std::mem::take(&mut is_first_attempt)
            {
                log_index += command_count;
            } else if is_update && !is_accepted {
                write_reply(&connection, 428, log_index, EXPIRY_REPLY);
            } else {
                write_reply(&connection, 200, log_index, DELETE_REPLY);
            }
        }
    });
    let home = tempfile::tempdir().unwrap();
    let output =
        capture_output(&mut build_command(&home, &format!("{arguments} --retry-seconds 60")));
    (output, applications.try_iter().count())
}

#[test]
fn retry_after_the_window_is_an_unknown_outcome_and_applies_nothing() {
    let (output, application_count) = run_with_later_commands(300_000);
    assert_eq!(application_count, 1);
    output.assert_failure(&["retry has expired", "may have been applied"]);
}

#[test]
fn first_update_of_a_command_survives_a_lost_reply_in_an_old_cluster() {
    let (output, application_count) = run_with_later_commands(0);
    assert_eq!(application_count, 1);
    output.assert_success();
}

/// Runs a command whose first reply is lost.
fn run_with_lost_reply(cluster: &Cluster, arguments: &str) -> CommandOutput {
    let (proxy, options) = cluster.bind_proxy();
    let mut command = cluster.build_command(&format!("{arguments} {options}"));
    let output = std::thread::spawn(move || capture_output(&mut command));
    answer_log_index_request(&proxy);
    let (client, _) = proxy.accept().unwrap();
    let mut gateway = TcpStream::connect(cluster.get_gateway_address(0)).unwrap();
    let (mut source, mut destination) = (client.try_clone().unwrap(), gateway.try_clone().unwrap());
    std::thread::spawn(move || std::io::copy(&mut source, &mut destination));
    gateway.read_exact(&mut [0]).unwrap();
    client.shutdown(Shutdown::Both).unwrap();
    output.join().unwrap()
}

#[test]
fn output_after_a_lost_reply_claims_nothing_false() {
    let cluster = Cluster::start(1);
    cluster.write_file("memo.txt", "lease");
    cluster.run_command("add memo.txt").assert_success();
    let output = run_with_lost_reply(&cluster, "label memo.txt --add seen");
    assert_eq!(output.assert_success(), "memo.txt: changed; the reply with its labels was lost\n");

    // The command cannot know that its first attempt was refused too.
    let output = run_with_lost_reply(&cluster, "delete --query lease --expected-count 2");
    output.assert_failure(&["expected_count", "may have been applied"]);
    assert!(!output.stderr.contains("nothing was deleted"), "{}", output.stderr);

    let output = run_with_lost_reply(&cluster, "delete --query lease --expected-count 1");
    assert_eq!(output.assert_success(), "Deleted 1 document.\n");
}

#[test]
fn add_outlasts_an_overload_that_exceeds_the_default_retry_timeout() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let arguments = format!("add . --api-key key --url http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let mut end_time = None;
        loop {
            let (mut connection, ..) = accept_request(&listener);
            let end_time = *end_time.get_or_insert(Instant::now() + Duration::from_secs(25));
            let (status, code) =
                if Instant::now() < end_time { (429, "overloaded") } else { (401, "unauthorized") };
            let body = format!(r#"{{"error": {{"code": "{code}", "message": "reply {status}"}}}}"#);
            write_reply(&connection, status, 0, &body);
            _ = connection.shutdown(Shutdown::Write);
            _ = connection.read_to_end(&mut Vec::new());
        }
    });
    let home = tempfile::tempdir().unwrap();
    capture_output(&mut build_command(&home, &arguments)).assert_failure(&["reply 401"]);
}
