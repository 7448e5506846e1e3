//! The backup file format.
//!
//! ```text
//! file   = header frame+
//! header = "SEALDEXB" version:u8 backup_id:[u8; 16]
//! frame  = length:u32 (little-endian) encrypted_message
//! ```
//!
//! A frame decrypts to a sequence of postcard-encoded [`Entry`] values. Its key derives from the
//! master key and the random `backup_id`, and its associated data is the header and the frame's
//! index. The last entry is [`Entry::End`]. So a changed, moved, foreign or missing frame is an
//! error.

use std::sync::Arc;

use axum::body::Body;
use bytes::{Bytes, BytesMut};
use sealdex_scheme::envelope::{decrypt_message, encrypt_message};
use sealdex_scheme::keys::{Keys, MasterKey, Purpose};
use sealdex_text::ExtractedText;
use serde::{Deserialize, Serialize};

use crate::access::ApiKey;
use crate::error::{ApiError, ErrorCode};
use crate::request::read_chunk;

const MAGIC: &[u8] = b"SEALDEXB";
const FORMAT_VERSION: u8 = 1;
const BACKUP_ID_BYTES: usize = 16;
/// A frame is closed once its entries have this size, just below a padded length.
pub(crate) const FRAME_BYTES: usize = 252 << 10;
/// Above [`FRAME_BYTES`] plus the largest entry, which is a document with the most keywords.
const MAX_FRAME_BYTES: usize = 128 << 20;

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Entry {
    ApiKeys(Vec<Arc<ApiKey>>),
    /// The next bytes of the content of the next `Document`.
    Content(Bytes),
    Document {
        id: String,
        keywords: Vec<String>,
        kind: EntryKind,
    },
    End,
}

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
    ExtractedFile {
        name: String,
        media_type: String,
        words: Vec<String>,
        source: Option<String>,
        extracted: Box<Option<ExtractedText>>,
    },
}

/// The keys of one backup, and the position in its sequence of frames.
struct FrameSequence {
    header: Vec<u8>,
    keys: Keys,
    frame_index: u64,
}

impl FrameSequence {
    fn new(master_key: &MasterKey, backup_id: [u8; BACKUP_ID_BYTES]) -> Self {
        let header = [MAGIC, &[FORMAT_VERSION], &backup_id].concat();
        // The backup ID replaces the cluster ID, so any cluster with this master key can restore.
        Self { header, keys: Keys::new(master_key, backup_id), frame_index: 0 }
    }

    fn build_associated_data(&self) -> Vec<u8> {
        [&self.header[..], &self.frame_index.to_le_bytes()].concat()
    }
}

pub(crate) struct BackupWriter {
    frames: FrameSequence,
    plaintext: Vec<u8>,
}

impl BackupWriter {
    /// Appends the header and an empty frame, which tells a wrong key apart from later damage.
    pub fn start(master_key: &MasterKey, output: &mut Vec<u8>) -> Self {
        let frames = FrameSequence::new(master_key, rand::random());
        output.extend_from_slice(&frames.header);
        let mut writer = Self { frames, plaintext: Vec::new() };
        writer.write_frame(output);
        writer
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
        self.plaintext.clear();
        self.frames.frame_index += 1;
    }
}

pub(crate) struct BackupReader {
    input: Input,
    frames: FrameSequence,
    has_ended: bool,
}

impl BackupReader {
    pub async fn open(master_key: &MasterKey, body: Body) -> Result<Self, ApiError> {
        let mut input = Input { body, buffer: BytesMut::new(), offset: 0 };
        if !input.fill_buffer(MAGIC.len()).await? || input.read_exact(MAGIC.len()).await? != MAGIC {
            return Err(build_error(
                "the file is not a Sealdex backup; load JSON lines with import",
            ));
        }
        let version = input.read_exact(1).await?[0];
        if version != FORMAT_VERSION {
            return Err(build_error(format!(
                "the backup has format {version}, and this gateway reads format {FORMAT_VERSION}"
            )));
        }
        let frames = FrameSequence::new(master_key, input.read_array().await?);
        let mut reader = Self { input, frames, has_ended: false };
        reader.read_entries().await?;
        Ok(reader)
    }

    /// Returns the entries of the next frame, or `None` once the whole file is authenticated.
    pub async fn read_entries(&mut self) -> Result<Option<Vec<Entry>>, ApiError> {
        let offset = self.input.offset;
        let damage =
            |reason| build_error(format!("the backup is damaged at byte {offset}: {reason}"));
        if self.has_ended {
            let has_more_bytes = self.input.fill_buffer(1).await?;
            return if has_more_bytes {
                Err(damage("data follows the last frame"))
            } else {
                Ok(None)
            };
        }
        let length = u32::from_le_bytes(self.input.read_array().await?) as usize;
        if length > MAX_FRAME_BYTES {
            return Err(damage("the frame length is out of range"));
        }
        let frame = self.input.read_exact(length).await?;
        let associated = self.frames.build_associated_data();
        let plaintext = decrypt_message(&self.frames.keys, Purpose::Backup, &associated, &frame)
            .map_err(|_| match self.frames.frame_index {
                0 => build_error("the backup has another master key, or its header is damaged"),
                _ => damage("the frame fails authentication"),
            })?;
        self.frames.frame_index += 1;

        let (mut entries, mut remaining) = (Vec::new(), &plaintext[..]);
        while !remaining.is_empty() {
            let decoded = postcard::take_from_bytes(remaining);
            let (entry, rest) = decoded.map_err(|_| damage("the frame has an invalid entry"))?;
            entries.push(entry);
            remaining = rest;
        }
        self.has_ended = entries.last() == Some(&Entry::End);
        Ok(Some(entries))
    }
}

struct Input {
    body: Body,
    buffer: BytesMut,
    /// The position of `buffer` in the file.
    offset: u64,
}

impl Input {
    /// Returns false if the body ends before `buffer` has `length` bytes.
    async fn fill_buffer(&mut self, length: usize) -> Result<bool, ApiError> {
        while self.buffer.len() < length {
            let Some(chunk) = read_chunk(&mut self.body).await? else { return Ok(false) };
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

fn build_error(message: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::InvalidBackup, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the header with the key check, two frames of content and the last frame.
    fn write_parts(master_key: &MasterKey) -> [Vec<u8>; 4] {
        let mut parts: [Vec<u8>; 4] = Default::default();
        let mut writer = BackupWriter::start(master_key, &mut parts[0]);
        for (content, part) in ["first", "second"].into_iter().zip(&mut parts[1..]) {
            writer.write_entry(&Entry::Content(content.into()), part);
            writer.write_frame(part);
        }
        writer.write_entry(&Entry::End, &mut parts[3]);
        parts
    }

    async fn read_file(master_key: &MasterKey, file: Vec<u8>) -> Result<Vec<Entry>, ErrorCode> {
        let read_all = async {
            let mut reader = BackupReader::open(master_key, file.into()).await?;
            let mut entries = Vec::new();
            while let Some(frame_entries) = reader.read_entries().await? {
                entries.extend(frame_entries);
            }
            Ok(entries)
        };
        read_all.await.map_err(|error: ApiError| error.code)
    }

    #[tokio::test]
    async fn every_truncation_and_flipped_byte_is_rejected() {
        let key = MasterKey::from_bytes([1; 32]);
        let file = write_parts(&key).concat();
        let expected =
            [Entry::Content("first".into()), Entry::Content("second".into()), Entry::End];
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
