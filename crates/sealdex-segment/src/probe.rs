//! Round 2 on the server: copies the requested cross-tag buckets.

use crate::IndexError;
use crate::format::bits::{decode_integer, read_word};
use crate::format::blocks::PAYLOAD_BYTES;
use crate::format::cross_tags::BUCKET_BYTES;
use crate::format::loops::prefetch_ahead;
use crate::format::modular::reduce_tag;
use crate::format::wire::MalformedMessage;
use crate::request::ProbeRequest;
use crate::view::{SegmentView, check_reply_length};

/// Evaluates probe requests. The vectors are buffers that are reused between requests.
#[derive(Default)]
pub(crate) struct ProbeEvaluator {
    /// The block of each address of each request.
    block_indexes: Vec<usize>,
    /// The tagged bucket in each of those blocks.
    buckets: Vec<[u8; PAYLOAD_BYTES]>,
    /// The number of `buckets` that are in a reply already.
    written_count: usize,
}

impl ProbeEvaluator {
    /// Reads for all `requests` together, so that their cache misses overlap. `write_reply` must
    /// follow for each, in order.
    #[inline(never)]
    pub fn read_buckets(
        &mut self,
        view: &SegmentView,
        requests: &[&ProbeRequest],
    ) -> Result<(), IndexError> {
        let file = &view.file;
        let table = &view.layout.cross_tags;
        self.block_indexes.clear();
        self.buckets.clear();
        self.written_count = 0;
        for request in requests {
            check_reply_length(
                (self.block_indexes.len() + request.addresses.len()) * BUCKET_BYTES,
            )?;
            let bucket_indexes =
                request.addresses.iter().map(|&address| decode_integer(address) as usize);
            self.block_indexes
                .extend(bucket_indexes.map(|index| table.start / PAYLOAD_BYTES + index));
        }
        if self.block_indexes.iter().any(|&index| index >= table.end / PAYLOAD_BYTES) {
            return Err(MalformedMessage("an address is outside the cross-tag table").into());
        }
        let prefetch_block = |index| file.prefetch_blocks(std::iter::once(index));
        for index in prefetch_ahead(file, &self.block_indexes, prefetch_block) {
            self.buckets.push(*file.read_block(index)?);
        }
        Ok(())
    }

    pub fn write_reply(&mut self, request: &ProbeRequest, reply: &mut Vec<u8>) {
        let start = self.written_count;
        self.written_count += request.addresses.len();
        let mut tag_sum = 0;
        for tagged in &self.buckets[start..self.written_count] {
            reply.extend_from_slice(&tagged[..BUCKET_BYTES]);
            tag_sum += u128::from(read_word(tagged, BUCKET_BYTES));
        }
        reply.extend_from_slice(&reduce_tag(tag_sum).to_le_bytes());
    }
}
