//! One server or gateway process.

use std::fmt;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use sealdex_transport::ReservedPort;
use sealdex_transport::tls::TlsIdentity;
use serde_json::Value;

use super::{ClusterOptions, Disk, Setting};
use crate::retry::retry_until_success;

/// Where Debian, Fedora and a build from source install libfaketime.
const FAKETIME_DIRECTORIES: [&str; 4] =
    ["/usr/lib/x86_64-linux-gnu", "/usr/lib/aarch64-linux-gnu", "/usr/lib64", "/usr/local/lib"];
const CLOCK_OFFSET_FILE: &str = "clock-offset";

/// Names a process. Servers and gateways are each numbered from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum NodeId {
    /// The server with this number.
    Server(u16),
    /// The gateway with this number.
    Gateway(u16),
}

impl NodeId {
    /// Whether this is a server.
    pub fn is_server(self) -> bool {
        matches!(self, Self::Server(_))
    }

    fn get_subcommand(self) -> &'static str {
        if self.is_server() { "server" } else { "gateway" }
    }
}

/// Writes the name of the process's bundle.
impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self::Server(number) | Self::Gateway(number)) = self;
        write!(formatter, "{}-{number}", self.get_subcommand())
    }
}

/// A process that can be killed and started again. Dropping it kills the process.
pub struct Node {
    /// Holds the configuration, the log file and the data directory.
    pub bundle_directory: PathBuf,
    /// The data directory.
    pub disk: Disk,
    /// The process's certificate and key.
    pub identity: TlsIdentity,
    id: NodeId,
    command: Command,
    child: Option<Child>,
    _port: ReservedPort,
}

impl Node {
    pub(super) fn new(
        options: &ClusterOptions,
        deployment_directory: &Path,
        id: NodeId,
        port: ReservedPort,
    ) -> Result<Self> {
        let bundle_directory = deployment_directory.join(id.to_string());
        let mut command = Command::new(&options.binary);
        command
            .arg(id.get_subcommand())
            .arg(&bundle_directory)
            .stdin(Stdio::null())
            .env("RAYON_NUM_THREADS", "2");
        command.args(["--threads", "2", "--listen", &port.address.to_string()]);
        let disk = Disk::create(bundle_directory.join("data"))?;

        let settings_file = get_settings_file(&bundle_directory, id);
        let mut settings: Value = serde_json::from_slice(&fs::read(&settings_file)?)?;
        if id.is_server() {
            options.server_settings.iter().for_each(|setting| setting.apply_to(&mut settings));
            if let Some(timeout) = options.liveness_timeout_millis {
                settings["log"]["liveness_timeout_milliseconds"] = timeout.into();
            }
        } else {
            options.gateway_settings.iter().for_each(|setting| setting.apply_to(&mut settings));
        }
        fs::write(settings_file, settings.to_string())?;
        let identity = serde_json::from_value(settings["tls"].take())?;
        Ok(Self { bundle_directory, disk, identity, id, command, child: None, _port: port })
    }

    /// Returns the file that receives the process's output.
    pub fn get_log_file(&self) -> PathBuf {
        self.bundle_directory.join("output.log")
    }

    /// Starts the process, unless it was started and not killed since.
    pub fn start_process(&mut self) -> Result<()> {
        if self.child.is_none() {
            let log = File::options().create(true).append(true).open(self.get_log_file())?;
            let child = self.command.stdout(log.try_clone()?).stderr(log).spawn();
            self.child = Some(child.with_context(|| format!("cannot start {}", self.id))?);
        }
        Ok(())
    }

    /// Starts the process with `setting`, until [`Self::restart_with_original_settings`].
    pub fn start_with_setting(&mut self, setting: &Setting) -> Result<()> {
        let file = get_settings_file(&self.bundle_directory, self.id);
        fs::copy(&file, file.with_extension("original"))?;
        let mut settings: Value = serde_json::from_slice(&fs::read(&file)?)?;
        setting.apply_to(&mut settings);
        fs::write(file, settings.to_string())?;
        self.start_process()
    }

