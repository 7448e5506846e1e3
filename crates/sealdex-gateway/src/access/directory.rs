//! The directory of API keys, groups, walls and people, which every gateway follows.
//!
//! Entries are spread over encrypted cluster settings, the *buckets*, by a keyed hash of their IDs.
//! A change rewrites one bucket, and other gateways decrypt only that one.

use std::sync::{Arc, LazyLock};

use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use sealdex_api::access::SignOnSettings;
use sealdex_client::{Attempt, Client, SettingsSnapshot, Tombstone};
use sealdex_protocol::version::Version;

use super::capacity::{Capacity, check_directory_capacity};
use super::entry::{DirectoryEntry, DirectoryEntryId, Format1Key};
use super::index::DirectoryIndex;
use super::person::{Person, Profile};
use crate::error::{ApiError, ErrorCode};

const HASHED_BUCKET_COUNT: usize = 1024;
/// The first byte of a bucket. A JSON list of entries follows; in format 1, a postcard list of keys.
const FORMAT_VERSION: u8 = 5;
/// The layout of format 5, in a directory that a release without tombstones has written to.
const UPGRADED_FORMAT_VERSION: u8 = 4;
/// Formats 2 and 3 are formats 4 and 5 without creation IDs.
const PREVIOUS_FORMAT_VERSION: u8 = 3;

/// The last bucket is the whole table of format 1. It only loses entries.
static BUCKET_NAMES: LazyLock<Vec<String>> = LazyLock::new(|| {
    (0..HASHED_BUCKET_COUNT)
        .map(|index| format!("directory/{index}"))
        .chain(["api-keys".to_owned()])
        .collect()
});

pub(crate) struct DirectoryStore {
    client: Client,
    directory: RwLock<Directory>,
}

/// The entries in this gateway's replica, which is as recent as its last read barrier.
#[derive(Default)]
pub(super) struct Directory {
    /// See [`Client::count_setting_writes`].
    pub version: u64,
    pub index: DirectoryIndex,
    buckets: Vec<Bucket>,
    /// Whether a bucket has format 1, 2 or 4.
    is_upgraded: bool,
}

#[derive(Default)]
struct Bucket {
    version: u64,
    byte_count: usize,
    entries: Vec<Arc<DirectoryEntry>>,
}

pub(super) struct BucketWrite {
    name: &'static str,
    /// The bucket's current version.
    version: u64,
    value: Vec<u8>,
    /// The number of all setting writes, if one to another bucket could use up the capacity.
    required_write_count: Option<u64>,
}

#[derive(serde::Serialize)]
pub(super) enum Change {
    Add(Arc<DirectoryEntry>),
    Put(Arc<DirectoryEntry>),
    /// Like `Put`, but the entry keeps the creation ID that it has.
    Restore(Arc<DirectoryEntry>),
    Remove,
}

impl DirectoryStore {
    pub(super) fn new(client: Client) -> Self {
        let buckets = BUCKET_NAMES.iter().map(|_| Bucket::default()).collect();
        let directory = Directory { buckets, ..Directory::default() };
        client.set_wall_labels(&directory.index.walls.labels);
        Self { client, directory: RwLock::new(directory) }
    }

    /// Returns the latest entries, sorted by ID.
    pub async fn list_entries(&self) -> Result<Vec<DirectoryEntry>, ApiError> {
        self.client.synchronize().await?;
        self.list_replica_entries()
    }

    /// Returns the entries as of the last read barrier, sorted by ID.
    pub fn list_replica_entries(&self) -> Result<Vec<DirectoryEntry>, ApiError> {
        Ok(self.load_directory()?.index.entries.values().map(|entry| (**entry).clone()).collect())
    }

    /// Returns the sign-on settings and the key of their tokens, as of the last read barrier.
    pub fn get_sign_on(&self) -> Result<(SignOnSettings, [u8; 32]), ApiError> {
        match self.load_directory()?.index.get_sign_on() {
            Some((settings, token_key)) => Ok((settings.clone(), token_key)),
            None => Err(ApiError::new(ErrorCode::NotFound, "there is no sign-on provider")),
        }
    }

