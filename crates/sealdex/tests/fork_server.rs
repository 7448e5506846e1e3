//! Parser processes that are forked, as on a gateway. The tests inspect the children of this
//! process, so they take turns.

#![cfg(target_os = "linux")]

use std::fs;
use std::io::Write;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use sealdex_extract::{
    ExtractOptions, Extraction, ForkServerPool, HEAD_BYTES, extract_file, split_container,
};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../sealdex-extract/tests/fixtures");
const MESSAGE: &str = "From: a@a.example\nTo: b@a.example\nSubject: Lease\n\nThe rent is due.\n";

fn lock_processes() -> MutexGuard<'static, ()> {
    static LOCK: Mutex<()> = Mutex::new(());
    LOCK.lock().unwrap_or_else(PoisonError::into_inner)
}

fn create_options() -> ExtractOptions {
    ExtractOptions {
        worker_program: Some(env!("CARGO_BIN_EXE_sealdex").into()),
        fork_servers: Some(ForkServerPool::default()),
        ocr_timeout: Duration::ZERO,
        ..Default::default()
    }
}

fn read_process_file(process: Pid, name: &str) -> String {
    fs::read_to_string(format!("/proc/{}/{name}", process.as_raw_pid())).unwrap_or_default()
}

/// Returns the children of `parent` that have not exited.
fn list_children(parent: Pid) -> Vec<Pid> {
    let names = fs::read_dir("/proc").unwrap().map(|entry| entry.unwrap().file_name());
    let processes = names.filter_map(|name| Pid::from_raw(name.to_str()?.parse().ok()?));
    let parent_line = format!("\nPPid:\t{}\n", parent.as_raw_pid());
    let is_child = |status: String| status.contains(&parent_line) && !status.contains("(zombie)");
    processes.filter(|&process| is_child(read_process_file(process, "status"))).collect()
}

fn list_servers() -> Vec<Pid> {
    list_children(rustix::process::getpid())
}

fn wait_for_value<T>(mut find_value: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        if let Some(value) = find_value() {
            return value;
        }
        assert!(Instant::now() < deadline, "the condition did not hold within 60 s");
        std::thread::sleep(Duration::from_millis(5));
    }
}

fn extract_bytes(name: &str, bytes: &[u8], options: &ExtractOptions) -> Extraction {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(bytes).unwrap();
    extract_file(file.path(), name, options)
}

fn assert_extracts_message(options: &ExtractOptions) {
    let extraction = extract_bytes("a.eml", MESSAGE.as_bytes(), options);
    assert!(extraction.text.contains("The rent is due."), "{:?}", extraction.warning);
}

/// Splits a mailbox whose events exceed the capacity of a pipe, and calls `inspect` with the server
/// and its blocked worker. Returns whether the split was complete, or the reason of its interruption.
fn split_mailbox(options: &ExtractOptions, inspect: impl FnOnce(Pid, Pid)) -> Result<bool, String> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("a.mbox");
    let body = "lease\n".repeat(HEAD_BYTES.max(100_000));
    let message = format!("From a@a.example Tue Mar  4 10:00:00 2031\n{MESSAGE}{body}\n");
    fs::write(&path, message.repeat(8)).unwrap();
    let mut inspect = Some(inspect);
    let summary = split_container(&path, "a.mbox", options, directory.path(), |_| {
        if let Some(inspect) = inspect.take() {
            let [server] = list_servers()[..] else { panic!("expected one fork server") };
            let [worker] = list_children(server)[..] else { panic!("expected one worker") };
            inspect(server, worker);
        }
        ControlFlow::Continue(())
    });
    assert!(inspect.is_none());
    summary.map(|summary| summary.unwrap().is_complete).map_err(|error| error.0)
}

