//! Wraps the master key through the command line of a key management service.

use std::io::Write;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use sealdex_scheme::keys::MasterKey;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

#[derive(PartialEq, Serialize, Deserialize)]
pub struct WrappedKey {
    ciphertext: String,
    unwrap_command: String,
}

impl WrappedKey {
    /// Fails unless `unwrap_command` reverses `wrap_command`, because the key would be lost.
    pub fn new(key: &MasterKey, wrap_command: &str, unwrap_command: &str) -> Result<Self> {
        // 64 hexadecimal digits are also valid base64, which most services expect.
        let plaintext = Zeroizing::new(hex::encode(key.as_bytes()));
        let ciphertext = run_filter(wrap_command, &plaintext)?.trim().to_owned();
        ensure!(!ciphertext.contains(&*plaintext), "--wrap-command printed the key unencrypted");
        let wrapped_key = Self { ciphertext, unwrap_command: unwrap_command.to_owned() };
        ensure!(
            wrapped_key.unwrap_key()?.as_bytes() == key.as_bytes(),
            "--unwrap-command printed another key than --wrap-command read"
        );
        Ok(wrapped_key)
    }

    pub fn unwrap_key(&self) -> Result<MasterKey> {
        let plaintext = run_filter(&self.unwrap_command, &self.ciphertext)?;
        let key = hex::FromHex::from_hex(plaintext.trim()).ok();
        key.map(MasterKey::from_bytes).with_context(|| {
            format!("`{}` did not print 64 hexadecimal digits", self.unwrap_command)
        })
    }
}

/// Runs the shell `command` with `input` as its standard input, and returns its standard output.
fn run_filter(command: &str, input: &str) -> Result<Zeroizing<String>> {
    let mut child = Command::new("/bin/sh")
        .args(["-c", command])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    let write_result = child.stdin.take().expect("stdin is piped").write_all(input.as_bytes());
    let output = child.wait_with_output()?;
    ensure!(
        output.status.success(),
        "the master key's command `{command}` failed ({})",
        output.status
    );
    write_result.with_context(|| format!("`{command}` did not read its input"))?;
    Ok(String::from_utf8(output.stdout)
        .ok()
        .with_context(|| format!("`{command}` did not print text"))?
        .into())
}
