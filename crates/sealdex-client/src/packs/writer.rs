//! Writes contents into new packs.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::{Bytes, BytesMut};
use foldhash::HashMap;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use rand::seq::SliceRandom;
use sealdex_protocol::command::Upload;
use sealdex_protocol::pack::{Address, ContentUploads, PackUpload};
use sealdex_protocol::{ObjectId, SessionId};
use sealdex_replica::Maintenance;

use super::encoding::{FRAME_BYTES, PackedContent, encode_frame};
use super::inline_contents::InlineContents;
use crate::cluster::{Cluster, ObjectWriter, run_blocking};
use crate::record::Record;
use crate::snapshot::HashedRecord;
use crate::{Error, Result};

/// Frames, or batches of small contents, that one writer compresses at once.
const MAX_CONCURRENT_ENCODINGS: usize = 3;

/// A session belongs to one process, so this makes its writers distinct.
static NEXT_WRITER: AtomicU64 = AtomicU64::new(0);

/// Gives consecutive addresses to what it appends, and uploads each pack when it is full.
pub(crate) struct PackWriter {
    objects: ObjectWriter,
    next_address: Address,
    /// The offsets of the addresses in each object.
    offsets: HashMap<ObjectId, Range<u64>>,
    /// The packs of a stream that the state lists already.
    listed_packs: Vec<PackUpload>,
}

impl PackWriter {
    /// `session` must stay open until the last command that introduces one of the addresses.
    pub fn new(cluster: &Cluster, session: SessionId) -> Self {
        Self {
            objects: ObjectWriter::new(&cluster.servers, session),
            next_address: Address { session, writer: NEXT_WRITER.fetch_add(1, Relaxed), offset: 0 },
            offsets: HashMap::default(),
            listed_packs: Vec::new(),
        }
    }

    /// Returns the address of the first of the encoded `frames`.
    pub async fn append_frames(&mut self, frames: &[Bytes]) -> Result<Address> {
        let start = self.next_address;
        for frame in frames {
            for extent in self.objects.append_bytes(frame).await?.0 {
                let offset = self.next_address.offset;
                self.next_address.offset += extent.get_length();
                self.offsets.entry(extent.object).or_insert(offset..offset).end =
                    self.next_address.offset;
            }
        }
        Ok(start)
    }

    /// Encodes and appends the concatenation of `chunks` in bounded memory. That can take hours, so it
    /// lists each pack that is durable.
    pub async fn append_stream(
        &mut self,
        cluster: &Cluster,
        chunks: impl Stream<Item = Result<Bytes>>,
    ) -> Result<PackedContent> {
        let mut content = PackedContent::new(self.next_address);
        let key = content.key;
        let frames = split_frames(chunks).enumerate().map(async |(index, bytes)| {
            let bytes = bytes?;
            run_blocking(bytes.len(), move || (bytes.len(), encode_frame(&key, index, &bytes)))
                .await
        });
        let mut frames = Box::pin(frames.buffered(MAX_CONCURRENT_ENCODINGS));
        while let Some((length, frame)) = frames.try_next().await? {
            content.length += length as u64;
            content.frame_lengths.push(frame.len() as u32);
            self.append_frames(&[frame]).await?;
            let uploads = self.objects.take_finished_uploads();
            let packs = describe_packs(uploads, self.next_address.writer, &self.offsets);
            list_packs(cluster, &packs).await?;
            self.listed_packs.extend(packs);
        }
        Ok(content)
    }

    /// Moves the oversized inline contents of `records` into the packs. Their order is random, so
    /// that an address says nothing about its document's hash.
    pub async fn pack_inline_contents(&mut self, records: &mut [HashedRecord]) -> Result<()> {
        let mut sized = Vec::new();
        for HashedRecord { record, .. } in records {
            let byte_count = record.count_oversized_bytes();
            sized.extend((byte_count > 0).then_some((record, byte_count)));
            tokio::task::coop::consume_budget().await;
        }
        sized.shuffle(&mut rand::rng());
        let mut batch_bytes = 0;
        let batches = Vec::from_iter(sized.split_inclusive_mut(|(_, byte_count)| {
            batch_bytes += byte_count;
            batch_bytes >= FRAME_BYTES && std::mem::take(&mut batch_bytes) > 0
        }));
        let encodings = Vec::from_iter(batches.into_iter().map(|batch| async move {
            let records = Vec::from_iter(batch.iter().map(|(record, _)| Record::clone(record)));
            run_blocking(usize::MAX, move || InlineContents::encode(&records))
                .await
                .map(|contents| (batch, contents))
        }));
        let mut encodings = stream::iter(encodings).buffered(MAX_CONCURRENT_ENCODINGS);
        while let Some((batch, contents)) = encodings.try_next().await? {
            let frames = Vec::from_iter(contents.iter_frames().cloned());
            let address = self.append_frames(&frames).await?;
            contents.set_locations(batch.iter_mut().map(|(record, _)| &mut **record), address);
        }
        Ok(())
    }

    /// Waits until every appended byte is durable. A command must then add the packs.
    pub async fn finish_uploads(self) -> Result<Vec<PackUpload>> {
        let (mut packs, uploads) = (self.listed_packs, self.objects.finish_uploads().await?);
        packs.extend(describe_packs(uploads, self.next_address.writer, &self.offsets));
        Ok(packs)
    }

    /// Like [`Self::finish_uploads`], for packs whose records are not committed at once. Scrubs, repair
    /// and `verify` know only the packs that the state lists, so this adds them.
    pub async fn finish_and_list_packs(self, cluster: &Cluster) -> Result<Vec<PackUpload>> {
        let listed_count = self.listed_packs.len();
        let packs = self.finish_uploads().await?;
        list_packs(cluster, &packs[listed_count..]).await?;
        Ok(packs)
    }
}

fn describe_packs(
    uploads: Vec<Upload>,
    writer: u64,
    offsets: &HashMap<ObjectId, Range<u64>>,
) -> Vec<PackUpload> {
    let describe =
        |upload: Upload| PackUpload { offsets: offsets[&upload.object].clone(), upload, writer };
    uploads.into_iter().map(describe).collect()
}

async fn list_packs(cluster: &Cluster, packs: &[PackUpload]) -> Result<()> {
    if !packs.is_empty() {
        let uploads = ContentUploads { packs: packs.to_vec(), sessions: Vec::new() };
        // Packs that are added late change no document.
        let result = cluster.propose_command(Maintenance::AddPacks(uploads)).await;
        result.map_err(Error::into_unapplied)??;
    }
    Ok(())
}

/// Divides the concatenation of `chunks` into parts of [`FRAME_BYTES`], and a shorter last one.
fn split_frames(chunks: impl Stream<Item = Result<Bytes>>) -> impl Stream<Item = Result<Bytes>> {
    stream::try_unfold((Box::pin(chunks.fuse()), Bytes::new()), async |(mut chunks, mut rest)| {
        let mut frame = BytesMut::new();
        while frame.len() < FRAME_BYTES {
            if rest.is_empty() {
                let Some(chunk) = chunks.try_next().await? else { break };
                rest = chunk;
            }
            frame.extend_from_slice(&rest.split_to(rest.len().min(FRAME_BYTES - frame.len())));
        }
        Ok((!frame.is_empty()).then(|| (frame.freeze(), (chunks, rest))))
    })
}
