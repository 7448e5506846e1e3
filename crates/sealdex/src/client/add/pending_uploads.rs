//! The uploads whose outcome is not recorded yet. A file without a document is either new or deleted
//! on purpose, and after an interruption only the outcome of its upload tells which.
//!
//! Each upload has a recorded nonce, which gives its `Idempotency-Key`, and belongs to a block whose
//! start is recorded before its first upload. The log remembers only recent keys. While it has that of
//! the block's start, it also has those of the block's applied uploads. That also holds for a caller
//! with another [`KeyScope`], who finds neither. It does not hold for a block whose scope has changed.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use anyhow::Result;
use reqwest::Method;
use sealdex_api::{
    DocumentResponse, ErrorCode, MAX_SHARED_KEYS_PER_REQUEST, SHARED_KEY_PREFIX, SharedKeys,
    hash_text, iter_source_directories,
};
use tokio::sync::OnceCell;

use super::added_files::{FileChanges, FileHistory, FileSet, hash_source};
use super::input::{Input, InputFile};
use super::stored::{StoredFiles, is_file_changed};
use crate::client::GatewayClient;
use crate::client::error::{RequestError, has_error_code};

/// The outcome of at most one block's unsent uploads becomes unknown after an interruption.
const MIN_BLOCK_LENGTH: usize = 128;
/// Each start rewrites a bucket of the set.
const MAX_BLOCK_COUNT: usize = 1024;

/// What an interrupted command has done with a file that has no document.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum EarlierUpload {
    /// Repeating its `nonce` keeps that upload from applying later.
    NotApplied {
        nonce: u32,
    },
    Unknown,
    Applied,
}

/// Who can use and look up the idempotency keys of this command.
#[derive(Clone, Copy)]
pub(super) enum KeyScope {
    /// Each writer without a restriction.
    Shared,
    Caller,
}

impl KeyScope {
    fn get_prefix(self) -> &'static str {
        match self {
            Self::Shared => SHARED_KEY_PREFIX,
            Self::Caller => "add-",
        }
    }

    fn build_upload_key(self, UploadKey(key): UploadKey, nonce: u32) -> String {
        format!("{}{key:016x}{nonce:08x}", self.get_prefix())
    }

    fn build_block_key(self, block_id: u32) -> String {
        format!("{}block-{block_id:08x}", self.get_prefix())
    }
}

/// One version of one document, as the key of the fingerprints of its uploads. Their values have the
/// ID of the block, and then the nonce.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct UploadKey(u64);

impl UploadKey {
    fn new(sha256: &str, target_hash: u32) -> Self {
        Self(hash_text(&format!("uploads of {sha256} as {target_hash}")))
    }

    fn from_document(document: &DocumentResponse) -> Option<Self> {
        let (sha256, source) = document.sha256.as_ref().zip(document.source.as_ref())?;
        Some(Self::new(sha256, hash_target(&document.id, source)))
    }

    fn iter_file_keys(file: &InputFile) -> impl Iterator<Item = Self> {
        file.iter_sources().map(|source| Self::new(&file.sha256, hash_target(&file.id, source)))
    }
}

fn hash_target(id: &str, source: &str) -> u32 {
    hash_source(&format!("{id:?} {source}"))
}

/// Finds the uploads of a file after a move. A value has the [`hash_source`] of one of its directories,
/// and then the [`hash_target`].
fn build_move_key(file: &InputFile) -> u64 {
    hash_text(&format!("uploads of {} modified at {}", file.sha256, file.time_hash))
}

fn add_move_values(set: &mut FileSet, file: &InputFile, target_hash: u32) {
    let key = build_move_key(file);
    for directory in iter_source_directories(&file.source) {
        set.add_value(key, u64::from(hash_source(directory)) << 32 | u64::from(target_hash));
    }
}

fn get_block_id(value: u64) -> u32 {
    (value >> 32) as u32
}

fn build_start_key(block_id: u32) -> u64 {
    hash_text(&format!("start of the upload block {block_id}"))
}

fn build_scope_change_key(block_id: u32) -> u64 {
    hash_text(&format!("scope change of the upload block {block_id}"))
}

