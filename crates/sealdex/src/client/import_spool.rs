//! Keeps a batch of a pipe while it is being sent, so that a retry can read it again.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use tokio::sync::{mpsc, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::import_partition::PartitionedBlock;
use super::spool_file::{PartLocation, SpoolFile};

/// Later parts go to a temporary file.
const MAX_MEMORY_BYTES: usize = if cfg!(test) { 100 } else { 256 << 20 };
/// Without a temporary file, the memory may grow to this while a line has not ended.
const MAX_UNSPOOLED_BYTES: u64 = 2 << 30;
/// A batch ends when its input stalls for this long, well before a gateway's timeout.
const INPUT_IDLE_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct SpooledBatch {
    state: watch::Sender<SpoolState>,
    /// Ends the batch before its size limit.
    pub end_early: CancellationToken,
}

#[derive(Default)]
struct SpoolState {
    /// For each block, the part of each partition.
    blocks: Vec<Vec<Part>>,
    /// The number of the line after the batch, once it is complete.
    end_line: Option<u64>,
}

#[derive(Clone)]
enum Part {
    Memory(Bytes),
    Disk { file: Arc<SpoolFile>, location: PartLocation },
}

impl SpooledBatch {
    /// Appends `block` and its successors, up to `max_bytes` of input or half of the free disk.
    pub async fn fill_batch(
        &self,
        mut block: PartitionedBlock,
        successors: &mut (impl Stream<Item = Result<PartitionedBlock>> + Unpin),
        max_bytes: u64,
    ) -> Result<()> {
        let file = SpoolFile::create().ok().map(Arc::new);
        let mut input_bytes = 0;
        let (mut stored_bytes, mut unspooled_bytes) = (0, 0);
        loop {
            let PartitionedBlock { parts: encoded, byte_count, end_line, is_continued } = block;
            input_bytes += byte_count;
            stored_bytes += encoded.iter().map(Bytes::len).sum::<usize>();
            let mut parts = Vec::from_iter(encoded.iter().cloned().map(Part::Memory));
            if stored_bytes > MAX_MEMORY_BYTES {
                let file = file.clone();
                let write_parts = move || {
                    let file = file?;
                    let locations = file.append_parts(&encoded).ok()?.into_iter();
                    Some(
                        locations
                            .map(|location| Part::Disk { file: file.clone(), location })
                            .collect(),
                    )
                };
                match spawn_blocking(write_parts).await? {
                    Some(written) => parts = written,
                    None => {
                        unspooled_bytes += byte_count;
                        ensure!(
                            !is_continued || unspooled_bytes <= MAX_UNSPOOLED_BYTES,
                            "cannot spool line {end_line} to TMPDIR; import it from a file"
                        );
                        self.end_early.cancel();
                    }
                }
            }
            self.state.send_modify(|state| state.blocks.push(parts));
            if is_continued {
                block = successors.try_next().await?.context("the input ended within a line")?;
                continue;
            }
            let next = timeout(INPUT_IDLE_TIMEOUT, successors.try_next());
            if input_bytes < max_bytes
                && let Some(Ok(next)) = self.end_early.run_until_cancelled(next).await
                && let Some(next) = next?
            {
                block = next;
            } else {
                self.state.send_modify(|state| state.end_line = Some(end_line));
                return Ok(());
            }
        }
    }

    /// Sends the lines of `partition` to `output`, and returns the number of the line after the batch.
    pub async fn send_lines(&self, partition: usize, output: mpsc::Sender<Bytes>) -> Result<u64> {
        let mut receiver = self.state.subscribe();
        let mut index = 0;
        loop {
            let is_ready =
                |state: &SpoolState| index < state.blocks.len() || state.end_line.is_some();
            let part = match &*receiver.wait_for(is_ready).await? {
                SpoolState { blocks, end_line: Some(end_line) } if index == blocks.len() => {
                    return Ok(*end_line);
                }
                state => state.blocks[index][partition].clone(),
            };
            output.send(spawn_blocking(move || part.read_bytes()).await??).await?;
            index += 1;
        }
    }
}

impl Part {
    fn read_bytes(self) -> Result<Bytes> {
        match self {
            Self::Memory(bytes) => Ok(bytes),
            Self::Disk { file, location } => Ok(file.read_part(location)?.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn every_attempt_reads_its_partition_from_memory_and_disk() {
        let format_part =
            |line: u64, partition: usize| Bytes::from(format!("{line} {partition}\n"));
        let create_block = |line| {
            let parts = vec![format_part(line, 0), format_part(line, 1)];
            PartitionedBlock { parts, byte_count: 1, end_line: line + 1, is_continued: false }
        };
        let mut successors = futures::stream::iter((2..).map(create_block).map(Ok));
        let batch = SpooledBatch::default();
        let check_partition = async |partition| {
            let (sender, mut receiver) = mpsc::channel(100);
            assert_eq!(batch.send_lines(partition, sender).await.unwrap(), 51);
            let mut parts = Vec::new();
            receiver.recv_many(&mut parts, 100).await;
            assert_eq!(parts, Vec::from_iter((1..=50).map(|line| format_part(line, partition))));
        };
        let fill = batch.fill_batch(create_block(1), &mut successors, 50);
        tokio::join!(check_partition(0), check_partition(1), fill).2.unwrap();
        check_partition(1).await;
        assert!(matches!(batch.state.borrow().blocks[49][0], Part::Disk { .. }));
        assert_eq!(successors.try_next().await.unwrap().unwrap().end_line, 52);
    }
}
