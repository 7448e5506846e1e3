//! `POST /v1/restore`: a full backup, or an incremental one followed by its bases.

use std::collections::VecDeque;
use std::io::{Read, Seek, Write};
use std::sync::Arc;

use axum::extract::Request;
use bytes::Bytes;
use sealdex_api::RestoreResponse;
use sealdex_client::{
    Attempt, Body, BodyKind, Content, Document, EncodedDocuments, Importer, JobKind, MemoryAccount,
    MemoryReservation,
};
use sealdex_text::ExtractedText;
use tempfile::SpooledTempFile;
use tokio_util::io::ReaderStream;
use tokio_util::task::AbortOnDropHandle;

use crate::admission::UserShare;
use crate::backup::format::{
    BackupReader, ChainPosition, Entry, EntryKind, FRAME_BYTES, build_error,
};
use crate::backup::lineage::LineageCheck;
use crate::backup::quarantine::Quarantine;
use crate::backup::restored_settings::RestoredSettings;
use crate::backup::version_set::VersionSet;
use crate::containers::expander::ContainerBacklog;
use crate::context::{GatewayState, RequestContext};
use crate::endpoint::HandlerResult;
use crate::error::ApiError;
use crate::limits::{MAX_CONTENT_UPLOAD_MEMORY_BYTES, MEMORY_PER_FILE_BYTE, MEMORY_PER_TEXT_BYTE};
use crate::request::read_boolean_parameters;
use crate::reservation::resize_reservation;
use crate::response::respond_with_json;

/// A larger content waits for its document in the spool directory.
const MAX_BUFFERED_CONTENT_BYTES: usize = 4 << 20;
/// The memory for the entries of an ordinary frame.
const FRAME_MEMORY_BYTES: usize = 2 * FRAME_BYTES * MEMORY_PER_TEXT_BYTE;
/// The memory of the frames that are tokenized at once.
const MAX_WINDOW_BYTES: usize = 96 << 20;

type EncodingTask = AbortOnDropHandle<Result<EncodedDocuments, ApiError>>;

struct Restore {
    state: Arc<GatewayState>,
    user: UserShare,
    account: MemoryAccount,
    reader: BackupReader,
    importer: Importer,
    settings: RestoredSettings,
    quarantine: Quarantine,
    /// The content of the next document, which can span many frames.
    content: SpooledTempFile,
    /// Likewise the text that was extracted from it.
    readable_text: Option<SpooledTempFile>,
    /// The documents that end in the current frame.
    documents: Vec<Document>,
    /// Covers `documents`.
    reservation: MemoryReservation,
    /// The memory of the [`VersionSet`] that is in use.
    version_bytes: usize,
    /// The documents of earlier frames, in order.
    encodings: VecDeque<(EncodingTask, MemoryReservation)>,
}

/// Add the documents, holds and access rules of a backup that has one of this gateway's master keys
#[utoipa::path(post, path = "/v1/restore",
    params(("assume_order" = Option<bool>, Query, description = "Accept backups of formats 2 and 3 that are not one chain, because the first is the newest"),
        ("trust_labels" = Option<bool>, Query, description = "Bring deleted documents back without the label `restored:unreviewed`, because none gained a walled label after the backup"),
        ("Idempotency-Key" = Option<String>, Header)),
    request_body(description = "The backup file. An incremental one is followed by its bases. The manifests of all, in the same order, may precede them",
        content(("application/octet-stream"))),
    responses((status = 200, description = "All is durable and searchable", body = RestoreResponse)))]