struct UploadBlock {
    id: u32,
    initial_scope: KeyScope,
    start: OnceCell<()>,
    /// Set once the cluster has the record that the remaining keys have [`KeyScope::Caller`].
    scope_change: OnceCell<()>,
}

/// Whether `error` states that the caller may not use a shared key, and that nothing has applied.
fn is_shared_key_refusal(error: &anyhow::Error) -> bool {
    has_error_code(error, ErrorCode::Forbidden)
        && !is_outcome_open(error)
        && error.to_string().contains(SHARED_KEY_PREFIX)
}

/// An upload of this command.
pub(super) struct PlannedUpload {
    key: UploadKey,
    target_hash: u32,
    nonce: u32,
    block: Arc<UploadBlock>,
}

impl PlannedUpload {
    /// Calls `send` with its `Idempotency-Key`, and again with one of the caller's own scope if the
    /// caller has got a restriction since the command started.
    pub async fn send_request<T, F: Future<Output = Result<T>>>(
        &self,
        gateway: &GatewayClient,
        send: impl Fn(String) -> F,
    ) -> Result<T> {
        let block = &*self.block;
        if matches!(block.initial_scope, KeyScope::Shared) && !block.scope_change.initialized() {
            let attempt =
                async { send(self.prepare_request(gateway, KeyScope::Shared).await?).await };
            match attempt.await {
                Err(error) if is_shared_key_refusal(&error) => {}
                result => return result,
            }
            let fingerprints = FileSet::from_keys([build_scope_change_key(block.id)]);
            block
                .scope_change
                .get_or_try_init(|| fingerprints.insert_into_cluster(gateway))
                .await?;
        }
        send(self.prepare_request(gateway, KeyScope::Caller).await?).await
    }

    /// Records the start of its block if that is due, and returns its `Idempotency-Key`.
    async fn prepare_request(&self, gateway: &GatewayClient, scope: KeyScope) -> Result<String> {
        let record_start = || {
            let idempotency_key = scope.build_block_key(self.block.id);
            async move {
                FileSet::insert_key(gateway, build_start_key(self.block.id), &idempotency_key).await
            }
        };
        self.block.start.get_or_try_init(record_start).await?;
        Ok(scope.build_upload_key(self.key, self.nonce))
    }

    fn get_value(&self) -> u64 {
        u64::from(self.block.id) << 32 | u64::from(self.nonce)
    }

    pub fn add_fingerprints(&self, set: &mut FileSet, file: &InputFile) {
        set.add_value(self.key.0, self.get_value());
        add_move_values(set, file, self.target_hash);
    }

    /// Returns the key of the fingerprint that states that its block has started, if it has.
    pub fn find_start_key(&self) -> Option<u64> {
        self.block.start.initialized().then(|| build_start_key(self.block.id))
    }
}

/// Assigns the uploads of this command to blocks.
pub(super) struct UploadPlanner {
    scope: KeyScope,
    block_length: usize,
    block: Option<Arc<UploadBlock>>,
    count: usize,
}

impl UploadPlanner {
    pub fn new(scope: KeyScope, upload_count: usize) -> Self {
        let block_length = MIN_BLOCK_LENGTH.max(upload_count / MAX_BLOCK_COUNT);
        Self { scope, block_length, block: None, count: 0 }
    }

    /// `source` is the one that the document of `file` gets.
    pub fn plan_upload(
        &mut self,
        file: &InputFile,
        source: &str,
        earlier: Option<EarlierUpload>,
    ) -> PlannedUpload {
        self.block.take_if(|_| self.count.is_multiple_of(self.block_length));
        self.count += 1;
        let create_block = || {
            Arc::new(UploadBlock {
                id: rand::random(),
                initial_scope: self.scope,
                start: OnceCell::new(),
                scope_change: OnceCell::new(),
            })
        };
        let target_hash = hash_target(&file.id, source);
        PlannedUpload {
            key: UploadKey::new(&file.sha256, target_hash),
            target_hash,
            nonce: match earlier {
                Some(EarlierUpload::NotApplied { nonce }) => nonce,
                _ => rand::random(),
            },
            block: self.block.get_or_insert_with(create_block).clone(),
        }
    }
}

