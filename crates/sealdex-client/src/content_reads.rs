//! Reads the contents and the texts of documents.

use std::sync::Arc;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use sealdex_transport::Lane;
use sha2::{Digest, Sha256};
use tokio_util::task::AbortOnDropHandle;

use crate::cluster::{Layouts, run_blocking};
use crate::packs::FRAME_BYTES;
use crate::record::ContentLocation;
use crate::{BodyKind, Client, Error, Result, StoredDocument};

const READ_AHEAD_FRAMES: usize = 6;
const MAX_CONCURRENT_TEXTS: usize = 32;
const MAX_UNPACKED_ATTEMPTS: usize = 3;

type Frames = BoxStream<'static, Result<Bytes>>;

/// One content of a document.
struct ContentSource {
    document_id: String,
    /// The migration can move the content during a read.
    location: Mutex<ContentLocation>,
    layouts: Layouts,
    expected_hash: Option<[u8; 32]>,
}

impl StoredDocument {
    /// Returns the size of the text that [`Client::read_text`] reads, if one is stored.
    pub fn get_text_length(&self) -> Option<u64> {
        Some(self.get_text_source()?.location.into_inner().get_length())
    }

    fn get_body_source(&self) -> ContentSource {
        // A container whose bytes were deleted keeps their hash.
        let has_bytes = self.record.get_role().get_deleted_content_hash().is_none();
        self.create_source(self.record.get_content(), self.content_hash.filter(|_| has_bytes))
    }

    fn get_text_source(&self) -> Option<ContentSource> {
        match self.kind {
            BodyKind::Empty | BodyKind::Text => Some(self.get_body_source()),
            BodyKind::File { .. } => {
                Some(self.create_source(self.record.get_contents().text?, None))
            }
        }
    }

    fn create_source(&self, location: ContentLocation, hash: Option<[u8; 32]>) -> ContentSource {
        ContentSource {
            document_id: self.id.clone(),
            // An inline content is part of the record.
            expected_hash: hash.filter(|_| !matches!(location, ContentLocation::Inline(_))),
            location: location.into(),
            layouts: self.layouts.clone(),
        }
    }
}

impl Client {
    /// Streams the content of this version of `document`. The stream keeps it on the servers, but
    /// fails if the version was replaced or deleted, and then purged, before this call.
    pub fn read_content(&self, document: &StoredDocument) -> BoxStream<'static, Result<Bytes>> {
        self.read_frames(document.get_body_source(), u64::MAX, Lane::Bulk)
    }

    /// Like [`Self::read_content`], for the text that was extracted from a file, if one is stored.
    pub fn read_extracted_text(
        &self,
        document: &StoredDocument,
    ) -> Option<BoxStream<'static, Result<Bytes>>> {
        let source = document.create_source(document.record.get_contents().text?, None);
        Some(self.read_frames(source, u64::MAX, Lane::Bulk))
    }

    /// Returns up to `max_bytes` of the document's text, or of the text that was extracted from its
    /// file. A file has none if it was imported with its analysis instead of being parsed.
    /// Servers see which document is read, but the read depends on no query.
    pub async fn read_text(
        &self,
        document: &StoredDocument,
        max_bytes: usize,
    ) -> Result<Option<String>> {
        let Some(source) = document.get_text_source() else { return Ok(None) };
        let frames: Vec<_> =
            self.read_frames(source, max_bytes as u64, Lane::Large).try_collect().await?;
        run_blocking(frames.iter().map(Bytes::len).sum(), move || {
            let mut bytes = frames.concat();
            bytes.truncate(max_bytes);
            // The limit may divide a character.
            Some(String::from_utf8(bytes).unwrap_or_else(|error| {
                error.as_bytes().utf8_chunks().map(|chunk| chunk.valid()).collect()
            }))
        })
        .await
    }

    /// Calls [`Self::read_text`] for all `documents` concurrently. The results are in their order.
    pub async fn read_texts(
        &self,
        documents: &[StoredDocument],
        max_bytes: usize,
    ) -> Vec<Result<Option<String>>> {
        let reads = Vec::from_iter(documents.iter().map(|next| self.read_text(next, max_bytes)));
        stream::iter(reads).buffered(MAX_CONCURRENT_TEXTS).collect().await
    }

    /// Streams the frames that have the first `max_bytes`. The last frame of the content is returned
    /// only if all of it has the expected hash.
    fn read_frames(&self, source: ContentSource, max_bytes: u64, lane: Lane) -> Frames {
        let length = source.location.lock().get_length();
        let frame_count = length.min(max_bytes).div_ceil(FRAME_BYTES as u64) as usize;
        let expected_hash = source.expected_hash;
        let (client, source) = (self.clone(), Arc::new(source));
        // Each read holds the pin, so that it ends with the last one and not with the stream.
        let pins =
            std::iter::repeat_n(self.0.snapshots.get_cached_catalog().pin.clone(), frame_count);
        let reads = stream::iter(pins.enumerate()).map(move |(index, pin)| {
            let (client, source) = (client.clone(), source.clone());
            let read = tokio::spawn(async move {
                let _pin = pin;
                client.read_frame(&source, index, lane).await
            });
            let read = AbortOnDropHandle::new(read);
            async { read.await? }
        });
        let frames = reads.buffered(READ_AHEAD_FRAMES).boxed();
        let Some(expected_hash) = expected_hash else { return frames };
        let check_frame = move |(mut frames, mut hasher, offset): (Frames, Sha256, u64)| async move {
            let Some(frame): Option<Bytes> = frames.try_next().await? else { return Ok(None) };
            let end = offset + frame.len() as u64;
            let (frame, hasher) = run_blocking(frame.len(), move || {
                hasher.update(&frame);
                (frame, hasher)
            })
            .await?;
            if end == length && hasher.clone().finalize()[..] != expected_hash {
                let reason = "a content does not have the SHA-256 of its record".into();
                return Err(Error::Corrupt { reason });
            }
            Ok(Some((frame, (frames, hasher, end))))
        };
        stream::try_unfold((frames, Sha256::new(), 0), check_frame).boxed()
    }

    async fn read_frame(&self, source: &ContentSource, index: usize, lane: Lane) -> Result<Bytes> {
        let offset = index * FRAME_BYTES;
        let mut remaining_attempts = MAX_UNPACKED_ATTEMPTS;
        loop {
            let location = source.location.lock().clone();
            let (content_id, extents) = match location {
                ContentLocation::Inline(bytes) => {
                    return Ok(bytes.slice(offset..bytes.len().min(offset + FRAME_BYTES)));
                }
                ContentLocation::Packed(content) => {
                    return self.0.pack_reader.read_frame(&content, index, lane).await;
                }
                ContentLocation::Stored { content_id, extents } => (content_id, extents),
            };
            let extents = extents.slice(offset as u64, FRAME_BYTES as u64);
            let servers = &self.0.cluster.servers;
            let result = servers.read_extents_with(&extents, &source.layouts, lane).await;
            remaining_attempts -= 1;
            if result.is_ok() || remaining_attempts == 0 {
                return Ok(result?);
            }
            let current = self.get_document(&source.document_id).await?;
            let moved = current.map(|current| current.record.get_content());
            if let Some(moved) = moved.filter(|moved| moved.get_content_id() == Some(content_id)) {
                *source.location.lock() = moved;
            }
        }
    }
}
