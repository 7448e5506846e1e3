//! Writes the payload of a segment as checksummed blocks, in order.

use std::io::{self, Write};

use rayon::prelude::*;
use sealdex_segment::format::blocks::{BLOCK_BYTES, PAYLOAD_BYTES, insert_checksums};

/// The blocks of one write to the output.
const BATCH_BLOCKS: usize = 1 << 16;
const TASK_BLOCKS: usize = 2048;

pub(super) struct BlockWriter<'a> {
    output: &'a mut dyn Write,
    /// The payload that does not fill a block yet.
    pending: Vec<u8>,
    written_block_count: usize,
    blocks: Vec<u8>,
}

impl<'a> BlockWriter<'a> {
    pub fn new(output: &'a mut dyn Write) -> Self {
        Self { output, pending: Vec::new(), written_block_count: 0, blocks: Vec::new() }
    }

    pub fn write_payload(&mut self, mut payload: &[u8]) -> io::Result<()> {
        if !self.pending.is_empty() {
            let length = payload.len().min(PAYLOAD_BYTES - self.pending.len());
            self.pending.extend_from_slice(&payload[..length]);
            payload = &payload[length..];
            if self.pending.len() < PAYLOAD_BYTES {
                return Ok(());
            }
            let block = std::mem::take(&mut self.pending);
            self.write_blocks(&block)?;
        }
        let (whole, rest) = payload.split_at(payload.len() / PAYLOAD_BYTES * PAYLOAD_BYTES);
        self.pending.extend_from_slice(rest);
        whole.chunks(BATCH_BLOCKS * PAYLOAD_BYTES).try_for_each(|batch| self.write_blocks(batch))
    }

    /// Completes the last block with zeros, and returns the length of the file so far.
    pub fn finish_block(&mut self) -> io::Result<usize> {
        let length = self.pending.len().next_multiple_of(PAYLOAD_BYTES) - self.pending.len();
        self.write_payload(&[0; PAYLOAD_BYTES][..length])?;
        Ok(self.written_block_count * BLOCK_BYTES)
    }

    fn write_blocks(&mut self, payload: &[u8]) -> io::Result<()> {
        let (first_index, block_count) = (self.written_block_count, payload.len() / PAYLOAD_BYTES);
        self.blocks.resize(self.blocks.len().max(block_count * BLOCK_BYTES), 0);
        let blocks = &mut self.blocks[..block_count * BLOCK_BYTES];
        let tasks = blocks.par_chunks_mut(TASK_BLOCKS * BLOCK_BYTES);
        let tasks = tasks.zip(payload.par_chunks(TASK_BLOCKS * PAYLOAD_BYTES)).enumerate();
        tasks.for_each(|(task, (blocks, payload))| {
            blocks[..payload.len()].copy_from_slice(payload);
            insert_checksums(blocks, first_index + task * TASK_BLOCKS);
        });
        self.written_block_count += block_count;
        self.output.write_all(blocks)
    }
}
