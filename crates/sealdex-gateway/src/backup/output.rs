//! Writes the settings and the documents of a snapshot into a backup.

use bytes::Bytes;
use futures::TryStreamExt;
use sealdex_client::{BodyKind, Client, EntrySource, MasterKey, SettingsSnapshot, StoredDocument};

use super::format::{BackupWriter, ChainPosition, Entry, EntryKind, FRAME_BYTES, VersionHash};
use crate::access::{DirectoryEntry, DirectoryStore, list_snapshot_entries};
use crate::admission::UserShare;
use crate::context::GatewayState;
use crate::error::ApiError;
use crate::export::scan::{ContentStream, start_content_read, start_text_read};
use crate::response::BodyWriter;

/// The files or fingerprints in one [`Entry`].
const ITEMS_PER_ENTRY: usize = 256;
/// The files or fingerprints that are listed at once.
const ITEMS_PER_PAGE: usize = 10_000;

/// The content of a document, and the text that was extracted from it.
pub(crate) type DocumentReads = (ContentStream, Option<ContentStream>);

pub(crate) fn start_document_reads(client: &Client, document: &StoredDocument) -> DocumentReads {
    (start_content_read(client, document), start_text_read(client, document))
}

pub(crate) fn get_unix_microseconds() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

/// One file of a backup, as a streamed body.
pub(crate) struct BackupOutput {
    backup: BackupWriter,
    body: BodyWriter,
}

impl BackupOutput {
    /// See [`BackupWriter::start`].
    pub fn start(master_key: &MasterKey, header: (u8, [u8; 16]), mut body: BodyWriter) -> Self {
        Self { backup: BackupWriter::start(master_key, header, &mut body.buffer), body }
    }

    pub async fn write_entry(&mut self, entry: &Entry) -> Result<(), ApiError> {
        self.backup.write_entry(entry, &mut self.body.buffer);
        self.body.flush_if_full().await
    }

    /// Ends the documents.
    pub fn begin_manifest(&mut self) {
        self.backup.begin_manifest(&mut self.body.buffer);
    }

    /// Ends the manifest and the file.
    pub fn finish(mut self) -> BodyWriter {
        self.backup.finish(&mut self.body.buffer);
        self.body
    }

    /// Writes all that precedes the documents. `settings` and `entries` are from one open scan.
    pub async fn write_settings(
        &mut self,
        (state, user): (&GatewayState, &UserShare),
        position: ChainPosition,
        (settings, entries): (SettingsSnapshot, EntrySource),
    ) -> Result<(), ApiError> {
        self.write_entry(&Entry::Generation(position.generation)).await?;
        self.write_entry(&Entry::SnapshotTime(position.snapshot_time)).await?;
        self.write_entry(&Entry::Origin(state.backup_origin)).await?;
        let mut tombstones = settings.list_tombstones()?;
        if state.access.directory.is_upgraded()? {
            tombstones.push(DirectoryStore::get_unrecorded_tombstone());
        }
        self.write_entry(&Entry::Tombstones(tombstones)).await?;
        if let Some(time_zone) = settings.get_time_zone()? {
            self.write_entry(&Entry::TimeZone(time_zone)).await?;
        }
        for hold in settings.list_holds()? {
            self.write_entry(&Entry::Hold(hold)).await?;
        }
        for entry in list_snapshot_entries(&settings)? {
            let entry = DirectoryEntry::clone(&entry).add_missing_times();
            let json = serde_json::to_string(&entry).expect("an entry serializes");
            self.write_entry(&Entry::Directory(json)).await?;
        }
        self.write_drives((&state.client, user), (settings, entries)).await
    }

    async fn write_drives(
        &mut self,
        (client, user): (&Client, &UserShare),
        (settings, entries): (SettingsSnapshot, EntrySource),
    ) -> Result<(), ApiError> {
        let entries = entries.load_entries().await?;
        for drive in Vec::from_iter(entries.iter_drives()) {
            self.write_entry(&Entry::Drive(drive)).await?;
        }
        for bucket in 0..=u8::MAX {
            let fingerprints =
                client.list_unconverted_fingerprints(&settings, &entries, bucket).await?;
            for chunk in fingerprints.chunks(ITEMS_PER_ENTRY) {
                self.write_entry(&Entry::AddedFiles(bucket, chunk.to_vec())).await?;
            }
        }
        let (mut last_fingerprint, mut last_key) = (None, None);
        loop {
            let (entries, after) = (entries.clone(), last_key.clone());
            let list_page = move || {
                let fingerprints = entries.iter_fingerprints(last_fingerprint).take(ITEMS_PER_PAGE);
                let files = entries.iter_subtree(&[], after.as_ref()).take(ITEMS_PER_PAGE);
                (Vec::from_iter(fingerprints), Vec::from_iter(files))
            };
            let (fingerprints, files) = user.run_blocking(list_page).await?;
            if fingerprints.is_empty() && files.is_empty() {
                return Ok(());
            }
            last_fingerprint = fingerprints.last().copied().or(last_fingerprint);
            last_key = files.last().map(|file| file.entry.key.clone()).or(last_key);
            for chunk in fingerprints.chunks(ITEMS_PER_ENTRY) {
                self.write_entry(&Entry::AddedFiles(u8::MAX, chunk.to_vec())).await?;
            }
            for chunk in files.chunks(ITEMS_PER_ENTRY) {
                self.write_entry(&Entry::Files(chunk.to_vec())).await?;
            }
        }
    }

    /// Writes `document` after its `version`, and after its `body` hash if a later backup may name that.
    pub async fn write_document(
        &mut self,
        document: StoredDocument,
        (version, body): (VersionHash, Option<VersionHash>),
        (content, text): DocumentReads,
    ) -> Result<(), ApiError> {
        self.write_entry(&Entry::Version(version)).await?;
        if let Some(body) = body {
            self.write_entry(&Entry::Body(body)).await?;
        }
        self.write_content(content, Entry::Content).await?;
        if let Some(text) = text {
            self.write_entry(&Entry::ReadableText(Bytes::new())).await?;
            self.write_content(text, Entry::ReadableText).await?;
        }
        self.write_entry(&build_document_entry(document)).await
    }

    async fn write_content(
        &mut self,
        mut content: ContentStream,
        create_entry: fn(Bytes) -> Entry,
    ) -> Result<(), ApiError> {
        while let Some(chunk) = content.try_next().await? {
            self.write_chunk(&chunk, create_entry).await?;
        }
        Ok(())
    }

    /// Writes `chunk` as entries that each fit in a frame.
    pub async fn write_chunk(
        &mut self,
        chunk: &Bytes,
        create_entry: fn(Bytes) -> Entry,
    ) -> Result<(), ApiError> {
        for part in chunk.chunks(FRAME_BYTES) {
            self.write_entry(&create_entry(chunk.slice_ref(part))).await?;
        }
        Ok(())
    }
}

fn build_document_entry(document: StoredDocument) -> Entry {
    let analysis = document.get_stored_analysis();
    let StoredDocument { id, keywords, kind, source, .. } = document;
    let kind = match (kind, analysis) {
        (kind, Some(analysis)) => EntryKind::Analyzed { kind, source, analysis },
        (BodyKind::Empty, None) => EntryKind::Empty,
        (BodyKind::Text, None) => EntryKind::Text,
        (BodyKind::File { .. }, None) => unreachable!("every file has a stored analysis"),
    };
    Entry::Document { id, keywords, kind }
}