    /// Adds `entry` unless another attempt has, and returns `false` instead if its ID is taken.
    pub async fn add_entry(
        &self,
        entry: DirectoryEntry,
        attempt: &Attempt,
    ) -> Result<bool, ApiError> {
        self.apply_change(&entry.get_id(), Change::Add(entry.into()), attempt).await
    }

    /// Returns the secret of the API key `name`, which a request with `seed` has created.
    pub async fn recover_secret(&self, name: &str, seed: &str) -> Result<String, ApiError> {
        let id = DirectoryEntryId::ApiKey(name.to_owned());
        let find_secret = || self.read_index(|index| index.entries.get(&id)?.recover_secret(seed));
        if let Some(secret) = find_secret()? {
            return Ok(secret);
        }
        self.client.synchronize().await.map_err(|error| ApiError::from(error).qualify(true))?;
        find_secret()?.ok_or_else(|| {
            let message = format!(
                "this Idempotency-Key created the {id}, which has been revoked since or belongs to \
                 an earlier sign-in or release; send a new Idempotency-Key to create another"
            );
            ApiError::new(ErrorCode::IdempotencyKeyReused, message)
        })
    }

    /// Returns the tombstone that stands for all removals of releases without tombstones.
    pub fn get_unrecorded_tombstone() -> Tombstone {
        Tombstone::new("unrecorded removals", &())
    }

    /// Whether a release without tombstones may have removed entries from this directory.
    pub fn is_upgraded(&self) -> Result<bool, ApiError> {
        Ok(self.load_directory()?.is_upgraded)
    }

    /// Whether an entry has `id`, as of the last read barrier.
    pub fn contains_id(&self, id: &DirectoryEntryId) -> Result<bool, ApiError> {
        self.read_index(|index| index.entries.contains_key(id))
    }

    /// Adds or replaces `entry`.
    pub async fn put_entry(
        &self,
        entry: DirectoryEntry,
        attempt: &Attempt,
    ) -> Result<(), ApiError> {
        self.apply_change(&entry.get_id(), Change::Put(entry.into()), attempt).await.map(drop)
    }

    pub async fn remove_entry(
        &self,
        id: &DirectoryEntryId,
        attempt: &Attempt,
    ) -> Result<(), ApiError> {
        match self.apply_change(id, Change::Remove, attempt).await? {
            true => Ok(()),
            false => Err(ApiError::new(ErrorCode::NotFound, format!("there is no {id}"))),
        }
    }

    /// Stores the name and the groups of `profile` unless they are unchanged, and returns the person.
    pub async fn record_sign_in(
        &self,
        profile: &Profile,
        attempt: &Attempt,
    ) -> Result<Person, ApiError> {
        // The provider accepts a code once, so no other request is a retry of this one.
        let request = rand::random::<[u8; 16]>();
        self.put_person(&request, attempt, |index| Some(index.build_person(profile))).await
    }

    /// Revokes tokens of the person `id` through `revoke`. `request` identifies those tokens.
    pub async fn revoke_tokens(
        &self,
        id: &str,
        request: &[u8],
        attempt: &Attempt,
        revoke: impl Fn(&mut Person),
    ) -> Result<(), ApiError> {
        let build_person = |index: &DirectoryIndex| {
            let mut person = index.get_person(id)?.clone();
            revoke(&mut person);
            Some(person)
        };
        self.put_person(request, attempt, build_person).await.map(drop)
    }

    async fn put_person(
        &self,
        request: &[u8],
        attempt: &Attempt,
        build_person: impl Fn(&DirectoryIndex) -> Option<Person>,
    ) -> Result<Person, ApiError> {
        let mut person = None;
        let encode_write = |directory: &Directory| {
            person = build_person(&directory.index);
            let is_changed = |new: &Person| directory.index.get_person(&new.id) != Some(new);
            let Some(new) = person.clone().filter(is_changed) else { return Ok(None) };
            let entry = DirectoryEntry::Person(new);
            self.encode_change(directory, &entry.get_id(), &Change::Put(entry.into()))
        };
        self.write_bucket(request, attempt, encode_write).await?;
        person.ok_or_else(|| ApiError::new(ErrorCode::NotFound, "the person has not signed in"))
    }

