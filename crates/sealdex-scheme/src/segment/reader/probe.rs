//! Round 2: tests candidates for a keyword, without showing the server the outcome.

use sealdex_segment::format::cross_tags::{ADDRESS_BYTES, BUCKET_BYTES};
use sealdex_segment::format::wire::{opcode, take_bytes, write_varint};
use smallvec::{SmallVec, smallvec};

use super::postings::Postings;
use super::state::SegmentReader;
use crate::keys::KeywordDigest;
use crate::ordinals::Ordinals;
use crate::resident::ResidentIndex;
use crate::segment::ciphers::{Keyword, visit_encrypted};
use crate::segment::cross_tags::{Bucket, CrossTag, apply_bucket_pads, scale_block};
use crate::segment::error::{FailedCheck, SchemeError};
use crate::segment::tags::{TagSum, check_tag};

/// The number of buckets that are decrypted in one call.
const BATCH_BUCKETS: usize = 8;

/// A probe request that awaits its reply.
pub(super) struct Probe {
    /// Each candidate's cross-tag and ordinal, in the order of the request.
    candidates: SmallVec<[(CrossTag, u32); 8]>,
    /// If no document has the keyword, the addresses only hide that from the server.
    is_keyword_stored: bool,
}

impl SegmentReader {
    /// Appends a request that tests which of `ordinals` hold `keyword`.
    ///
    /// Its addresses ascend. In the order of the ordinals, a server could link a document's
    /// addresses for different keywords (`journal/measurements/keyword-recovery.md`).
    pub(super) fn begin_probe(
        &self,
        index: &ResidentIndex,
        ordinals: &[u32],
        keyword: KeywordDigest,
        request: &mut Vec<u8>,
    ) -> Probe {
        let shape = self.summary.dimensions.table;
        let cipher = &self.ciphers.cross_tag;
        let mut cross_tags: SmallVec<[_; 16]> = smallvec![CrossTag::default(); ordinals.len()];
        let number = index.find_keyword_number(keyword);
        if let Some(number) = number {
            shape.derive_cross_tags(
                cipher,
                ordinals.iter().map(|&ordinal| (number, ordinal)),
                &mut cross_tags,
            );
        } else {
            let inputs =
                ordinals.iter().map(|&ordinal| Keyword::from(keyword).get_cross_tag_input(ordinal));
            visit_encrypted(cipher, inputs, |index, block| {
                cross_tags[index].bucket_index = scale_block(block, shape.bucket_count);
            });
        }
        let mut candidates =
            SmallVec::<[_; 8]>::from_iter(cross_tags.iter().copied().zip(ordinals.iter().copied()));
        candidates.sort_unstable_by_key(|(cross_tag, _)| cross_tag.bucket_index);
        request.push(opcode::PROBE);
        write_varint(ordinals.len() as u32, request);
        for (cross_tag, _) in &candidates {
            request.extend_from_slice(&cross_tag.bucket_index.to_le_bytes()[..ADDRESS_BYTES]);
        }
        Probe { candidates, is_keyword_stored: number.is_some() }
    }

    /// Consumes the reply to `probe` from `reply`, and verifies it.
    pub(super) fn read_outcomes(
        &self,
        index: &ResidentIndex,
        probe: &Probe,
        reply: &mut &[u8],
    ) -> Result<Postings, SchemeError> {
        let encrypted = take_bytes(reply, probe.candidates.len() * BUCKET_BYTES)?;
        let encrypted = encrypted.as_chunks::<BUCKET_BYTES>().0;
        let mut tags = TagSum::new(&self.ciphers.tag);
        for ((cross_tag, _), bucket) in probe.candidates.iter().zip(encrypted) {
            tags.add_cross_tags(cross_tag.bucket_index, bucket);
        }
        check_tag(reply, tags.take_tag(), FailedCheck::ProbeTag)?;
        let mut hits = Ordinals::new();
        if !probe.is_keyword_stored {
            return Ok(Postings::from_members(hits));
        }
        let shape = self.summary.dimensions.table;
        let has_overflowed = |cross_tag: CrossTag| {
            let overflow_list = &index.get_appendix()[..self.summary.overflow_bytes];
            overflow_list.as_chunks().0.binary_search(&cross_tag.encode()).is_ok()
        };
        let mut buffer: [Bucket; BATCH_BUCKETS] = [[0; _]; _];
        for (candidates, encrypted) in
            probe.candidates.chunks(BATCH_BUCKETS).zip(encrypted.chunks(BATCH_BUCKETS))
        {
            let buckets = &mut buffer[..candidates.len()];
            for (bucket, encrypted) in buckets.iter_mut().zip(encrypted) {
                bucket[..BUCKET_BYTES].copy_from_slice(encrypted);
            }
            let bucket_indexes = candidates.iter().map(|(cross_tag, _)| cross_tag.bucket_index);
            apply_bucket_pads(&self.ciphers.bucket, bucket_indexes, buckets);
            for (&(cross_tag, ordinal), bucket) in candidates.iter().zip(&*buckets) {
                if shape
                    .find_entry(bucket, cross_tag.entry)
                    .unwrap_or_else(|| has_overflowed(cross_tag))
                {
                    hits.push(ordinal);
                }
            }
        }
        Ok(Postings::from_members(hits))
    }
}