    /// Reverts [`Self::start_with_setting`].
    pub fn restart_with_original_settings(&mut self) -> Result<()> {
        self.kill_running_process()?;
        let file = get_settings_file(&self.bundle_directory, self.id);
        fs::rename(file.with_extension("original"), file)?;
        self.start_process()
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill_process(&mut self) -> Result<()> {
        if let Some(mut child) = self.child.take() {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    /// Sends SIGTERM, and fails unless the process then exits successfully.
    pub async fn terminate_process(&mut self) -> Result<()> {
        kill_process(self.get_pid()?, Signal::TERM)?;
        let get_status = || std::future::ready(self.get_exit_status().context("it is running"));
        let status = retry_until_success("an exit after SIGTERM", get_status).await?;
        ensure!(status.success(), "{} ended with {status} after SIGTERM", self.id);
        self.child = None;
        Ok(())
    }

    /// Makes later starts use `binary`.
    pub fn set_binary(&mut self, binary: &Path) {
        let mut command = Command::new(binary);
        let variables = self.command.get_envs().filter_map(|(name, value)| Some((name, value?)));
        command.args(self.command.get_args()).envs(variables).stdin(Stdio::null());
        self.command = command;
    }

    /// Like [`Self::kill_process`], but fails if the process has exited by itself.
    pub fn kill_running_process(&mut self) -> Result<()> {
        ensure!(self.get_exit_status().is_none(), "{} exited by itself", self.id);
        self.kill_process()
    }

    /// Sends SIGSTOP and waits until every thread has stopped.
    pub fn pause_process(&mut self) -> Result<()> {
        let pid = self.get_pid()?;
        kill_process(pid, Signal::STOP)?;
        waitid(
            WaitId::Pid(pid),
            WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT,
        )?;
        Ok(())
    }

    /// Sends SIGCONT.
    pub fn resume_process(&mut self) -> Result<()> {
        Ok(kill_process(self.get_pid()?, Signal::CONT)?)
    }

    /// Returns the exit status if the process has exited without [`Self::kill_process`].
    pub fn get_exit_status(&mut self) -> Option<ExitStatus> {
        self.child.as_mut()?.try_wait().ok()?
    }

    /// Sets the difference between the process's wall clock and the machine's, if it runs under libfaketime.
    pub fn set_clock_offset(&self, seconds: i64) -> Result<()> {
        let temporary_file = self.bundle_directory.join(CLOCK_OFFSET_FILE).with_extension("new");
        fs::write(&temporary_file, format!("{seconds:+}\n"))?;
        Ok(fs::rename(temporary_file, self.bundle_directory.join(CLOCK_OFFSET_FILE))?)
    }

    pub(super) fn preload_faketime(&mut self) -> Result<()> {
        let libraries = FAKETIME_DIRECTORIES
            .map(|directory| Path::new(directory).join("faketime/libfaketimeMT.so.1"));
        let library =
            libraries.iter().find(|path| path.exists()).context("libfaketime is not installed")?;
        self.command
            .env("LD_PRELOAD", library)
            .env("FAKETIME_TIMESTAMP_FILE", self.bundle_directory.join(CLOCK_OFFSET_FILE));
        self.command.envs([
            ("FAKETIME_CACHE_DURATION", "1"),
            ("FAKETIME_DONT_FAKE_MONOTONIC", "1"),
            ("NO_FAKE_STAT", "1"),
        ]);
        self.set_clock_offset(0)
    }

    fn get_pid(&mut self) -> Result<Pid> {
        let is_running = self.get_exit_status().is_none();
        self.child
            .as_ref()
            .filter(|_| is_running)
            .map(Pid::from_child)
            .with_context(|| format!("{} is not running", self.id))
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        if let Err(error) = self.kill_process() {
            eprintln!("cannot kill {}: {error:#}", self.id);
        }
    }
}

fn get_settings_file(bundle_directory: &Path, id: NodeId) -> PathBuf {
    bundle_directory.join(id.get_subcommand()).with_extension("json")
}
