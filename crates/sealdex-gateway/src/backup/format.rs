//! The backup file format.
//!
//! ```text
//! file      = documents manifest trailer
//! documents = "SEALDEXB" version:u8 backup_id:[u8; 16] frame+
//! manifest  = "SEALDEXM" version:u8 backup_id:[u8; 16] frame+
//! frame     = length:u32 (little-endian) encrypted_message
//! trailer   = manifest_length:u64 "SEALDEXE"
//! ```
//!
//! A frame decrypts to a sequence of postcard-encoded [`Entry`] values. Its key derives from the
//! master key and the random `backup_id`, and its associated data is its section's header and its
//! index there. Each section ends with [`Entry::End`]. So a changed, moved, foreign or missing frame
//! is an error. Format 1 has only the documents.

use axum::body::Body;
use bytes::{Bytes, BytesMut};
use sealdex_api::{BACKUP_TRAILER_BYTES, encode_backup_trailer};
use sealdex_client::{BodyKind, Client, MemoryAccount, MemoryReservation, StoredAnalysis};
use sealdex_protocol::version::Version;
use sealdex_scheme::envelope::{decrypt_message, encrypt_message, is_message_length};
use sealdex_scheme::keys::{Keys, MasterKey, Purpose};
use sealdex_text::{ANALYZER_VERSION, FileFields, Member};
use serde::{Deserialize, Serialize};

use crate::access::Format1Key;
use crate::error::{ApiError, ErrorCode};
use crate::limits::MEMORY_PER_TEXT_BYTE;
use crate::request::read_chunk;
use crate::reservation::resize_reservation;

const MAGIC: &[u8] = b"SEALDEXB";
const MANIFEST_MAGIC: &[u8] = b"SEALDEXM";
/// Format 6 has the entries of format 5, but its records can have details of cluster version 11. The
/// readers of format 5 would drop those, and so serve the bytes that a container withholds.
const FORMAT_VERSION: u8 = 6;
const VERSION_10_FORMAT: u8 = 5;
const BACKUP_ID_BYTES: usize = 16;
/// A frame is closed once its entries have this size, just below a padded length.
pub(crate) const FRAME_BYTES: usize = 252 << 10;

pub(crate) const RESTORE_KEY_ERROR: &str = "the backup has another master key, or its header is damaged. If \
    it precedes a key rotation, install its key as next-master.key and restart the gateway";
pub(crate) const BASE_KEY_ERROR: &str = "the earlier backup has another master key than the one \
    in use, or its header is damaged; take a full backup";

/// See [`sealdex_client::StoredDocument::compute_version_hash`].
pub(crate) type VersionHash = [u8; 16];

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Entry {
    /// Only format 1 has this.
    ApiKeys(Vec<Format1Key>),
    /// The next bytes of the content of the next `Document`.
    Content(Bytes),
    Document {
        id: String,
        keywords: Vec<String>,
        kind: EntryKind,
    },
    End,
    /// 0 for a full backup, and otherwise one more than its base has. Begins both sections.
    Generation(u32),
    /// Precedes the content of each `Document`.
    Version(VersionHash),
    /// Some versions of the snapshot, whether they are in this file or in a base.
    Manifest(Vec<VersionHash>),
    /// An API key, a group, a wall or the sign-on settings, as JSON.
    Directory(String),
    Format1Hold(sealdex_client::Format1Hold),
    Format3Hold(sealdex_client::Format3Hold),
    /// What had been revoked or released. Format 2 lacks this.
    Tombstones(Vec<sealdex_client::Tombstone>),
    /// Some of the fingerprints that preceded file entries, after a bucket that is now ignored.
    AddedFiles(u8, Vec<[u8; 16]>),
    /// See [`ChainPosition::chain_id`]. Only the manifest has this.
    ChainId(u128),
    /// See [`ChainPosition::snapshot_time`]. Both sections have this.
    SnapshotTime(u64),
    Hold(sealdex_client::Hold),
    /// Identifies the cluster that wrote the backup. A cluster that has restored one of its backups
    /// stores this among its tombstones. Formats 1 to 4 lack it.
    Origin(sealdex_client::Tombstone),
    /// The cluster's time zone, if one is set.
    TimeZone(sealdex_text::TimeZone),
    Drive(sealdex_api::Drive),
    /// Some file entries. Every backup has all of them.
    Files(Vec<sealdex_client::RecordedFile>),
    /// The next bytes of the text that was extracted from the next `Document`. It may be empty.
    ReadableText(Bytes),
    /// Follows the `Version` of a document with content. See
    /// [`sealdex_client::StoredDocument::compute_body_hash`].
    Body(VersionHash),
    /// Some bodies of the snapshot, each of which has a `Body` in this file or in a base.
    ManifestBodies(Vec<VersionHash>),
    /// A version that differs only in its labels from the `Document` with this `Body` in a base.
    Relabeled {
        version: VersionHash,
        body: VersionHash,
        keywords: Vec<String>,
    },
    /// Begins each of the [files](super::stored_files) of a backup in a store.
    StoreFile {
        is_index: bool,
    },
}