#[test]
fn forked_and_executed_parsers_give_the_same_extraction() {
    let _lock = lock_processes();
    let forked = create_options();
    let executed = ExtractOptions { fork_servers: None, ..forked.clone() };
    let paths = fs::read_dir(FIXTURES).unwrap().map(|entry| entry.unwrap().path());
    let paths: Vec<PathBuf> = paths.filter(|path| path.is_file()).collect();
    assert!(paths.len() > 10);
    for path in paths {
        let describe = |options| {
            let name = Path::new(path.file_name().unwrap()).to_str().unwrap();
            let Extraction { text, warning, interruption, .. } = extract_file(&path, name, options);
            (text, warning, interruption)
        };
        assert_eq!(describe(&forked), describe(&executed), "{path:?}");
    }
}

#[test]
fn each_file_gets_a_new_confined_process_without_the_socket_of_its_server() {
    let _lock = lock_processes();
    let (options, mut workers) = (create_options(), Vec::new());
    for _ in 0..2 {
        let result = split_mailbox(&options, |server, worker| {
            workers.push(worker);
            let count_filters = |process| {
                let status = read_process_file(process, "status");
                let count = status.lines().find_map(|line| line.strip_prefix("Seccomp_filters:"));
                count.unwrap().trim().parse::<u32>().unwrap()
            };
            assert_eq!(count_filters(worker), count_filters(server) + 1);
            assert!(read_process_file(worker, "limits").contains("4294967296"));
            assert_eq!(read_process_file(worker, "environ"), "");
            let read_link = |path| fs::read_link(path).unwrap();
            let socket = read_link(PathBuf::from(format!("/proc/{}/fd/0", server.as_raw_pid())));
            for entry in fs::read_dir(format!("/proc/{}/fd", worker.as_raw_pid())).unwrap() {
                assert_ne!(read_link(entry.unwrap().path()), socket);
            }
        });
        assert_eq!(result, Ok(true));
    }
    assert_ne!(workers[0], workers[1]);
}

#[test]
fn server_is_reused_until_its_worker_crashes() {
    let _lock = lock_processes();
    let options = create_options();
    // Another server is correct if the first has expired in between.
    wait_for_value(|| {
        assert_extracts_message(&options);
        let servers = list_servers();
        assert_extracts_message(&options);
        (servers.len() == 1 && list_servers() == servers).then_some(())
    });
    let result = split_mailbox(&options, |_, worker| kill_process(worker, Signal::ABORT).unwrap());
    assert_eq!(result, Ok(false));
    assert_eq!(list_servers(), []);
    assert_extracts_message(&options);
}

#[test]
fn killed_worker_or_server_is_an_interruption() {
    let _lock = lock_processes();
    let options = create_options();
    let result = split_mailbox(&options, |_, worker| kill_process(worker, Signal::KILL).unwrap());
    assert!(result.unwrap_err().contains("SIGKILL"));
    let result = split_mailbox(&options, |server, worker| {
        kill_process(server, Signal::KILL).unwrap();
        let has_exited = |status: String| status.is_empty() || status.contains("(zombie)");
        wait_for_value(|| has_exited(read_process_file(worker, "status")).then_some(()));
    });
    assert!(result.unwrap_err().contains("interrupted"));
    assert_extracts_message(&options);
}

#[test]
fn stopped_worker_is_killed_after_the_timeout() {
    let _lock = lock_processes();
    let options = ExtractOptions { timeout: Duration::from_secs(1), ..create_options() };
    let mut stopped_worker = None;
    let result = split_mailbox(&options, |_, worker| {
        kill_process(worker, Signal::STOP).unwrap();
        stopped_worker = Some(worker);
    });
    assert!(result.unwrap_err().contains("stopped"));
    assert_eq!(read_process_file(stopped_worker.unwrap(), "status"), "");
}

#[test]
fn idle_server_that_was_killed_is_replaced() {
    let _lock = lock_processes();
    let options = create_options();
    assert_extracts_message(&options);
    list_servers().into_iter().for_each(|server| kill_process(server, Signal::KILL).unwrap());
    wait_for_value(|| list_servers().is_empty().then_some(()));
    assert_extracts_message(&options);
}
