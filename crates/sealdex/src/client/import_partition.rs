//! Divides a batch among the gateways by the keyed hash of each ID, so that one gateway receives
//! all documents of a shard and builds it once.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use bytes::Bytes;
use reqwest::Method;
use sealdex_api::{BucketsBody, BucketsResponse};
use sealdex_protocol::limits::MAX_ID_BYTES;
use serde::Deserialize;
use tokio::sync::{OnceCell, mpsc};
use tokio::task::spawn_blocking;

use super::gateway::GatewayClient;
use super::import_batch::{Block, LineBatch};

/// One batch, which every attempt for a partition reads again.
pub(super) struct PartitionedBatch {
    gateway: Arc<GatewayClient>,
    batch: LineBatch,
    partition_count: usize,
    /// For the first line of each block, the bucket of each of its lines.
    buckets: Mutex<HashMap<u64, Arc<OnceCell<Vec<u8>>>>>,
}

impl PartitionedBatch {
    pub fn new(gateway: Arc<GatewayClient>, batch: LineBatch, partition_count: usize) -> Self {
        Self { gateway, batch, partition_count, buckets: Mutex::default() }
    }

    /// Sends the lines of `partition` to `output`, and returns the number of the line after the batch.
    pub async fn send_lines(&self, partition: usize, output: mpsc::Sender<Bytes>) -> Result<u64> {
        let mut reader = self.batch.open_reader()?;
        loop {
            let block;
            (block, reader) = spawn_blocking(move || (reader.read_block(), reader)).await?;
            let Some(block) = block? else { return Ok(reader.next_line) };
            let lines = match self.partition_count {
                1 => block.bytes,
                _ => self.select_lines(&block, partition).await?,
            };
            output.send(lines.into()).await?;
        }
    }

    /// Each line of another partition becomes an empty one, so that a gateway's line numbers are
    /// those of the batch.
    async fn select_lines(&self, block: &Block, partition: usize) -> Result<Vec<u8>> {
        let cell = {
            let mut cells = self.buckets.lock().expect("no holder panics");
            cells.entry(block.first_line).or_default().clone()
        };
        let buckets = cell.get_or_try_init(|| self.fetch_buckets(block)).await?;
        ensure!(buckets.len() == block.iter_lines().len(), "the input changed during the import");
        let mut selected = Vec::with_capacity(2 * block.bytes.len() / self.partition_count);
        for (line, &bucket) in block.iter_lines().zip(buckets) {
            let is_selected = choose_partition(bucket, self.partition_count) == partition;
            selected.extend_from_slice(if is_selected { line } else { b"\n" });
        }
        Ok(selected)
    }

    async fn fetch_buckets(&self, block: &Block) -> Result<Vec<u8>> {
        // A line without a valid ID goes to any gateway, which names its defect.
        let ids =
            block.iter_lines().map(|line| parse_id(line).filter(|id| id.len() <= MAX_ID_BYTES));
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
    // Concatenated files can have a byte order mark on any line.
    let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line).trim_ascii();
    match line.strip_prefix(br#"{"id":"#) {
        // The ID usually comes first, and then the rest of the line need not be parsed.
        Some(value) => String::deserialize(&mut serde_json::Deserializer::from_slice(value)).ok(),
        None => serde_json::from_slice(line).ok().map(|document: Document| document.id),
    }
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