/// The relation of a backup to its bases.
#[derive(Clone, Copy, Default)]
pub(crate) struct ChainPosition {
    /// Random for a full backup, and otherwise that of the base. `None` if the full backup has
    /// format 1 to 3.
    pub chain_id: Option<u128>,
    /// See [`Entry::Generation`].
    pub generation: u32,
    /// Microseconds since the Unix epoch, and above that of every base even if a clock is wrong.
    /// 0 in formats 1 to 3.
    pub snapshot_time: u64,
}

impl ChainPosition {
    /// Stores `entry` if it is one of the fields.
    pub fn apply_entry(&mut self, entry: &Entry) {
        match *entry {
            Entry::Generation(generation) => self.generation = generation,
            Entry::ChainId(id) => self.chain_id = Some(id),
            Entry::SnapshotTime(time) => self.snapshot_time = time,
            _ => {}
        }
    }

    /// Fails unless a backup at `base` can be a base of the one at this position.
    pub fn check_base(&self, base: &Self) -> Result<(), ApiError> {
        let (generation, last_generation) = (base.generation, self.generation);
        if generation >= last_generation {
            return Err(build_error(format!(
                "the backups are out of order: one of generation {generation} cannot be a base of \
                 one of generation {last_generation}"
            )));
        }
        if base.snapshot_time > self.snapshot_time {
            return Err(build_error(format!(
                "the backups are out of order: one of generation {generation} is newer than the \
                 last one, of generation {last_generation}; omit the files after the newest. A \
                 full backup has generation 0"
            )));
        }
        Ok(())
    }
}

/// The text, the fields, the warning and the members.
type Format3Text = (String, FileFields, Option<String>, Vec<Member>);

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum EntryKind {
    Empty,
    Text,
    /// Only version 0.1 writes this.
    File {
        name: String,
        media_type: String,
        words: Vec<String>,
    },
    /// Only version 2 of the analyzer has this, with the text, the fields and the warning.
    FileWithoutMembers {
        name: String,
        media_type: String,
        words: Vec<String>,
        source: Option<String>,
        extracted: Box<Option<(String, FileFields, Option<String>)>>,
    },
    /// Only format 3 has this.
    ExtractedFile {
        name: String,
        media_type: String,
        words: Vec<String>,
        source: Option<String>,
        extracted: Box<Option<Format3Text>>,
    },
    /// A file, or a text whose record has more than its content gives.
    Analyzed {
        kind: BodyKind,
        source: Option<String>,
        analysis: StoredAnalysis,
    },
}

/// The keys of one backup, and the position in its sequence of frames.
struct FrameSequence {
    header: Vec<u8>,
    keys: Keys,
    frame_index: u64,
}

