//! Runs helper programs.

use std::process::Command;

use anyhow::{Context, Result, ensure};

/// Runs `command` and returns its standard output.
pub(super) fn run_command(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(String::from_utf8(output.stdout)?)
}
