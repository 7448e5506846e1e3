//! The master keys that a client has, and which of them the cluster uses. No I/O.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;
use sealdex_protocol::chain::{Digest, HashedProposal, LogState};
use sealdex_protocol::command::KeyEpoch;
use sealdex_protocol::state::KeyRotation;
use sealdex_protocol::{ClusterId, RunId};
use sealdex_scheme::envelope::{AuthenticationError, get_message_version};
use sealdex_scheme::keys::{Keys, LookupKeys, MasterKey};

use crate::log_key::LogKey;

/// Dereferences to the keys that no rotation changes. The first state of the log selects them.
pub struct Keyring {
    /// The configured key, and then its successor.
    pub installed: Vec<InstalledKey>,
    lookup_keys: OnceLock<LookupKeys>,
    data_keys: RwLock<Arc<DataKeys>>,
}

/// One master key, and the keys that derive from it alone.
pub struct InstalledKey {
    /// The key as it was configured.
    pub master_key: MasterKey,
    /// The keys of epoch 0, for what a client must check before it knows the epoch.
    pub base_keys: Keys,
    /// Authenticates commands.
    pub log_key: LogKey,
}

/// The keys of the data in one state.
pub struct DataKeys {
    /// Encrypts all new data.
    pub current: Keys,
    /// It is kept after the rotation, for reads that began before its end.
    previous: Option<Keys>,
    /// The index of the installed key that `current` derives from.
    installed_index: usize,
}

impl DataKeys {
    /// Iterates over the keys that may decrypt stored data, from the current one.
    pub fn iter_keys(&self) -> impl Iterator<Item = &Keys> {
        std::iter::once(&self.current).chain(&self.previous)
    }

    /// Returns the first success of `decrypt` among [`Self::iter_keys`].
    pub(crate) fn try_keys<T>(
        &self,
        decrypt: impl Fn(&Keys) -> Result<T, AuthenticationError>,
    ) -> Result<T, AuthenticationError> {
        self.iter_keys().find_map(|keys| decrypt(keys).ok()).ok_or(AuthenticationError)
    }
}

impl Deref for Keyring {
    type Target = LookupKeys;

    #[inline]
    fn deref(&self) -> &LookupKeys {
        self.lookup_keys.get().unwrap_or_else(|| &self.installed[0].base_keys)
    }
}

impl Keyring {
    /// Installs `master_key` and its successor, if any. `author` marks this client's commands.
    pub fn new(master_key: &MasterKey, cluster_id: ClusterId, author: u64) -> Self {
        let installed = Vec::from_iter(master_key.split_keys().into_iter().map(|master_key| {
            let base_keys = Keys::new(&master_key, cluster_id.0);
            InstalledKey { log_key: LogKey::new(&base_keys, author), master_key, base_keys }
        }));
        let current = installed[0].base_keys.clone();
        let data_keys = Arc::new(DataKeys { current, previous: None, installed_index: 0 }).into();
        Self { installed, lookup_keys: OnceLock::new(), data_keys }
    }

    /// Returns the keys of the data in the replica.
    #[inline]
    pub fn get_data_keys(&self) -> Arc<DataKeys> {
        self.data_keys.read().clone()
    }

    /// Returns the key that the replica names.
    pub fn get_current_key(&self) -> &InstalledKey {
        &self.installed[self.data_keys.read().installed_index]
    }

    pub(crate) fn find_key(&self, key_id: Digest) -> Option<&InstalledKey> {
        Some(&self.installed[self.find_index(key_id)?])
    }

    fn find_index(&self, key_id: Digest) -> Option<usize> {
        self.installed.iter().position(|key| key.log_key.id == key_id)
    }