/// Whether an upload that has failed with `error` may have applied, or may still.
pub(super) fn is_outcome_open(error: &anyhow::Error) -> bool {
    let is_open = |error: &RequestError| match error {
        RequestError::Rejected { status, follows_unknown_outcome, .. } => {
            *follows_unknown_outcome || status.is_server_error() && status.as_u16() != 503
        }
        error => error.is_outcome_unknown(),
    };
    error.downcast_ref().is_some_and(is_open)
        || has_error_code(error, ErrorCode::IdempotencyKeyReused)
}

/// The recorded uploads of the files and the documents of this command.
#[derive(Clone, Copy)]
pub(super) struct PendingUploads<'a>(pub &'a FileHistory);

/// The outcomes for the files without a document, by their IDs.
#[derive(Default)]
pub(super) struct EarlierUploads<'a> {
    pub by_id: HashMap<&'a str, EarlierUpload>,
    /// The changed files that may have been stored at a path that no longer has them or their document.
    pub moved_ids: HashSet<&'a str>,
    /// The uploads to such paths that have not applied.
    pub obsolete: FileSet,
}

impl PendingUploads<'_> {
    /// Returns the keys that the history must have.
    pub fn list_keys(input: &Input, stored_files: &StoredFiles<'_>) -> Vec<u64> {
        let changed_files = input.files.iter().filter(|file| is_file_changed(file, stored_files));
        let upload_keys = iter_upload_keys(input, stored_files).map(|key| key.0);
        upload_keys.chain(changed_files.map(build_move_key)).collect()
    }

    /// Removes the uploads of `file` that earlier commands have recorded.
    pub fn remove_file_uploads(self, changes: &mut FileChanges, file: &InputFile) {
        for source in file.iter_sources() {
            let target_hash = hash_target(&file.id, source);
            if self.remove_uploads(changes, UploadKey::new(&file.sha256, target_hash)) {
                add_move_values(&mut changes.removed, file, target_hash);
            }
        }
    }

    /// Puts `upload` in place of the earlier ones of its version.
    pub fn replace_uploads(self, changes: &mut FileChanges, upload: &PlannedUpload) {
        self.remove_uploads(changes, upload.key);
    }

    pub fn remove_document_uploads(self, changes: &mut FileChanges, document: &DocumentResponse) {
        UploadKey::from_document(document).map(|key| self.remove_uploads(changes, key));
    }

    /// Returns whether there were any.
    fn remove_uploads(self, changes: &mut FileChanges, UploadKey(key): UploadKey) -> bool {
        self.0.iter_values(key).map(|value| changes.removed.add_value(key, value)).count() > 0
    }

    pub async fn fetch_outcomes<'a>(
        self,
        gateway: &GatewayClient,
        scope: KeyScope,
        input: &'a Input,
        stored_files: &StoredFiles<'_>,
    ) -> Result<EarlierUploads<'a>> {
        let changed_files = input.files.iter().filter(|file| is_file_changed(file, stored_files));
        let is_new = |file: &InputFile| !stored_files.contains_key(&file.id);
        let known_keys = HashSet::<_>::from_iter(iter_upload_keys(input, stored_files));
        let scanned: HashSet<_> = input.list_scanned_tree().into_iter().map(hash_source).collect();
        let mut moved_keys = HashMap::<_, Vec<_>>::new();
        for file in changed_files.clone() {
            moved_keys.entry(build_move_key(file)).or_insert_with_key(|&move_key| {
                let values = self.0.iter_values(move_key);
                let values = values.filter(|value| scanned.contains(&((value >> 32) as u32)));
                let keys = values.map(|value| UploadKey::new(&file.sha256, value as u32));
                keys.filter(|key| !known_keys.contains(key)).collect()
            });
        }
        let candidates = FileSet::from_keys(moved_keys.values().flatten().map(|key| key.0));
        let moved_history = candidates.find_in_cluster(gateway).await?;
        let new_files = input.files.iter().filter(|file| is_new(file));
        let own_keys = new_files.flat_map(UploadKey::iter_file_keys);
        let own = own_keys.flat_map(|key| self.0.iter_values(key.0).map(move |value| (key, value)));
        let moved = moved_history.iter_pairs().map(|(key, value)| (UploadKey(key), value));
        let outcomes = query_outcomes(gateway, scope, own.chain(moved).collect()).await?;

        let may_have_applied =
            |key: &UploadKey| outcomes.get(key).is_some_and(|&old| old >= EarlierUpload::Unknown);
        let mut uploads = EarlierUploads::default();
        for (key, value) in moved_history.iter_pairs() {
            if !may_have_applied(&UploadKey(key)) {
                uploads.obsolete.add_value(key, value);
            }
        }
        moved_keys.retain(|_, keys| keys.iter().any(may_have_applied));
        for file in changed_files {
            let outcome =
                UploadKey::iter_file_keys(file).filter_map(|key| outcomes.get(&key)).max();
            if let Some(&outcome) = outcome.filter(|_| is_new(file)) {
                uploads.by_id.insert(&file.id, outcome);
            } else if moved_keys.contains_key(&build_move_key(file)) {
                uploads.moved_ids.insert(&file.id);
            }
        }
        Ok(uploads)
    }
}