    /// Calls `read` with the entries as of the last read barrier.
    pub fn read_index<T>(&self, read: impl FnOnce(&DirectoryIndex) -> T) -> Result<T, ApiError> {
        Ok(read(&self.load_directory()?.index))
    }

    pub(super) fn load_directory(&self) -> Result<RwLockReadGuard<'_, Directory>, ApiError> {
        let version = self.client.count_setting_writes();
        let directory = self.directory.read();
        if directory.version >= version {
            return Ok(directory);
        }
        drop(directory);
        let mut directory = self.directory.write();
        if directory.version < version {
            directory.load_changed_buckets(&self.client)?;
            // The start of a key rotation counts as a setting write.
            let master_key = self.client.list_master_keys().swap_remove(0);
            directory.index.epoch_secret =
                blake3::derive_key("sealdex sign-in epoch", master_key.as_bytes());
            directory.version = version;
        }
        Ok(RwLockWriteGuard::downgrade(directory))
    }

    /// Applies `change` by compare-and-swap, and returns whether it was applicable.
    async fn apply_change(
        &self,
        id: &DirectoryEntryId,
        change: Change,
        attempt: &Attempt,
    ) -> Result<bool, ApiError> {
        let request = match &change {
            // Each attempt generates another token key.
            Change::Put(entry) if let DirectoryEntry::SignOn { settings, .. } = &**entry => {
                serde_json::to_vec(settings)
            }
            // Each attempt generates another secret.
            Change::Add(entry) if let DirectoryEntry::ApiKey { description, .. } = &**entry => {
                serde_json::to_vec(&(id, "add", attempt.has_key().then_some(description)))
            }
            change => serde_json::to_vec(&(id, change)),
        };
        let request = request.expect("a change serializes");
        attempt.synchronize().await?;
        let get_tombstone =
            |directory: &Directory| directory.index.entries.get(id)?.get_tombstone();
        let tombstone = get_tombstone(&*self.load_directory()?);
        if let Change::Remove = change {
            attempt.add_tombstones(tombstone.as_slice()).await?;
        }
        let encode_write = |directory: &Directory| match &change {
            // Another request has removed the entry meanwhile.
            Change::Remove if get_tombstone(directory) != tombstone => Ok(None),
            _ => self.encode_change(directory, id, &change),
        };
        Ok(self.write_bucket(&request, attempt, encode_write).await?
            || (matches!(change, Change::Add(_) | Change::Remove)
                && attempt.is_replay(&request).await?))
    }

    /// Repeats `encode_write` until its write applies. Returns `false` if it has none.
    pub(super) async fn write_bucket(
        &self,
        request: &[u8],
        attempt: &Attempt,
        mut encode_write: impl FnMut(&Directory) -> Result<Option<BucketWrite>, ApiError>,
    ) -> Result<bool, ApiError> {
        attempt.synchronize().await?;
        loop {
            let Some(write) = encode_write(&*self.load_directory()?)? else { return Ok(false) };
            let exclusive =
                write.required_write_count.map(|count| attempt.require_write_count(count));
            let attempt = exclusive.as_ref().unwrap_or(attempt);
            if attempt.put_setting(request, write.name, write.version, &write.value).await? {
                return Ok(true);
            }
        }
    }

    pub(super) fn encode_change(
        &self,
        directory: &Directory,
        id: &DirectoryEntryId,
        change: &Change,
    ) -> Result<Option<BucketWrite>, ApiError> {
        let previous = directory.index.entries.get(id);
        let new_entry = match (change, previous) {
            (Change::Add(_), Some(_)) | (Change::Remove, None) => return Ok(None),
            (Change::Add(entry) | Change::Put(entry), _) => {
                let previous = previous.map(|previous| &**previous);
                Some((**entry).clone().assign_creation_id(previous).inherit_history(previous))
            }
            (Change::Restore(entry), _) => Some((**entry).clone()),
            (Change::Remove, _) => None,
        };
        let new_entry = new_entry.map(|mut entry| {
            if !self.client.has_cluster_version(Version::V11) {
                entry.remove_version_11_fields();
            }
            Arc::new(entry)
        });
        let is_previous = |entry| previous.is_some_and(|previous| Arc::ptr_eq(previous, entry));
        let index =
            directory.buckets.iter().position(|bucket| bucket.entries.iter().any(is_previous));
        let index = index.unwrap_or_else(|| {
            let id = postcard::to_stdvec(id).expect("an entry ID serializes");
            self.client.hash_setting_key(&id) as usize % HASHED_BUCKET_COUNT
        });
        let bucket = &directory.buckets[index];
        let entries = Vec::from_iter(
            bucket.entries.iter().filter(|entry| !is_previous(entry)).chain(&new_entry),
        );
        let format = if directory.is_upgraded { UPGRADED_FORMAT_VERSION } else { FORMAT_VERSION };
        let mut value = vec![format];
        serde_json::to_writer(&mut value, &entries).expect("entries serialize");

        let capacity = match change {
            Change::Add(entry) | Change::Put(entry) => {
                let total_bytes = directory.buckets.iter().map(|bucket| bucket.byte_count).sum();
                let added_bytes = value.len().saturating_sub(bucket.byte_count);
                check_directory_capacity(&directory.index, entry, total_bytes, added_bytes)?
            }
            // The limits are for new input, and the source of a backup has accepted its entries.
            Change::Restore(_) | Change::Remove => Capacity::Ample,
        };
        Ok(Some(BucketWrite {
            name: &BUCKET_NAMES[index],
            version: bucket.version,
            value,
            required_write_count: (capacity == Capacity::Scarce).then_some(directory.version),
        }))
    }
}

