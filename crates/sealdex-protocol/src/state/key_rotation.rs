//! Which master key the cluster uses, and the commands that change it.
//!
//! The record is a reserved setting, so that a state without one keeps its encoding and its hash.

use serde::{Deserialize, Serialize};

use super::{ClusterState, StoredSetting};
use crate::catalog::Envelope;
use crate::codec;
use crate::command::{Command, KeyEpoch, Rejection, Task};

/// Holds an encoded [`KeyRotation`], which is not encrypted.
const ROTATION_SETTING: &str = "/key-rotation";

/// The last rotation of the master key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyRotation {
    /// The key in use.
    pub epoch: KeyEpoch,
    /// The index of [`Command::RotateKey`].
    pub start_index: u64,
    /// Whether no data needs the previous key any more.
    pub is_finished: bool,
}

impl KeyRotation {
    /// Whether `envelope` is encrypted under an earlier key.
    pub fn is_outdated(&self, envelope: &Envelope) -> bool {
        envelope.ciphertext.first() != Some(&self.epoch.envelope_version)
    }
}

impl ClusterState {
    /// Returns `None` while the cluster has its first key.
    pub fn get_key_rotation(&self) -> Option<KeyRotation> {
        codec::decode(&self.settings.get(ROTATION_SETTING)?.value.ciphertext).ok()
    }

    /// Returns the number of rotations that have begun.
    pub fn get_key_epoch(&self) -> u32 {
        self.get_setting_version(ROTATION_SETTING).div_ceil(2) as u32
    }

    /// Whether some data may still be encrypted under the previous key.
    pub fn is_rotating_key(&self) -> bool {
        self.get_setting_version(ROTATION_SETTING) % 2 == 1
    }

    /// Iterates over the settings that gateways have encrypted, with their names.
    pub fn iter_encrypted_settings(&self) -> impl Iterator<Item = (&String, &StoredSetting)> {
        self.settings.iter().filter(|(name, _)| *name != ROTATION_SETTING)
    }

    /// Iterates over every ciphertext in the state.
    pub fn iter_envelopes(&self) -> impl Iterator<Item = &Envelope> {
        let runs = self.catalog.runs.iter().map(|run| &run.descriptor);
        let updates = self.tail.iter().map(|entry| &entry.records);
        let settings = self.iter_encrypted_settings().map(|(_, setting)| &setting.value);
        runs.chain(updates)
            .chain(settings)
            .chain(&self.catalog.deletions)
            .chain(self.added.jobs.iter_envelopes())
    }

    /// Whether a gateway's session that opened before `index` can still add files.
    pub fn has_session_before(&self, index: u64) -> bool {
        self.sessions.iter().any(|(id, session)| id.0 < index && session.task != Task::Repair)
    }

    /// Whether `command` would store an envelope under an earlier key.
    pub(super) fn has_outdated_envelope(&self, command: &Command) -> bool {
        self.get_key_rotation().is_some_and(|rotation| match command {
            Command::Update(update) | Command::ReserveUpdate(update) => {
                rotation.is_outdated(&update.records)
            }
            Command::Publish(publication) => {
                let descriptors = publication.runs.iter().map(|run| &run.descriptor);
                descriptors.chain([&publication.deletions]).any(|next| rotation.is_outdated(next))
            }
            Command::PutSetting { value, .. } | Command::PutLargeSetting { value, .. } => {
                rotation.is_outdated(value)
            }
            Command::Job(command) => {
                command.list_envelopes().into_iter().any(|next| rotation.is_outdated(next))
            }
            _ => false,
        })
    }

    pub(super) fn check_setting_name(name: &str) -> Result<(), Rejection> {
        match name {
            ROTATION_SETTING => {
                Err(Rejection::Invalid { reason: format!("the setting {name} is reserved") })
            }
            _ => Ok(()),
        }
    }

    pub(super) fn rotate_key(&mut self, index: u64, epoch: &KeyEpoch) -> Result<(), Rejection> {
        if self.is_rotating_key() || epoch.number != self.get_key_epoch() + 1 {
            return Err(Rejection::Conflict);
        }
        let epoch = epoch.clone();
        self.store_rotation(&KeyRotation { epoch, start_index: index, is_finished: false });
        Ok(())
    }

    /// Only a gateway can tell an object's key, so it vouches for those.
    pub(super) fn finish_key_rotation(&mut self, number: u32) -> Result<(), Rejection> {
        let is_due = |rotation: &KeyRotation| {
            rotation.epoch.number == number
                && !rotation.is_finished
                && !self.has_session_before(rotation.start_index)
                && !self.iter_envelopes().any(|envelope| rotation.is_outdated(envelope))
        };
        let rotation = self.get_key_rotation().filter(is_due).ok_or(Rejection::Conflict)?;
        self.store_rotation(&KeyRotation { is_finished: true, ..rotation });
        Ok(())
    }

    fn store_rotation(&mut self, rotation: &KeyRotation) {
        let version = self.get_setting_version(ROTATION_SETTING) + 1;
        let value = Envelope { ciphertext: codec::encode(rotation).into(), objects: Vec::new() };
        self.settings.insert(ROTATION_SETTING.into(), StoredSetting { version, value });
        self.setting_write_count += 1;
    }
}