pub(crate) async fn restore_backup(
    context: &mut RequestContext,
    request: Request,
) -> HandlerResult {
    context.caller.check_unrestricted("restore")?;
    let [assumes_order, trusts_labels] =
        read_boolean_parameters(&request, ["assume_order", "trust_labels"])?;
    let state = context.state.clone();
    let account = context.get_permit().get_memory_account().clone();
    // A user who runs the command again sends a new key.
    context.attempt.iter_mut().for_each(Attempt::enable_repeat_detection);
    context.get_attempt().synchronize().await?;
    // Deletes are tracked from here, which must precede the `100 Continue` of the first read.
    let mut importer = context.begin_import(JobKind::Restore).await?;
    let reader =
        BackupReader::open(state.client.list_master_keys(), request.into_body(), &account).await?;
    let quarantine = Quarantine::new(state.clone(), trusts_labels)?;
    importer.keep_labels(quarantine.build_label_source());
    let steps = importer.begin_steps(&reader.get_backup_id())?;
    let mut restore = Restore {
        settings: RestoredSettings::new(state.clone(), steps),
        quarantine,
        user: context.get_user_share(),
        reader,
        importer,
        content: create_spool(&state),
        readable_text: None,
        documents: Vec::new(),
        encodings: VecDeque::new(),
        version_bytes: 0,
        reservation: account.try_reserve(0)?,
        state,
        account,
    };
    let backlog = ContainerBacklog::capture(&restore.state.client).await;
    let result = restore.store_all(assumes_order).await;
    let has_changes = restore.settings.has_changes || restore.importer.may_have_published();
    result.map_err(|error| error.qualify(has_changes))?;
    let restored = restore.importer.finish().await;
    let restored = restored.map_err(|error| ApiError::from(error).qualify(has_changes))?;
    backlog.finish_new_containers(context).await?;
    let RestoredSettings { added_key_names: api_keys, mut warnings, .. } = restore.settings;
    warnings.extend(restore.quarantine.build_warning().await);
    let response = RestoreResponse { restored, api_keys, warnings };
    context.set_audit_target(&response);
    Ok(respond_with_json(&response))
}

impl Restore {
    async fn store_all(&mut self, assumes_order: bool) -> Result<(), ApiError> {
        let (newest, included, mut missing) = self.read_newest_backup().await?;
        let mut lineage = None;
        if let Some(included) =
            Some(included).filter(|_| newest.snapshot_time == 0 && !assumes_order)
        {
            lineage = Some(LineageCheck::new(&self.account, newest.generation, included).await?);
        }
        if newest.generation == 0 {
            self.reader.expect_end().await?;
        }
        while self.reader.open_next_file().await? {
            let generation = self.read_base_backup(&newest, &mut missing, &mut lineage).await?;
            if let Some(check) = lineage {
                lineage = Some(check.finish_base(generation, &missing).await?);
            }
        }
        drop(lineage);
        let missing_count = missing.iter_versions().count();
        if missing_count > 0 {
            return Err(build_error(format!(
                "the backup is incremental, and {missing_count} of its documents are in an earlier \
                 backup that was not given"
            )));
        }
        if self.importer.publish_documents().await? {
            self.quarantine.record_origin(&self.settings.step).await?;
            self.settings.install_drives().await?;
            self.settings.install_access().await?;
        }
        Ok(())
    }

    /// Returns the backup's position, the versions that it includes, and those that its bases must supply.
    async fn read_newest_backup(
        &mut self,
    ) -> Result<(ChainPosition, VersionSet, VersionSet), ApiError> {
        let mut position = ChainPosition::default();
        let mut included = VersionSet::new(&self.account)?;
        let mut manifest = VersionSet::new(&self.account)?;
        while let Some(entries) = self.reader.read_entries().await? {
            for entry in entries {
                self.quarantine.observe_entry(&entry, &self.settings.step)?;
                let Some(entry) = self.settings.consume_entry(entry).await? else { continue };
                position.apply_entry(&entry);
                match entry {
                    Entry::Version(version) if position.generation > 0 => {
                        included.add_versions(&[version]).await?;
                        self.version_bytes = included.get_reserved_bytes();
                    }
                    Entry::Manifest(versions) if position.generation > 0 => {
                        manifest.add_versions(&versions).await?;
                    }
                    entry => self.add_document_entry(entry).await?,
                }
            }
            if !self.settings.hold_exemptions.is_empty() {
                self.importer.exempt_from_holds(&self.settings.hold_exemptions);
            }
            self.encode_documents().await?;
        }
        self.import_encoded(0).await?;
        let mut missing = manifest.into_sorted().await?;
        let subtract = move || {
            included.iter_versions().for_each(|version| _ = missing.remove_version(version));
            (position, included, missing)
        };
        self.user.run_blocking(subtract).await
    }

