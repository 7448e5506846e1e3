//! Divides a batch among the gateways by the keyed hash of each ID, so that one gateway receives
//! all documents of a shard and builds it once.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use indicatif::ProgressBar;
use reqwest::Method;
use sealdex_api::{BucketsBody, BucketsResponse};
use sealdex_protocol::limits::MAX_ID_BYTES;
use serde::Deserialize;
use tokio::sync::{OnceCell, Semaphore, mpsc};
use tokio::task::spawn_blocking;
use tokio_util::task::AbortOnDropHandle;

use super::gateway::GatewayClient;
use super::import_batch::{BLOCK_BYTES, Block, BlockReader, LineBatch, parse_leading_id};

/// The blocks that are divided and compressed at once.
const MAX_CONCURRENT_BLOCKS: usize = 16;
const COMPRESSION_LEVEL: i32 = 1;

/// For the first line of each block, the bucket of each of its lines.
type BucketCache = Mutex<HashMap<u64, Arc<OnceCell<Vec<u8>>>>>;

pub(super) struct Partitioner {
    pub gateway: GatewayClient,
    pub partition_count: usize,
    /// Whether each part is a Zstandard frame.
    pub is_compressed: bool,
    pub progress: ProgressBar,
}

pub(super) struct PartitionedBlock {
    /// The next bytes of the request body, for each of the selected partitions.
    pub parts: Vec<Bytes>,
    /// The block's size in the input.
    pub byte_count: u64,
    /// The number of the line after the block.
    pub end_line: u64,
    /// See [`Block::is_continued`].
    pub is_continued: bool,
}

/// One batch of a file, which every attempt for a partition reads again.
pub(super) struct FileBatch {
    pub partitioner: Arc<Partitioner>,
    pub lines: LineBatch,
    pub buckets: Arc<BucketCache>,
}

impl FileBatch {
    /// Sends the lines of `partition` to `output`, and returns the number of the line after the batch.
    pub async fn send_lines(&self, partition: usize, output: mpsc::Sender<Bytes>) -> Result<u64> {
        let reader = self.lines.open_reader()?;
        let cache = Some(self.buckets.clone());
        let mut blocks =
            self.partitioner.clone().partition_blocks(reader, partition..partition + 1, cache);
        let mut end_line = None;
        while let Some(mut block) = blocks.try_next().await? {
            output.send(block.parts.remove(0)).await?;
            end_line = Some(block.end_line);
        }
        end_line.context("the input was truncated during the import")
    }
}

impl Partitioner {
    /// Returns the parts of `partitions` for each block of `reader`, in order.
    pub fn partition_blocks(
        self: Arc<Self>,
        reader: BlockReader,
        partitions: Range<usize>,
        cache: Option<Arc<BucketCache>>,
    ) -> BoxStream<'static, Result<PartitionedBlock>> {
        // Permits count bytes, so that very long lines are in memory one at a time.
        let concurrency = (MAX_CONCURRENT_BLOCKS * partitions.len() / self.partition_count).max(3);
        let window = Arc::new(Semaphore::new(concurrency));
        let blocks = stream::try_unfold((reader, window), move |(mut reader, window)| async move {
            drop(window.acquire().await?);
            let (block, reader) = spawn_blocking(move || (reader.read_block(), reader)).await?;
            let Some(block) = block? else { return anyhow::Ok(None) };
            let permit_count = (block.bytes.len() / BLOCK_BYTES).clamp(1, concurrency);
            let permit = window.clone().acquire_many_owned(permit_count as u32).await?;
            Ok(Some(((block, permit), (reader, window))))
        });
        let tasks = blocks.map_ok(move |(block, permit)| {
            let buckets = cache.as_ref().map_or_else(Arc::default, |cache| {
                cache.lock().expect("no holder panics").entry(block.first_line).or_default().clone()
            });
            let task =
                tokio::spawn(self.clone().partition_block(block, buckets, partitions.clone()));
            async move {
                let _permit = permit;
                AbortOnDropHandle::new(task).await?
            }
        });
        tasks.try_buffered(concurrency).fuse().boxed()
    }

    async fn partition_block(
        self: Arc<Self>,
        block: Block,
        buckets: Arc<OnceCell<Vec<u8>>>,
        partitions: Range<usize>,
    ) -> Result<PartitionedBlock> {
        let line_count = block.iter_lines().len();
        if self.partition_count > 1 {
            let buckets = buckets.get_or_try_init(|| self.fetch_buckets(&block)).await?;
            ensure!(buckets.len() == line_count, "the input changed during the import");
        }
        let byte_count = block.bytes.len() as u64;
        let is_continued = block.is_continued;
        let end_line = block.first_line + line_count as u64 - u64::from(is_continued);
        self.progress.inc(byte_count * partitions.len() as u64 / self.partition_count as u64);
        let encode_part = move |partition| self.encode_part(&block, buckets.get(), partition);
        let parts = spawn_blocking(|| partitions.map(encode_part).collect::<Result<_>>()).await??;
        Ok(PartitionedBlock { parts, byte_count, end_line, is_continued })
    }

    /// Each line of another partition becomes an empty one, so that a gateway's line numbers are
    /// those of the batch. Each fragment becomes a space, so that the request does not look idle.
    fn encode_part(
        &self,
        block: &Block,
        buckets: Option<&Vec<u8>>,
        partition: usize,
    ) -> Result<Bytes> {
        let mut part =
            Vec::with_capacity(block.bytes.len().min(2 * block.bytes.len() / self.partition_count));
        let blank = if block.is_continued { b" " } else { b"\n" };
        for (index, line) in block.iter_lines().enumerate() {
            let bucket = buckets.map_or(0, |buckets| buckets[index]);
            let is_selected = choose_partition(bucket, self.partition_count) == partition;
            part.extend_from_slice(if is_selected { line } else { blank });
        }
        if self.is_compressed {
            part = zstd::bulk::compress(&part, COMPRESSION_LEVEL)?;
        }
        part.shrink_to_fit();
        Ok(part.into())
    }

    async fn fetch_buckets(&self, block: &Block) -> Result<Vec<u8>> {
        // A line without a valid ID goes to any gateway, which names its defect.
        let ids =
            block.iter_lines().map(|line| block.fragment_id.clone().or_else(|| parse_id(line)));
        let ids = ids.map(|id| id.filter(|id| id.len() <= MAX_ID_BYTES));
        let body = BucketsBody { ids: ids.map(Option::unwrap_or_default).collect() };
        let BucketsResponse { buckets } =
            self.gateway.send_json(Method::POST, "/v1/import/buckets", &body).await?;
        Ok(buckets)
    }
}

/// The ranges begin at multiples of a power of two, so that few shards span two of them.
fn choose_partition(bucket: u8, partition_count: usize) -> usize {
    let shard_count = (4 * partition_count).next_power_of_two().min(256);
    usize::from(bucket) * shard_count / 256 * partition_count / shard_count
}

fn parse_id(line: &[u8]) -> Option<String> {
    #[derive(Deserialize)]
    struct Document {
        id: String,
    }
    parse_leading_id(line).or_else(|| {
        let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
        serde_json::from_slice(line).ok().map(|document: Document| document.id)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_an_id_is_parsed_alike() {
        for line in [
            r#"{"id":"a/é"}"#,
            r#"{"id": "a\/\u00e9", "text": "x"}"#,
            r#" { "text": "\"id\":\"b\"", "id" : "a/é" }"#,
            "\u{feff}{\"id\":\"a/é\"}\r\n",
        ] {
            assert_eq!(parse_id(line.as_bytes()).as_deref(), Some("a/é"), "{line}");
        }
    }
}