impl FrameSequence {
    fn new(master_key: &MasterKey, version: u8, backup_id: [u8; BACKUP_ID_BYTES]) -> Self {
        let header = [MAGIC, &[version], &backup_id].concat();
        // The backup ID replaces the cluster ID, so any cluster with this master key can restore.
        Self { header, keys: Keys::new(master_key, backup_id), frame_index: 0 }
    }

    fn begin_manifest(&mut self) {
        self.header[..MAGIC.len()].copy_from_slice(MANIFEST_MAGIC);
        self.frame_index = 0;
    }

    fn build_associated_data(&self) -> Vec<u8> {
        [&self.header[..], &self.frame_index.to_le_bytes()].concat()
    }
}

/// Returns the format of a file whose documents `client` has read already.
pub(crate) fn choose_format(client: &Client) -> u8 {
    if client.has_cluster_version(Version::V11) { FORMAT_VERSION } else { VERSION_10_FORMAT }
}

pub(crate) struct BackupWriter {
    frames: FrameSequence,
    plaintext: Vec<u8>,
    section_bytes: u64,
}

impl BackupWriter {
    /// `backup_id` must be random. `format` is a result of [`choose_format`].
    pub fn start(
        master_key: &MasterKey,
        (format, backup_id): (u8, [u8; BACKUP_ID_BYTES]),
        output: &mut Vec<u8>,
    ) -> Self {
        let frames = FrameSequence::new(master_key, format, backup_id);
        let mut writer = Self { frames, plaintext: Vec::new(), section_bytes: 0 };
        writer.write_header(output);
        writer
    }

    /// Ends the documents.
    pub fn begin_manifest(&mut self, output: &mut Vec<u8>) {
        self.write_entry(&Entry::End, output);
        self.frames.begin_manifest();
        self.write_header(output);
    }

    /// Ends the manifest and the file.
    pub fn finish(mut self, output: &mut Vec<u8>) {
        self.write_entry(&Entry::End, output);
        output.extend(encode_backup_trailer(self.section_bytes));
    }