    /// Returns the generation of the base.
    async fn read_base_backup(
        &mut self,
        newest: &ChainPosition,
        missing: &mut VersionSet,
        lineage: &mut Option<LineageCheck>,
    ) -> Result<u32, ApiError> {
        self.version_bytes = missing.get_reserved_bytes();
        let (mut position, mut is_needed) = (ChainPosition::default(), false);
        while let Some(entries) = self.reader.read_entries().await? {
            for entry in entries {
                position.apply_entry(&entry);
                if let Some(check) = lineage {
                    check.apply_entry(&entry, position.generation, missing).await?;
                    self.version_bytes = missing.get_reserved_bytes() + check.get_reserved_bytes();
                }
                match entry {
                    Entry::Generation(_) | Entry::SnapshotTime(_) => {
                        newest.check_base(&position)?
                    }
                    Entry::Version(version) => is_needed = missing.remove_version(version),
                    entry if is_needed => self.add_document_entry(entry).await?,
                    _ => {}
                }
            }
            self.encode_documents().await?;
        }
        self.import_encoded(0).await?;
        Ok(position.generation)
    }

    /// Ignores an entry that is not a part of a document.
    async fn add_document_entry(&mut self, entry: Entry) -> Result<(), ApiError> {
        match entry {
            Entry::Content(part) => {
                self.content.write_all(&part).map_err(ApiError::from_spool_error)?
            }
            Entry::ReadableText(part) => {
                let spool = self.readable_text.get_or_insert_with(|| create_spool(&self.state));
                spool.write_all(&part).map_err(ApiError::from_spool_error)?
            }
            Entry::Document { id, keywords, kind } => {
                let mut body = self.build_body(kind).await?;
                if let Some(spool) = self.readable_text.take() {
                    self.content = spool;
                    body.set_readable_text(self.load_content(MEMORY_PER_FILE_BYTE).await?.into());
                }
                self.documents.push(Document { id, keywords, body });
            }
            _ => {}
        }
        Ok(())
    }

    async fn build_body(&mut self, kind: EntryKind) -> Result<Body, ApiError> {
        let (name, media_type, words, source, extracted) = match kind {
            EntryKind::Empty => return Ok(Body::Empty),
            EntryKind::Text => {
                let text = String::from_utf8(self.load_content(MEMORY_PER_TEXT_BYTE).await?);
                return text.map(Body::Text).map_err(|_| build_error("a text is not valid UTF-8"));
            }
            EntryKind::Analyzed { kind, source, analysis } => {
                let content = match kind {
                    BodyKind::File { .. } => self.take_file_content().await?,
                    _ => Bytes::from(self.load_content(MEMORY_PER_TEXT_BYTE).await?).into(),
                };
                return Ok(Body::Analyzed { kind, content, source, analysis });
            }
            EntryKind::File { name, media_type, words } => (name, media_type, words, None, None),
            EntryKind::FileWithoutMembers { name, media_type, words, source, extracted } => {
                let extracted = extracted.map(|(text, fields, warning)| ExtractedText {
                    text,
                    fields,
                    warning,
                    ..ExtractedText::default()
                });
                (name, media_type, words, source, extracted)
            }
            EntryKind::ExtractedFile { name, media_type, words, source, extracted } => {
                let extracted = extracted.map(|(text, fields, warning, members)| ExtractedText {
                    text,
                    fields,
                    warning,
                    members,
                    ..ExtractedText::default()
                });
                (name, media_type, words, source, extracted)
            }
        };
        let content = self.take_file_content().await?;
        Ok(Body::File { name, media_type, words, content, source, extracted })
    }

    /// Streams a content that would take much of the user's memory, as its upload did.
    async fn take_file_content(&mut self) -> Result<Content, ApiError> {
        let length = self.content.stream_position().map_err(ApiError::from_spool_error)? as usize;
        let max_bytes = MAX_CONTENT_UPLOAD_MEMORY_BYTES.max(self.account.get_max_bytes() / 2);
        if length * MEMORY_PER_FILE_BYTE <= max_bytes {
            return Ok(Bytes::from(self.load_content(MEMORY_PER_FILE_BYTE).await?).into());
        }
        let spool = self.take_content(MAX_CONTENT_UPLOAD_MEMORY_BYTES).await?;
        let file = tokio::fs::File::from(spool.into_file().map_err(ApiError::from_spool_error)?);
        Ok(self.state.client.upload_content(ReaderStream::with_capacity(file, FRAME_BYTES)).await?)
    }