fn iter_upload_keys(
    input: &Input,
    stored_files: &StoredFiles<'_>,
) -> impl Iterator<Item = UploadKey> {
    let documents = stored_files.values().filter_map(|old| UploadKey::from_document(&old.document));
    input.files.iter().flat_map(UploadKey::iter_file_keys).chain(documents)
}

async fn query_outcomes(
    gateway: &GatewayClient,
    scope: KeyScope,
    uploads: Vec<(UploadKey, u64)>,
) -> Result<HashMap<UploadKey, EarlierUpload>> {
    let mut block_ids = HashSet::<_>::from_iter(uploads.iter().map(|old| get_block_id(old.1)));
    let candidates = FileSet::from_keys(block_ids.iter().copied().map(build_start_key));
    let starts = candidates.find_in_cluster(gateway).await?;
    block_ids.retain(|&id| starts.iter_values(build_start_key(id)).next().is_some());
    let started = uploads.iter().filter(|(_, value)| block_ids.contains(&get_block_id(*value)));
    let keys = started.map(|&(key, value)| scope.build_upload_key(key, value as u32));
    let applied = find_applied_keys(gateway, keys.collect()).await?;
    let candidates = FileSet::from_keys(block_ids.iter().copied().map(build_scope_change_key));
    let scope_changes = candidates.find_in_cluster(gateway).await?;
    let uniform_ids =
        block_ids.iter().filter(|&&id| !scope_changes.has_value(build_scope_change_key(id), 0));
    let keys = uniform_ids.map(|&id| scope.build_block_key(id));
    // The log may forget a start between the two lookups of keys, so this one must be the second.
    let remembered_starts = find_applied_keys(gateway, keys.collect()).await?;

    let mut outcomes = HashMap::new();
    for (key, value) in uploads {
        let (block_id, nonce) = (get_block_id(value), value as u32);
        let outcome = if applied.contains(&scope.build_upload_key(key, nonce)) {
            EarlierUpload::Applied
        } else if block_ids.contains(&block_id)
            && !remembered_starts.contains(&scope.build_block_key(block_id))
        {
            EarlierUpload::Unknown
        } else {
            EarlierUpload::NotApplied { nonce }
        };
        let maximum = outcomes.entry(key).or_insert(outcome);
        *maximum = outcome.max(*maximum);
    }
    Ok(outcomes)
}

async fn find_applied_keys(gateway: &GatewayClient, keys: Vec<String>) -> Result<HashSet<String>> {
    let mut applied = HashSet::new();
    for chunk in keys.chunks(MAX_SHARED_KEYS_PER_REQUEST) {
        let body = SharedKeys { keys: chunk.to_vec() };
        let reply: SharedKeys =
            gateway.send_json(Method::POST, "/v1/added-files/applied", &body).await?;
        applied.extend(reply.keys);
    }
    Ok(applied)
}