    /// Appends the header and an empty frame, which tells a wrong key apart from later damage.
    fn write_header(&mut self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.frames.header);
        self.section_bytes = self.frames.header.len() as u64;
        self.write_frame(output);
    }

    pub fn write_entry(&mut self, entry: &Entry, output: &mut Vec<u8>) {
        postcard::to_io(entry, &mut self.plaintext).expect("backup entries serialize");
        if self.plaintext.len() >= FRAME_BYTES || *entry == Entry::End {
            self.write_frame(output);
        }
    }

    fn write_frame(&mut self, output: &mut Vec<u8>) {
        let associated = self.frames.build_associated_data();
        let frame =
            encrypt_message(&self.frames.keys, Purpose::Backup, &associated, &self.plaintext);
        output.extend_from_slice(&(frame.len() as u32).to_le_bytes());
        output.extend_from_slice(&frame);
        self.section_bytes += (size_of::<u32>() + frame.len()) as u64;
        self.plaintext.clear();
        self.frames.frame_index += 1;
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Section {
    Documents,
    Manifest { start_offset: u64 },
    Ended,
}

/// Reads one backup, or several that are concatenated.
pub(crate) struct BackupReader {
    /// The keys that the backup may have. The first frame selects one.
    master_keys: Vec<MasterKey>,
    wrong_key_message: &'static str,
    input: Input,
    frames: FrameSequence,
    section: Section,
    max_entry_bytes: usize,
    /// Set for a file of a store. Precedes the message of each error in it.
    location: Option<String>,
}

impl BackupReader {
    /// Opens a backup that has any of `master_keys`. The manifests of its chain may precede it, so
    /// that a wrong order fails before the first document.
    pub async fn open(
        master_keys: Vec<MasterKey>,
        body: Body,
        account: &MemoryAccount,
    ) -> Result<Self, ApiError> {
        let mut reader = Self::open_input(master_keys, RESTORE_KEY_ERROR, body, account).await?;
        let mut newest: Option<ChainPosition> = None;
        while reader.section != Section::Documents {
            let position = reader.read_position().await?;
            match newest {
                Some(newest) => newest.check_base(&position)?,
                None => newest = Some(position),
            }
            if !reader.open_next_file().await? {
                return Err(build_error("the file is only the manifest of a backup"));
            }
        }
        Ok(reader)
    }

    /// Reads the rest of the current file, and returns its position.
    pub async fn read_position(&mut self) -> Result<ChainPosition, ApiError> {
        let mut position = ChainPosition::default();
        while let Some(entries) = self.read_entries().await? {
            entries.iter().for_each(|entry| position.apply_entry(entry));
        }
        Ok(position)
    }

    /// After a frame of a manifest has failed authentication, skips the rest of that manifest. If
    /// its end cannot be found, this skips the rest of the input.
    pub async fn skip_manifest(&mut self) -> Result<(), ApiError> {
        let input = &mut self.input;
        if let Section::Manifest { start_offset } = self.section {
            while input.fill_buffer(BACKUP_TRAILER_BYTES).await? {
                if input.buffer.starts_with(&encode_backup_trailer(input.offset - start_offset)) {
                    return input.read_exact(BACKUP_TRAILER_BYTES).await.map(drop);
                }
                let length = u32::from_le_bytes(input.read_array().await?) as usize;
                if length > 2 * FRAME_BYTES || !input.fill_buffer(length).await? {
                    break;
                }
                input.read_exact(length).await?;
            }
        }
        input.buffer.clear();
        while read_chunk(&mut input.body).await?.is_some() {}
        Ok(())
    }

    /// Opens a backup of which the documents may be omitted.
    pub async fn open_base(
        master_key: &MasterKey,
        body: Body,
        account: &MemoryAccount,
    ) -> Result<Self, ApiError> {
        Self::open_input(vec![master_key.clone()], BASE_KEY_ERROR, body, account).await
    }

    /// Opens the file of a store that is at `location`. It must be one whole file.
    pub async fn open_part(
        master_keys: Vec<MasterKey>,
        wrong_key_message: &'static str,
        body: Body,
        account: &MemoryAccount,
        location: String,
    ) -> Result<Self, ApiError> {
        let reader = Self::open_input(master_keys, wrong_key_message, body, account).await;
        let reader = reader.and_then(|reader| match reader.section {
            Section::Documents => Ok(reader),
            _ => Err(build_error("the file is only the manifest of a backup")),
        });
        let reader = reader.map_err(|error| error.with_location(&location))?;
        Ok(Self { location: Some(location), ..reader })
    }

    /// Returns the key of the frames so far.
    pub fn get_master_key(&self) -> &MasterKey {
        &self.master_keys[0]
    }

    async fn open_input(
        master_keys: Vec<MasterKey>,
        wrong_key_message: &'static str,
        body: Body,
        account: &MemoryAccount,
    ) -> Result<Self, ApiError> {
        let reservation = account.try_reserve(0)?;
        let mut input = Input { body, buffer: BytesMut::new(), offset: 0, reservation };
        let (frames, section) = input.read_header(&master_keys[0]).await?;
        let max_entry_bytes = account.get_max_bytes() / 3;
        let mut reader = Self {
            master_keys,
            wrong_key_message,
            input,
            frames,
            section,
            max_entry_bytes,
            location: None,
        };
        reader.read_entries().await?;
        Ok(reader)
    }

    /// Returns the random ID of the current file.
    pub fn get_backup_id(&self) -> [u8; BACKUP_ID_BYTES] {
        *self.frames.header.last_chunk().expect("the header ends with the ID")
    }

    /// Returns the version of the analyzer that indexed each [`EntryKind::Text`] of the current file.
    pub fn get_analyzer_version(&self) -> u8 {
        match self.frames.header[MAGIC.len()] {
            VERSION_10_FORMAT.. => ANALYZER_VERSION,
            earlier => earlier,
        }
    }

    /// Whether the current file marks each container whose bytes have a deleted member.
    pub fn marks_withheld_contents(&self) -> bool {
        self.frames.header[MAGIC.len()] > VERSION_10_FORMAT
    }

    /// Returns the memory that is reserved for the entries of the last frame.
    pub fn get_reserved_bytes(&self) -> usize {
        self.input.reservation.get_bytes()
    }

    /// After the end of a file, opens the next one if there is any.
    pub async fn open_next_file(&mut self) -> Result<bool, ApiError> {
        let has_next_file = self.input.fill_buffer(1).await?;
        if has_next_file {
            self.section = Section::Ended;
            (self.frames, self.section) = self.input.read_header(&self.master_keys[0]).await?;
        }
        Ok(has_next_file)
    }

    /// After the end of a file, fails if anything follows it.
    pub async fn expect_end(&mut self) -> Result<(), ApiError> {
        if self.input.fill_buffer(1).await? {
            let reason = "data follows the last frame, or several backups are out of order";
            return Err(build_damage_error(self.input.offset, reason));
        }
        Ok(())
    }

    /// Returns the entries of the next frame, or `None` once the whole file is authenticated. Their
    /// memory is reserved until the next call.
    pub async fn read_entries(&mut self) -> Result<Option<Vec<Entry>>, ApiError> {
        let result = self.read_frame().await;
        result.map_err(|error| self.location.iter().fold(error, ApiError::with_location))
    }

    async fn read_frame(&mut self) -> Result<Option<Vec<Entry>>, ApiError> {
        if self.section == Section::Ended {
            return Ok(None);
        }
        let offset = self.input.offset;
        let damage = |reason| build_damage_error(offset, reason);
        // The length has no limit of its own, which could disagree with what the writer accepts.
        let length = u32::from_le_bytes(self.input.read_array().await?) as usize;
        // A damaged length would otherwise wait for memory. A smaller one fails like other damage.
        if length > self.max_entry_bytes && !is_message_length(length) {
            return Err(damage("the frame has an invalid length"));
        }
        let frame = self.input.read_exact(length).await?;
        let associated = self.frames.build_associated_data();
        let plaintext = loop {
            match decrypt_message(&self.frames.keys, Purpose::Backup, &associated, &frame) {
                Ok(plaintext) => break plaintext,
                Err(_) if self.master_keys.len() > 1 => {
                    self.master_keys.remove(0);
                    self.frames.keys = Keys::new(&self.master_keys[0], self.get_backup_id());
                }
                Err(_) if self.frames.frame_index == 0 => {
                    return Err(build_error(self.wrong_key_message));
                }
                Err(_) => return Err(damage("the frame fails authentication")),
            }
        };
        self.master_keys.truncate(1);
        self.frames.frame_index += 1;
        drop(frame);
        // Any stored document must be restorable, so the estimate yields to a small budget.
        let memory_bytes = self.max_entry_bytes.min(length * MEMORY_PER_TEXT_BYTE).max(length);
        resize_reservation(&mut self.input.reservation, memory_bytes).await?;

        let (mut entries, mut remaining) = (Vec::new(), &plaintext[..]);
        while !remaining.is_empty() {
            let decoded = postcard::take_from_bytes(remaining);
            let (entry, rest) = decoded.map_err(|_| damage("the frame has an invalid entry"))?;
            entries.push(entry);
            remaining = rest;
        }
        if entries.last() == Some(&Entry::End) {
            self.section = self.end_section().await?;
            if self.section == Section::Ended && self.location.is_some() {
                self.expect_end().await?;
            }
        }
        Ok(Some(entries))
    }

    /// Checks the bytes between the current section and the next one, which it returns.
    async fn end_section(&mut self) -> Result<Section, ApiError> {
        let offset = self.input.offset;
        let (expected, next_section) = match self.section {
            _ if self.frames.header[MAGIC.len()] == 1 => return Ok(Section::Ended),
            Section::Manifest { start_offset } => {
                (encode_backup_trailer(offset - start_offset).to_vec(), Section::Ended)
            }
            _ => {
                self.frames.begin_manifest();
                (self.frames.header.clone(), Section::Manifest { start_offset: offset })
            }
        };
        if self.input.read_exact(expected.len()).await? != expected {
            return Err(build_damage_error(offset, "the manifest's header or trailer is wrong"));
        }
        Ok(next_section)
    }
}

struct Input {
    body: Body,
    buffer: BytesMut,
    /// The position of `buffer` in the file.
    offset: u64,
    reservation: MemoryReservation,
}

impl Input {
    async fn read_header(
        &mut self,
        master_key: &MasterKey,
    ) -> Result<(FrameSequence, Section), ApiError> {
        let start_offset = self.offset;
        self.fill_buffer(MAGIC.len()).await?;
        let is_manifest = self.buffer.starts_with(MANIFEST_MAGIC);
        if !is_manifest && !self.buffer.starts_with(MAGIC) {
            return Err(build_error(
                "the file is not a Sealdex backup; load JSON lines with import",
            ));
        }
        let version = self.read_exact(MAGIC.len() + 1).await?[MAGIC.len()];
        if !(1..=FORMAT_VERSION).contains(&version) {
            return Err(build_error(format!(
                "the backup has format {version}, and this gateway reads formats 1 to {FORMAT_VERSION}"
            )));
        }
        let mut frames = FrameSequence::new(master_key, version, self.read_array().await?);
        if !is_manifest {
            return Ok((frames, Section::Documents));
        }
        frames.begin_manifest();
        Ok((frames, Section::Manifest { start_offset }))
    }

    /// Returns false if the body ends before `buffer` has `length` bytes.
    async fn fill_buffer(&mut self, length: usize) -> Result<bool, ApiError> {
        while self.buffer.len() < length {
            let Some(chunk) = read_chunk(&mut self.body).await? else { return Ok(false) };
            let memory_bytes = self.reservation.get_bytes().max(self.buffer.len() + chunk.len());
            resize_reservation(&mut self.reservation, memory_bytes).await.map_err(|error| {
                let location = format!("the frame at byte {} is large or damaged", self.offset);
                ApiError::from(error).with_location(location)
            })?;
            self.buffer.extend_from_slice(&chunk);
        }
        Ok(true)
    }

    async fn read_exact(&mut self, length: usize) -> Result<BytesMut, ApiError> {
        if !self.fill_buffer(length).await? {
            let file_length = self.offset + self.buffer.len() as u64;
            return Err(build_error(format!("the backup is truncated after {file_length} bytes")));
        }
        self.offset += length as u64;
        Ok(self.buffer.split_to(length))
    }

    async fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH], ApiError> {
        Ok(self.read_exact(LENGTH).await?[..].try_into().expect("read_exact returns LENGTH bytes"))
    }
}

