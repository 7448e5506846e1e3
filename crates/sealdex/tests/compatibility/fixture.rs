//! Runs the current binary on a copy of the released bundles and data directories.

use std::fs;
use std::net::TcpStream;
use std::process::Command;
use std::sync::{Mutex, MutexGuard, PoisonError};

use rustix::process::Signal;
use sealdex_transport::ReservedPort;
use serde_json::Value;
use tempfile::TempDir;

use crate::process::{Process, wait_until};

const ARCHIVE_DIRECTORY: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/compatibility/fixtures");

#[derive(Clone, Copy, PartialEq)]
pub enum Release {
    /// Version 0.1.0, commit 6692c29.
    First,
    /// Commit fab3d6f, which adds dates, holds, groups, walls and incremental backups.
    Second,
    /// Commit b6d62bf, which adds amounts, members, directory rules and key epochs.
    Third,
    /// Commit fab3d6f, with a few documents whose terms reindexing changes.
    SecondWithChangingTerms,
    /// Commit d5e956bc, with containers, mail labels, a synchronized drive and a second gateway.
    Fourth,
    /// Commit c8abd800, with the same, and members, families, packs and a saved search.
    Fifth,
}

pub struct Fixture {
    pub release: Release,
    processes: Vec<Process>,
    directory: TempDir,
    gateway_port: ReservedPort,
    server_ports: Vec<ReservedPort>,
    _lock: MutexGuard<'static, ()>,
}

impl Fixture {
    pub fn unpack(release: Release) -> Self {
        // A released log holds the servers' ports, so only one copy of a fixture can run at a time.
        static LOCKS: [Mutex<()>; 6] = [const { Mutex::new(()) }; 6];
        let (name, port_numbers) = match release {
            Release::First => ("0.1.0", 9811..=9813),
            Release::Second => ("fab3d6f", 9821..=9823),
            Release::Third => ("b6d62bf", 9831..=9833),
            Release::SecondWithChangingTerms => ("fab3d6f-reindexing", 9841..=9843),
            Release::Fourth => ("d5e956bc", 9861..=9863),
            Release::Fifth => ("c8abd800", 9871..=9873),
        };
        let archive = format!("{ARCHIVE_DIRECTORY}/{name}.tar.xz");
        let lock = LOCKS[release as usize].lock().unwrap_or_else(PoisonError::into_inner);
        let mut server_ports = Vec::new();
        for port in port_numbers {
            wait_until("the ports of the fixture are free", || {
                ReservedPort::reserve_number(port).map(|port| server_ports.push(port)).is_ok()
            });
        }
        let directory = TempDir::new().unwrap();
        let status = Command::new("tar").args(["xf", &archive]).current_dir(&directory).status();
        assert!(status.unwrap().success());
        let gateway_port = ReservedPort::reserve_any().unwrap();
        Self { release, processes: Vec::new(), directory, gateway_port, server_ports, _lock: lock }
    }

    /// Keeps only the master key of the released cluster.
    pub fn replace_with_empty_cluster(&self) {
        let servers = Vec::from_iter(self.server_ports.iter().map(|port| port.address.to_string()));
        let servers = format!("--servers={}", servers.join(","));
        let gateways = format!("--gateways={}", self.gateway_port.address);
        self.run_command(&["init", "new", "--master-key=cluster/master.key", &servers, &gateways]);
        let cluster = self.directory.path().join("cluster");
        fs::remove_dir_all(&cluster).unwrap();
        fs::rename(self.directory.path().join("new"), cluster).unwrap();
    }

    pub fn start_processes(&mut self) {
        let listen = format!("--listen={}", self.gateway_port.address);
        for arguments in [
            &["server", "cluster/server-1"][..],
            &["server", "cluster/server-2"],
            &["server", "cluster/server-3"],
            &["gateway", "cluster/gateway-1", &listen],
        ] {
            self.processes.push(Process::spawn(&mut self.build_command(arguments)));
        }
    }

    pub fn wait_for_gateway(&mut self) {
        wait_until("the gateway listens", || {
            assert!(self.processes.iter_mut().all(Process::is_running), "a process exited");
            TcpStream::connect(self.gateway_port.address).is_ok()
        });
    }

    /// Starts the second gateway of a fixture that has one, and returns its `--url` option.
    pub fn start_second_gateway(&mut self, port: &ReservedPort) -> String {
        let arguments = ["gateway", "cluster/gateway-2", &format!("--listen={}", port.address)];
        self.processes.push(Process::spawn(&mut self.build_command(&arguments)));
        format!("--url=http://{}", port.address)
    }

    pub fn kill_processes(&mut self) {
        for mut process in self.processes.drain(..) {
            assert!(process.is_running(), "a process exited");
            process.stop_with(Signal::KILL);
        }
    }

    /// Takes effect at the next start.
    pub fn set_indexer_enabled(&self, is_enabled: bool) {
        let name = "cluster/gateway-1/gateway.json";
        let mut config: Value = serde_json::from_str(&self.read_file(name)).unwrap();
        config["indexer"]["enabled"] = is_enabled.into();
        fs::write(self.get_path(name), config.to_string()).unwrap();
    }

    pub fn wait_for_reindexing(&self) {
        self.wait_for_zero("outdated_document_count");
    }

    pub fn wait_for_expansion(&self) {
        self.wait_for_zero("unexpanded_container_count");
    }

    fn wait_for_zero(&self, status_field: &str) {
        wait_until(&format!("{status_field} is 0"), || {
            let status = self.run_command(&["status", "--json"]);
            serde_json::from_str::<Value>(&status).unwrap()[status_field] == 0
        });
    }

    /// Asserts that a command fails, and that its standard error contains `fragment`.
    #[track_caller]
    pub fn assert_failure(&self, arguments: &[&str], fragment: &str) {
        let output = self.build_command(arguments).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && stderr.contains(fragment), "{arguments:?}: {stderr}");
    }

    pub fn get_path(&self, name: &str) -> std::path::PathBuf {
        self.directory.path().join(name)
    }

    pub fn read_file(&self, name: &str) -> String {
        fs::read_to_string(self.get_path(name)).unwrap()
    }

    pub fn get_url(&self) -> String {
        format!("http://{}", self.gateway_port.address)
    }

    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_sealdex"));
        command.args(arguments).current_dir(&self.directory);
        command.env("SEALDEX_URL", self.get_url());
        command.env("SEALDEX_API_KEY", self.read_file("cluster/api.key").trim());
        command.env("SEALDEX_RETRY_SECONDS", "120");
        command
    }

    /// Returns the standard output of a command, which must succeed.
    #[track_caller]
    pub fn run_command(&self, arguments: &[&str]) -> String {
        self.capture_output(arguments).0
    }

    /// Like [`Self::run_command`], and also returns the standard error.
    pub fn capture_output(&self, arguments: &[&str]) -> (String, String) {
        let output = self.build_command(arguments).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{arguments:?}: {stderr}");
        (String::from_utf8(output.stdout).unwrap(), stderr.into_owned())
    }
}
