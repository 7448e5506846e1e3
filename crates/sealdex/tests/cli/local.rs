//! `local`, `demo`, and `node` on a local cluster.

use std::fs;
use std::net::TcpListener;
use std::process::Command;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde::Deserialize;
use tempfile::TempDir;

use crate::harness::{build_command, capture_output};
use crate::process::{Process, wait_until};

pub const DEFAULT_DIRECTORY: &str = ".local/share/sealdex/local";

#[derive(Deserialize)]
pub struct Manifest {
    gateways: Vec<ManifestEntry>,
    servers: Vec<ManifestEntry>,
}

#[derive(Deserialize)]
struct ManifestEntry {
    pid: i32,
    command: Vec<String>,
    data_dir: String,
    log_file: String,
}

impl ManifestEntry {
    fn is_running(&self) -> bool {
        test_kill_process(Pid::from_raw(self.pid).unwrap()).is_ok()
    }

    fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_raw(self.pid).unwrap(), signal).unwrap();
    }

    fn restart_with_empty_disk(&self) -> Process {
        self.send_signal(Signal::KILL);
        wait_until("the supervisor reaps the process", || !self.is_running());
        fs::remove_dir_all(&self.data_dir).unwrap();
        Process::spawn(Command::new(&self.command[0]).args(&self.command[1..]))
    }
}

fn read_manifest(home: &TempDir) -> Option<Manifest> {
    let bytes = fs::read(home.path().join(DEFAULT_DIRECTORY).join("cluster.json")).ok()?;
    Some(serde_json::from_slice(&bytes).unwrap())
}

pub fn start_local(home: &TempDir, options: &str) -> (Process, Manifest) {
    let mut supervisor = Process::spawn(&mut build_command(home, &format!("local {options}")));
    wait_until("the cluster is ready", || {
        read_manifest(home).is_some() || !supervisor.is_running()
    });
    (supervisor, read_manifest(home).expect("`sealdex local` exited"))
}

#[track_caller]
fn run_command(home: &TempDir, arguments: &str) -> String {
    capture_output(&mut build_command(home, arguments)).assert_success()
}

fn start_with_document() -> (TempDir, Process, Manifest) {
    let home = TempDir::new().unwrap();
    let (supervisor, manifest) = start_local(&home, "--servers 3 --port 0");
    fs::write(home.path().join("memo.txt"), "indemnity").unwrap();
    run_command(&home, "add memo.txt");
    (home, supervisor, manifest)
}

#[test]
fn commands_restart_processes_whose_disks_were_emptied() {
    let (home, mut supervisor, manifest) = start_with_document();
    let mut server = manifest.servers[0].restart_with_empty_disk();
    let mut gateway = manifest.gateways[0].restart_with_empty_disk();
    // A new incarnation shows that the server rejoined, and did not format its disk again.
    wait_until("the server has rejoined", || {
        let output = capture_output(&mut build_command(&home, "status --json"));
        serde_json::from_str(&output.stdout).is_ok_and(|status: serde_json::Value| {
            let servers = status["servers"].as_array().unwrap();
            servers.len() == 3 && servers.iter().any(|server| server["incarnation"] != 0)
        })
    });
    assert_eq!(run_command(&home, "search indemnity"), "memo.txt\n");
    let gateway_log = fs::read_to_string(&manifest.gateways[0].log_file).unwrap();
    assert_eq!(gateway_log.matches("listening").count(), 2, "{gateway_log}");

    assert!(supervisor.is_running());
    assert!(supervisor.stop_with(Signal::TERM).success());
    wait_until("the restarted processes exit", || !server.is_running() && !gateway.is_running());
}

#[test]
fn stopped_cluster_reopens_with_its_documents() {
    let (home, mut supervisor, manifest) = start_with_document();
    let second_start = capture_output(&mut build_command(&home, "local --port 0"));
    assert!(!second_start.succeeded && second_start.stderr.contains("already running"));

    manifest.servers[1].send_signal(Signal::STOP);
    assert!(supervisor.stop_with(Signal::INT).success());
    assert!(!manifest.servers.iter().chain(&manifest.gateways).any(ManifestEntry::is_running));
    assert!(read_manifest(&home).is_none());

    let (mut supervisor, manifest) = start_local(&home, "--gateways 2");
    assert_eq!((manifest.servers.len(), manifest.gateways.len()), (3, 2));
    assert_eq!(run_command(&home, "search indemnity"), "memo.txt\n");
    assert!(supervisor.stop_with(Signal::TERM).success());
}

#[test]
fn cluster_reopens_after_its_supervisor_was_killed() {
    let (home, mut supervisor, manifest) = start_with_document();
    // The next supervisor must wait for a process that is slow to notice the exit of the first.
    manifest.gateways[0].send_signal(Signal::STOP);
    supervisor.stop_with(Signal::KILL);
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_millis(300));
        manifest.gateways[0].send_signal(Signal::CONT);
    });
    fs::remove_file(home.path().join(DEFAULT_DIRECTORY).join("cluster.json")).unwrap();
    let (mut supervisor, _) = start_local(&home, "");
    assert_eq!(run_command(&home, "search indemnity"), "memo.txt\n");
    assert!(supervisor.stop_with(Signal::TERM).success());
}

#[test]
fn node_commands_start_and_stop_local_servers() {
    let (home, mut supervisor, manifest) = start_with_document();
    assert!(run_command(&home, "node add").contains("Server 4 is a member"));
    assert_eq!(read_manifest(&home).unwrap().servers.len(), 4);
    run_command(&home, "node remove 1");
    wait_until("the removed server exits", || !manifest.servers[0].is_running());
    assert_eq!(run_command(&home, "get memo.txt"), "indemnity");
    assert!(supervisor.stop_with(Signal::TERM).success());
}

#[test]
fn occupied_gateway_port_is_reported() {
    let (home, listener) = (TempDir::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let port = listener.local_addr().unwrap().port();
    let output = capture_output(&mut build_command(&home, &format!("local --port {port}")));
    assert!(!output.succeeded);
    assert!(
        output.stderr.contains(&format!("cannot listen on 127.0.0.1:{port}")),
        "{}",
        output.stderr
    );
}

#[test]
fn demo_finds_documents_and_deletes_its_data() {
    let home = TempDir::new().unwrap();
    let mut command = build_command(&home, "demo --documents 2000 --port 0");
    let output = capture_output(command.env("TMPDIR", home.path())).assert_success();
    assert!(output.contains(" ms  acme/2021/"), "{output}");
    assert_eq!(fs::read_dir(home.path()).unwrap().count(), 0);
}