fn build_damage_error(offset: u64, reason: &str) -> ApiError {
    build_error(format!("the backup is damaged at byte {offset}: {reason}"))
}

pub(crate) fn build_error(message: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::InvalidBackup, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the header with the key check, two frames of content and the rest.
    fn write_parts(master_key: &MasterKey) -> [Vec<u8>; 4] {
        let mut parts: [Vec<u8>; 4] = Default::default();
        let mut writer =
            BackupWriter::start(master_key, (FORMAT_VERSION, rand::random()), &mut parts[0]);
        for (content, part) in ["first", "second"].into_iter().zip(&mut parts[1..]) {
            writer.write_entry(&Entry::Content(content.into()), part);
            writer.write_frame(part);
        }
        writer.begin_manifest(&mut parts[3]);
        writer.finish(&mut parts[3]);
        parts
    }

    async fn read_file(master_key: &MasterKey, file: Vec<u8>) -> Result<Vec<Entry>, ErrorCode> {
        let read_all = async {
            let account = sealdex_client::MemoryBudget::new(1 << 30).get_account("user");
            let mut reader =
                BackupReader::open(vec![master_key.clone()], file.into(), &account).await?;
            let mut entries = Vec::new();
            while let Some(frame_entries) = reader.read_entries().await? {
                entries.extend(frame_entries);
            }
            reader.expect_end().await.map(|()| entries)
        };
        read_all.await.map_err(|error: ApiError| error.code)
    }

    #[test]
    fn fuzz_backups() {
        let key = MasterKey::from_bytes([1; 32]);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        let file = write_parts(&key).concat();
        let expected = runtime.block_on(read_file(&key, file.clone())).unwrap();
        sealdex_fuzz::fuzz_decoder(&[file, vec![0; 64]], move |input| {
            if let Ok(entries) = runtime.block_on(read_file(&key, input.to_vec())) {
                assert_eq!(entries, expected);
            }
            // As the plaintext of an authentic frame, the input reaches the decoder of entries.
            let mut file = Vec::new();
            let mut writer = BackupWriter::start(&key, (FORMAT_VERSION, rand::random()), &mut file);
            writer.plaintext = input.to_vec();
            writer.write_frame(&mut file);
            assert!(runtime.block_on(read_file(&key, file)).is_err());
        });
    }

    #[tokio::test]
    async fn every_truncation_and_flipped_byte_is_rejected() {
        let key = MasterKey::from_bytes([1; 32]);
        let file = write_parts(&key).concat();
        let expected = [
            Entry::Content("first".into()),
            Entry::Content("second".into()),
            Entry::End,
            Entry::End,
        ];
        assert_eq!(read_file(&key, file.clone()).await.unwrap(), expected);
        for offset in 0..file.len() {
            let mut flipped = file.clone();
            flipped[offset] ^= 1;
            for damaged in [flipped, file[..offset].to_vec()] {
                assert_eq!(read_file(&key, damaged).await, Err(ErrorCode::InvalidBackup));
            }
        }
    }

    #[tokio::test]
    async fn file_of_a_store_is_refused_without_its_documents_or_with_a_suffix() {
        let key = MasterKey::from_bytes([1; 32]);
        let file = write_parts(&key).concat();
        let manifest = file.windows(MANIFEST_MAGIC.len()).position(|next| next == MANIFEST_MAGIC);
        let read_part = async |bytes: Vec<u8>| {
            let account = sealdex_client::MemoryBudget::new(1 << 30).get_account("user");
            let (keys, location) = (vec![key.clone()], "part".into());
            let mut reader =
                BackupReader::open_part(keys, "", bytes.into(), &account, location).await?;
            while reader.read_entries().await?.is_some() {}
            Ok::<_, ApiError>(())
        };
        assert!(read_part(file.clone()).await.is_ok());
        assert!(read_part(file[manifest.unwrap()..].to_vec()).await.is_err());
        assert!(read_part([&file[..], &[0]].concat()).await.is_err());
    }

    #[tokio::test]
    async fn moved_missing_repeated_and_foreign_frames_are_rejected() {
        let key = MasterKey::from_bytes([1; 32]);
        let parts = [write_parts(&key), write_parts(&key)].concat();
        let orders: [&[usize]; 5] =
            [&[0, 2, 1, 3], &[0, 1, 3], &[0, 1, 1, 3], &[0, 5, 2, 3], &[0, 1, 2, 3, 3]];
        for order in orders {
            let file = order.iter().flat_map(|&index| parts[index].clone()).collect();
            assert_eq!(read_file(&key, file).await, Err(ErrorCode::InvalidBackup), "{order:?}");
        }
    }
}
