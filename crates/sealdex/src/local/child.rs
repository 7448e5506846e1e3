//! One server or gateway process of a local cluster.

use std::fs;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use sealdex_process::files::open_for_append;
use sealdex_process::supervisor_lock::SUPERVISED_VARIABLE;
use serde::Serialize;
use tokio::net::TcpStream;
use tokio::process::Command;
use tokio::task::JoinHandle;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::deployment::Address;
use crate::deployment::bundle::DATA_DIRECTORY;
use crate::deployment::key_file::{PASSPHRASE_VARIABLE, Passphrase};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
/// How to start a process.
pub struct ChildOptions<'a> {
    /// `server` or `gateway`.
    pub subcommand: &'static str,
    pub bundle: PathBuf,
    pub address: Address,
    pub threads: NonZeroUsize,
    pub supervisor_lock: &'a Path,
    /// A gateway reads the key files there, since the copies in its bundle may be stale.
    pub key_directory: Option<&'a Path>,
    pub passphrase: Option<&'a Passphrase>,
}

/// A started process, as `cluster.json` describes it. Dropping it kills the process.
#[derive(Serialize)]
pub struct Child {
    pub address: Address,
    pub pid: u32,
    command: Vec<PathBuf>,
    data_dir: PathBuf,
    log_file: PathBuf,
    /// Reaps the process as soon as it exits, so that its ID does not look alive to others.
    #[serde(skip)]
    exit: JoinHandle<()>,
    #[serde(skip)]
    kill_guard: DropGuard,
}

impl Child {
    pub fn spawn(options: ChildOptions<'_>) -> Result<Self> {
        let ChildOptions { subcommand, bundle, address, .. } = options;
        let data_dir = bundle.join(DATA_DIRECTORY);
        let log_file = bundle.join(format!("{subcommand}.log"));
        let mut command = vec![std::env::current_exe()?, subcommand.into(), bundle];
        for (option, value) in [
            ("--listen", address.to_string().into()),
            ("--data-dir", data_dir.clone()),
            ("--threads", options.threads.to_string().into()),
            ("--log-file", log_file.clone()),
            ("--supervisor-lock", options.supervisor_lock.into()),
        ] {
            command.extend([option.into(), value]);
        }
        if let Some(directory) = options.key_directory {
            command.extend(["--key-dir".into(), directory.into()]);
        }

        let mut builder = Command::new(&command[0]);
        builder.args(&command[1..]).kill_on_drop(true).stdin(Stdio::null()).stdout(Stdio::null());
        builder.stderr(open_for_append(&log_file)?).env(SUPERVISED_VARIABLE, "1");
        match options.passphrase {
            Some(passphrase) => builder.env(PASSPHRASE_VARIABLE, passphrase.as_str()),
            None => builder.env_remove(PASSPHRASE_VARIABLE),
        };
        let mut child = builder.spawn().with_context(|| format!("cannot start a {subcommand}"))?;
        let pid = child.id().expect("the process has not been awaited");
        let kill_request = CancellationToken::new();
        let kill_guard = kill_request.clone().drop_guard();
        let exit = tokio::spawn(async move {
            if kill_request.run_until_cancelled(child.wait()).await.is_none() {
                let _ = child.kill().await;
            }
        });
        Ok(Self { address, pid, command, data_dir, log_file, exit, kill_guard })
    }

    /// Waits until the process accepts connections. A gateway does so only when it can serve.
    pub async fn wait_until_listening(&self) -> Result<()> {
        while TcpStream::connect(self.address.to_string()).await.is_err() {
            if self.exit.is_finished() {
                let log = fs::read_to_string(&self.log_file).unwrap_or_default();
                let (path, last_line) = (self.log_file.display(), log.lines().last().unwrap_or(""));
                bail!("the process for {} exited; {path} ends with: {last_line}", self.address);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Waits up to `timeout` for the process to exit, and kills it otherwise.
    pub async fn wait_or_kill(mut self, timeout: Duration) {
        if tokio::time::timeout(timeout, &mut self.exit).await.is_err() {
            drop(self.kill_guard);
            let _ = self.exit.await;
        }
    }
}