impl Directory {
    fn load_changed_buckets(&mut self, client: &Client) -> Result<(), ApiError> {
        for (name, bucket) in BUCKET_NAMES.iter().zip(&mut self.buckets) {
            if client.get_setting_version(name) == bucket.version {
                continue;
            }
            let Some(setting) = client.get_setting(name)? else { continue };
            let entries = decode_bucket(name, &setting.value)?;
            self.is_upgraded |=
                ![PREVIOUS_FORMAT_VERSION, FORMAT_VERSION].contains(&setting.value[0]);
            // An unchanged entry keeps its parsed keywords.
            for entry in &entries {
                match self.index.entries.get_mut(&entry.get_id()) {
                    Some(indexed) if indexed == entry => *indexed = entry.clone(),
                    _ => self.index.replace_entry(entry.get_id(), Some(entry)),
                }
            }
            let new_bucket =
                Bucket { version: setting.version, byte_count: setting.value.len(), entries };
            for entry in std::mem::replace(bucket, new_bucket).entries {
                // The entry may have a successor of its name, even in another bucket.
                let id = entry.get_id();
                if self.index.entries.get(&id).is_some_and(|other| Arc::ptr_eq(other, &entry)) {
                    self.index.replace_entry(id, None);
                }
            }
        }
        self.index.walls.update_shared_sets();
        Ok(())
    }
}

/// Returns the entries of `settings`, sorted by ID.
pub(crate) fn list_snapshot_entries(
    settings: &SettingsSnapshot,
) -> Result<Vec<Arc<DirectoryEntry>>, ApiError> {
    let mut entries = Vec::new();
    for name in BUCKET_NAMES.iter() {
        if let Some(setting) = settings.get_setting(name)? {
            entries.extend(decode_bucket(name, &setting.value)?);
        }
    }
    entries.sort_by_cached_key(|entry| entry.get_id());
    Ok(entries)
}

fn decode_bucket(name: &str, value: &[u8]) -> Result<Vec<Arc<DirectoryEntry>>, ApiError> {
    decode_entries(value).ok_or_else(|| {
        let message = format!("the setting {name} is not in format 1 to {FORMAT_VERSION}");
        ApiError::new(ErrorCode::Corrupt, message)
    })
}

fn decode_entries(value: &[u8]) -> Option<Vec<Arc<DirectoryEntry>>> {
    match value.split_first()? {
        (1, keys) => {
            let keys: Vec<Format1Key> = postcard::from_bytes(keys).ok()?;
            Some(keys.into_iter().map(|key| Arc::new(key.into())).collect())
        }
        (2..=FORMAT_VERSION, json) => serde_json::from_slice(json).ok(),
        _ => None,
    }
}