    async fn load_content(&mut self, memory_per_byte: usize) -> Result<Vec<u8>, ApiError> {
        let length = self.content.stream_position().map_err(ApiError::from_spool_error)? as usize;
        let mut spool = self.take_content(length * memory_per_byte).await?;
        let mut bytes = vec![0; length];
        spool.read_exact(&mut bytes).map_err(ApiError::from_spool_error)?;
        Ok(bytes)
    }

    /// Reserves `memory_bytes` more, and returns the rewound content.
    async fn take_content(&mut self, memory_bytes: usize) -> Result<SpooledTempFile, ApiError> {
        self.reserve_memory(memory_bytes).await?;
        let mut spool = std::mem::replace(&mut self.content, create_spool(&self.state));
        spool.rewind().map_err(ApiError::from_spool_error)?;
        Ok(spool)
    }

    /// Starts to tokenize the documents of the current frame, beside those of earlier frames.
    async fn encode_documents(&mut self) -> Result<(), ApiError> {
        if self.documents.is_empty() {
            return Ok(());
        }
        self.reserve_memory(FRAME_MEMORY_BYTES).await?;
        let reservation = std::mem::replace(&mut self.reservation, self.account.try_reserve(0)?);
        let documents = std::mem::take(&mut self.documents);
        let client = self.state.client.clone();
        let analyzer_version = self.reader.get_analyzer_version();
        let encode = move || client.encode_restored_documents(documents, analyzer_version);
        let user = self.user.clone();
        let task = tokio::spawn(async move { Ok(user.run_blocking(encode).await??) });
        self.encodings.push_back((AbortOnDropHandle::new(task), reservation));
        // The reader covers the entries of a large frame only until it reads the next one.
        if self.reader.get_reserved_bytes() > FRAME_MEMORY_BYTES {
            self.import_encoded(0).await?;
        }
        // The next frame must not wait for the memory of a large document.
        self.import_encoded(self.get_window_bytes().max(FRAME_MEMORY_BYTES)).await
    }

    fn get_window_bytes(&self) -> usize {
        MAX_WINDOW_BYTES.min(self.account.get_max_bytes() / 16)
    }

    /// Grows `reservation` by `bytes`, after it has made room among the earlier frames.
    async fn reserve_memory(&mut self, bytes: usize) -> Result<(), ApiError> {
        let total_bytes = self.reservation.get_bytes() + bytes;
        self.import_encoded(self.get_window_bytes().saturating_sub(total_bytes)).await?;
        // A document may have needed the user's whole share when it was stored. Asking for more
        // than this request leaves of it would wait for the request itself.
        let max_bytes = self.account.get_max_bytes();
        let other_bytes = self.reader.get_reserved_bytes()
            + self.importer.get_buffer_bytes()
            + self.version_bytes;
        let total_bytes = match bytes <= max_bytes {
            true => total_bytes.min(max_bytes.saturating_sub(other_bytes)),
            false => bytes,
        };
        Ok(resize_reservation(&mut self.reservation, total_bytes).await?)
    }

    /// Passes the oldest frames to the importer, until the others hold at most `max_bytes`.
    async fn import_encoded(&mut self, max_bytes: usize) -> Result<(), ApiError> {
        while self.encodings.iter().map(|(_, memory)| memory.get_bytes()).sum::<usize>() > max_bytes
            && let Some((task, _reservation)) = self.encodings.pop_front()
        {
            self.importer.add_documents(task.await??).await?;
        }
        Ok(())
    }
}

fn create_spool(state: &GatewayState) -> SpooledTempFile {
    SpooledTempFile::new_in(MAX_BUFFERED_CONTENT_BYTES, state.prepare_spool_directory())
}
