//! Starts `sealdex local` and runs commands against it.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::Command;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use crate::process::{Process, wait_until};

/// The default local cluster of a temporary home directory, which is also the working directory.
pub struct Cluster {
    process: Process,
    home: TempDir,
    pub manifest: Value,
}

pub struct CommandOutput {
    pub succeeded: bool,
    pub stdout: String,
    pub stderr: String,
}

/// Builds a `sealdex` command. Whitespace separates `arguments`.
pub fn build_command(home: &TempDir, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_sealdex"));
    command.args(arguments.split_whitespace()).env_clear().env("HOME", home.path());
    command.current_dir(home.path());
    command
}

pub fn capture_output(command: &mut Command) -> CommandOutput {
    let output = command.output().unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    CommandOutput { succeeded: output.status.success(), stdout, stderr }
}

impl CommandOutput {
    /// Returns standard output.
    #[track_caller]
    pub fn assert_success(self) -> String {
        assert!(self.succeeded, "{}", self.stderr);
        self.stdout
    }

    /// Checks for a hint and for each of `expected` on standard error.
    #[track_caller]
    pub fn assert_failure(&self, expected: &[&str]) {
        assert!(!self.succeeded, "{}", self.stdout);
        for text in expected.iter().chain(&["hint: "]) {
            assert!(self.stderr.contains(text), "{text:?} is not in {}", self.stderr);
        }
    }
}

impl Cluster {
    pub fn start(gateway_count: usize) -> Self {
        Self::start_with_options(&format!("--servers 3 --gateways {gateway_count}"))
    }

    pub fn start_with_options(options: &str) -> Self {
        let home = TempDir::new().unwrap();
        let arguments = format!("local {options} --port 0");
        let process = Process::spawn(&mut build_command(&home, &arguments));
        let mut cluster = Self { process, home, manifest: Value::Null };
        let path = cluster.get_path(".local/share/sealdex/local/cluster.json");
        wait_until("cluster.json exists", || {
            assert!(cluster.process.is_running(), "`sealdex local` exited");
            path.exists()
        });
        cluster.manifest = serde_json::from_slice(&fs::read(path).unwrap()).unwrap();
        cluster
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.home.path().join(name)
    }

    pub fn write_file(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::create_dir_all(self.get_path(name).parent().unwrap()).unwrap();
        fs::write(self.get_path(name), content).unwrap();
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        build_command(&self.home, arguments)
    }

    pub fn run_command(&self, arguments: &str) -> CommandOutput {
        capture_output(&mut self.build_command(arguments))
    }

    /// Runs a command with the file `input_name` as its standard input.
    pub fn run_with_input(&self, arguments: &str, input_name: &str) -> CommandOutput {
        let input = fs::File::open(self.get_path(input_name)).unwrap();
        capture_output(self.build_command(arguments).stdin(input))
    }

    #[track_caller]
    pub fn get_json(&self, arguments: &str) -> Value {
        serde_json::from_str(&self.run_command(arguments).assert_success()).unwrap()
    }

    /// Returns the sorted lines that `sealdex search` prints.
    #[track_caller]
    pub fn search_ids(&self, terms: &str) -> Vec<String> {
        let output = self.run_command(&format!("search {terms}")).assert_success();
        let mut ids: Vec<_> = output.lines().map(str::to_owned).collect();
        ids.sort();
        ids
    }

    /// Returns a listener, and options with which a command tries it before the first gateway.
    pub fn bind_proxy(&self) -> (TcpListener, String) {
        let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
        let key = fs::read_to_string(self.manifest["api_key_file"].as_str().unwrap()).unwrap();
        let (first, second) = (proxy.local_addr().unwrap(), self.get_gateway_address(0));
        (proxy, format!("--url http://{first},http://{second} --api-key {key}"))
    }

    pub fn get_gateway_address(&self, index: usize) -> &str {
        self.manifest["gateways"][index]["url"].as_str().unwrap().trim_start_matches("http://")
    }

    pub fn kill_process(&self, kind: &str, index: usize) {
        self.send_signal(kind, index, Signal::KILL);
    }

    /// Sends `signal` to the process at `index` of the manifest's list `kind`.
    pub fn send_signal(&self, kind: &str, index: usize, signal: Signal) {
        let pid = self.manifest[kind][index]["pid"].as_i64().unwrap();
        kill_process(Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
    }

    pub fn kill_gateway(&self, index: usize) {
        self.kill_process("gateways", index);
        wait_until("the gateway exits", || {
            TcpStream::connect(self.get_gateway_address(index)).is_err()
        });
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        if self.process.is_running() {
            self.process.stop_with(Signal::TERM);
        }
    }
}