    /// Returns the keys of the segments of `run`, which was built in `epoch`.
    #[inline]
    pub fn derive_run_keys(&self, run: RunId, epoch: u32) -> Result<Keys, AuthenticationError> {
        let data_keys = self.get_data_keys();
        let keys = data_keys.iter_keys().find(|keys| keys.get_epoch() == epoch);
        Ok(keys.ok_or(AuthenticationError)?.derive_run_keys(run.0))
    }

    /// Returns the key of the commands that follow `state`. A new cluster gets the configured one.
    pub fn select_log_key(&self, state: &LogState) -> &LogKey {
        let key = state.get_key_id().and_then(|key_id| self.find_key(key_id));
        &key.unwrap_or(&self.installed[0]).log_key
    }

    /// Returns the ID of a key under which the proposal is authentic.
    pub(crate) fn find_signer(&self, hashed: &HashedProposal) -> Option<Digest> {
        let mut keys = self.installed.iter().map(|key| &key.log_key);
        keys.find(|key| key.is_authentic(hashed)).map(|key| key.id)
    }

    /// Returns the epoch that makes `next` the key after `state`.
    pub fn create_epoch(&self, state: &LogState, next: &InstalledKey) -> KeyEpoch {
        let number = state.get_key_epoch() + 1;
        let earlier = state.get_key_rotation().into_iter();
        let earlier = earlier.flat_map(|rotation| rotation.epoch.earlier_key_ids);
        KeyEpoch {
            number,
            key_id: next.log_key.id,
            earlier_key_ids: earlier.chain(state.get_key_id()).collect(),
            envelope_version: get_message_version(number),
            lookup_keys: next.base_keys.wrap_lookup_keys(number, self).into(),
        }
    }

    /// Whether every key that the data after `rotation` needs is installed.
    pub(crate) fn has_keys_for(&self, rotation: &KeyRotation) -> bool {
        self.open_rotation(rotation)
            .is_some_and(|keys| rotation.is_finished || keys.previous.is_some())
    }

    /// Returns `None` if the key of `rotation` is not installed.
    fn open_rotation(&self, rotation: &KeyRotation) -> Option<DataKeys> {
        let KeyEpoch { number, key_id, earlier_key_ids, lookup_keys, .. } = &rotation.epoch;
        let installed_index = self.find_index(*key_id)?;
        let base_keys = &self.installed[installed_index].base_keys;
        let lookup_keys = base_keys.unwrap_lookup_keys(*number, lookup_keys).ok()?;
        let previous = earlier_key_ids.last().filter(|_| !rotation.is_finished);
        let previous = previous
            .and_then(|&key_id| self.find_key(key_id))
            .map(|key| key.base_keys.derive_epoch_keys(number.saturating_sub(1), &lookup_keys));
        let current = base_keys.derive_epoch_keys(*number, &lookup_keys);
        Some(DataKeys { current, previous, installed_index })
    }

    /// Returns the keys of the data in `state`, unless its key is not installed.
    pub(crate) fn open_state(&self, state: &LogState) -> Option<DataKeys> {
        match state.get_key_rotation() {
            Some(rotation) => self.open_rotation(&rotation),
            None => {
                let installed_index =
                    state.get_key_id().and_then(|id| self.find_index(id)).unwrap_or(0);
                let current = self.installed[installed_index].base_keys.clone();
                Some(DataKeys { current, previous: None, installed_index })
            }
        }
    }

    /// Adopts the keys of `state`, whose sync has passed [`Self::has_keys_for`].
    pub(crate) fn follow_state(&self, state: &LogState) {
        let is_known = self.lookup_keys.get().is_some();
        if is_known && self.data_keys.read().current.get_epoch() == state.get_key_epoch() {
            return;
        }
        let Some(mut data_keys) = self.open_state(state) else { return };
        if is_known && data_keys.previous.is_none() {
            data_keys.previous = Some(self.data_keys.read().current.clone());
        }
        self.lookup_keys.get_or_init(|| LookupKeys::clone(&data_keys.current));
        *self.data_keys.write() = Arc::new(data_keys);
    }
}
