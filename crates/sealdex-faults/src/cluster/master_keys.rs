//! The master keys that a cluster has had, and the key files of its gateways.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde_json::Value;

use super::ClusterOptions;
use super::command::run_command;

const MASTER_KEY_FILE: &str = "master.key";
const NEXT_MASTER_KEY_FILE: &str = "next-master.key";

/// The epoch of a key that stays on every gateway while a client holds this.
pub(crate) type KeyLease = Arc<u64>;

/// A copy of each epoch's key file, in the deployment directory.
pub(crate) struct MasterKeys {
    binary: PathBuf,
    directory: PathBuf,
    lease: Mutex<KeyLease>,
}

impl MasterKeys {
    pub(super) fn new(binary: &Path, directory: &Path) -> Result<Self> {
        let keys =
            Self { binary: binary.into(), directory: directory.into(), lease: Mutex::default() };
        fs::copy(directory.join(MASTER_KEY_FILE), keys.get_key_file(0))?;
        Ok(keys)
    }

    /// Returns the newest key whose backups every gateway restores.
    pub fn acquire_lease(&self) -> KeyLease {
        self.lease.lock().clone()
    }

    /// Makes later leases name `epoch`, and returns the previous lease.
    pub fn replace_lease(&self, epoch: u64) -> KeyLease {
        std::mem::replace(&mut self.lease.lock(), epoch.into())
    }

    /// Returns the options of a minimal cluster without faults that has the key of `epoch`.
    pub fn build_reference_options(&self, epoch: u64) -> ClusterOptions {
        ClusterOptions {
            gateway_count: 1,
            master_key_file: Some(self.get_key_file(epoch)),
            ..ClusterOptions::new(&self.binary, 1)
        }
    }

    pub(super) fn create_key(&self, epoch: u64) -> Result<()> {
        run_command(Command::new(&self.binary).arg("create-key").arg(self.get_key_file(epoch)))?;
        Ok(())
    }

    pub(super) fn read_key(&self, epoch: u64) -> Result<Vec<u8>> {
        let key_file: Value = serde_json::from_slice(&fs::read(self.get_key_file(epoch))?)?;
        Ok(hex::decode(key_file["key"].as_str().context("the key file has no `key`")?)?)
    }

    /// Adds the key of `epoch` to the gateway's `bundle`, for its next start.
    pub fn install_next_key(&self, bundle: &Path, epoch: u64) -> Result<()> {
        fs::copy(self.get_key_file(epoch), bundle.join(NEXT_MASTER_KEY_FILE))?;
        Ok(())
    }

    /// Leaves only the next key in the gateway's `bundle`, for its next start.
    pub fn remove_previous_key(&self, bundle: &Path) -> Result<()> {
        Ok(fs::rename(bundle.join(NEXT_MASTER_KEY_FILE), bundle.join(MASTER_KEY_FILE))?)
    }

    fn get_key_file(&self, epoch: u64) -> PathBuf {
        self.directory.join(format!("epoch-{epoch}.key"))
    }
}
