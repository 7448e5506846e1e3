//! The reply of round 1: repeats the server's intersection, checks the sum of the tags of all that
//! it used, and only then decrypts postings.

use std::cell::RefCell;

use sealdex_segment::format::bits::{read_word, truncate_bits};
use sealdex_segment::format::cipher::BATCH_BLOCKS;
use sealdex_segment::format::filter::PositionFilter;
use sealdex_segment::format::list::{UNIT_POSTINGS, convert_to_units, count_units};
use sealdex_segment::format::matrix::{Matrix, MatrixKind};
use sealdex_segment::format::positions::PairListCodec;
use sealdex_segment::format::wire::{
    MalformedMessage, REPLY_TOO_LARGE, take_bytes, take_packed, take_varint,
};
use smallvec::SmallVec;

use super::absence::check_tag;
use super::scan::{Scan, SentTerm};
use super::state::SegmentReader;
use crate::segment::ciphers::Keyword;
use crate::segment::error::{FailedCheck, SchemeError};
use crate::segment::scratch::with_scratch_blocks;
use crate::segment::tags::{TagSum, encode_unit_statement};

const INVALID_PAIR_LIST: MalformedMessage =
    MalformedMessage("a scan returned an invalid pair list");

/// A selective search has few candidates in each segment, and they need no allocation.
pub type Ordinals = SmallVec<[u32; 7]>;

/// The verified result of a scan: documents that hold its s-term and satisfy its *settled* clauses.
/// They include every document that satisfies all clauses.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Candidates {
    ordinals: Ordinals,
    settled_clauses: u32,
    is_exact: bool,
}

impl Candidates {
    /// Returns the distinct ordinals of the candidates, in the secret order of their posting list.
    #[inline]
    pub fn ordinals(&self) -> &[u32] {
        &self.ordinals
    }

    /// Like [`Self::ordinals`], without a copy.
    #[inline]
    pub fn into_ordinals(self) -> Ordinals {
        self.ordinals
    }

    /// Returns whether pair lists have settled the scan's clause at `clause_index`.
    #[inline]
    pub fn is_clause_settled(&self, clause_index: usize) -> bool {
        clause_index < u32::BITS as usize && self.settled_clauses >> clause_index & 1 == 1
    }

    /// Returns whether every candidate is known to match.
    #[inline]
    pub fn is_exact(&self) -> bool {
        self.is_exact
    }
}

/// Buffers that a thread reuses between replies.
#[derive(Default)]
struct Scratch {
    filter: PositionFilter,
    positions: Vec<u32>,
    units: Vec<u32>,
    ordinals: Vec<u32>,
}

thread_local! {
    static SCRATCH: RefCell<Scratch> = RefCell::default();
}

/// The reply to a scan whose s-term, the server claims, has `list_length` postings.
struct ReplyVerifier<'a, 'b> {
    reader: &'a SegmentReader,
    s_term: Keyword,
    list_length: u32,
    unread: &'a mut &'b [u8],
    /// The tags of all that has been read.
    tags: TagSum<'a>,
}

impl SegmentReader {
    /// Consumes the reply to `scan` from `reply`, and verifies it. Returns `None` if the server
    /// declined the scan for its `max_reply_bytes`, which needs no proof.
    pub fn read_candidates(
        &self,
        scan: &Scan,
        reply: &mut &[u8],
    ) -> Result<Option<Candidates>, SchemeError> {
        let list_length = take_varint(reply)?;
        if list_length == 0 {
            self.verify_absence(u128::from_le_bytes(scan.list_token), reply)?;
            return Ok(Some(Candidates {
                ordinals: Ordinals::new(),
                settled_clauses: 0,
                is_exact: true,
            }));
        } else if list_length == REPLY_TOO_LARGE && scan.max_reply_bytes.is_some() {
            return Ok(None);
        } else if list_length > self.document_count() {
            return Err(MalformedMessage("a list length exceeds the document count").into());
        }
        SCRATCH.with_borrow_mut(|scratch| {
            let tags = TagSum::new(&self.ciphers.tag);
            ReplyVerifier { reader: self, s_term: scan.s_term, list_length, unread: reply, tags }
                .verify_reply(scan, scratch)
                .map(Some)
        })
    }
}

impl ReplyVerifier<'_, '_> {
    #[inline]
    fn verify_reply(
        &mut self,
        scan: &Scan,
        scratch: &mut Scratch,
    ) -> Result<Candidates, SchemeError> {
        let Scratch { filter, positions, units, ordinals } = scratch;
        let Self { reader, s_term, list_length, .. } = *self;
        let kind = reader.summary.pair_rule.get_matrix_kind(list_length);
        let applied_clauses = self.apply_clauses(&scan.terms, kind, filter)?;
        positions.clear();
        units.clear();
        if applied_clauses == 0 {
            units.extend(0..count_units(list_length) as u32);
        } else {
            filter.append_survivors(positions);
            units.extend_from_slice(positions);
            let unit_count = convert_to_units(units);
            units.truncate(unit_count);
        }

        let unit_bytes = reader.layout.unit_bytes;
        let encrypted = take_packed(self.unread, units.len() * unit_bytes)?;
        self.tags.add_statements(units.iter().enumerate().map(|(number, &index)| {
            let unit =
                truncate_bits(read_word(encrypted, number * unit_bytes), 8 * unit_bytes as u32);
            encode_unit_statement(s_term, list_length, index, unit)
        }));
        check_tag(self.unread, self.tags.take_tag(), FailedCheck::ScanTag)?;

        self.decrypt_units(encrypted, units, ordinals);
        let ordinals = match applied_clauses {
            0 => &ordinals[..list_length as usize],
            _ => select_ordinals(positions, ordinals),
        };
        let settled_clauses = if kind == MatrixKind::Folded { 0 } else { applied_clauses };
        let is_exact =
            ordinals.is_empty() || settled_clauses.count_ones() as usize == scan.clause_count;
        Ok(Candidates { ordinals: Ordinals::from_slice(ordinals), settled_clauses, is_exact })
    }

    /// Consumes the pair lists that the server applied, and applies them to `filter`. Returns the
    /// mask of their clauses.
    #[inline(never)]
    fn apply_clauses(
        &mut self,
        terms: &[SentTerm],
        kind: MatrixKind,
        filter: &mut PositionFilter,
    ) -> Result<u32, SchemeError> {
        let claimed_clauses = take_varint(self.unread)?;
        let matrix = Matrix::new(kind, self.list_length);
        let mut applied_clauses = 0;
        for terms in terms.chunk_by(|left, right| left.clause == right.clause) {
            let SentTerm { clause, is_excluded, .. } = terms[0];
            if claimed_clauses >> clause & 1 == 0 || !kind.allows_clause(is_excluded) {
                if kind.allows_clause(is_excluded)
                    && terms.iter().all(|term| self.has_pair_list(term))
                {
                    return Err(FailedCheck::WithheldPairList.into());
                }
                continue;
            } else if applied_clauses == 0 {
                filter.begin_scan(self.list_length);
            }
            for term in terms {
                match matrix {
                    Some(matrix) => self.read_column(term, matrix, filter)?,
                    None => self.read_pair_list(term, filter)?,
                }
            }
            filter.end_clause(is_excluded);
            applied_clauses |= 1 << clause;
        }
        if applied_clauses != claimed_clauses {
            return Err(MalformedMessage("a scan applied a clause that it must not apply").into());
        }
        Ok(applied_clauses)
    }

    #[inline]
    fn has_pair_list(&self, term: &SentTerm) -> bool {
        let summary = &self.reader.summary;
        summary.pair_rule.has_list(self.list_length, summary.counts.estimate_count(term.keyword))
    }

    #[inline]
    fn read_column(
        &mut self,
        term: &SentTerm,
        matrix: Matrix,
        filter: &mut PositionFilter,
    ) -> Result<(), MalformedMessage> {
        let (index, range) = matrix.locate_column(term.column.ok_or(INVALID_PAIR_LIST)?);
        let chunk = take_bytes(self.unread, matrix.count_chunk_bytes())?;
        self.tags.add_chunk(self.s_term, self.list_length, index, chunk);
        let pair_token = u128::from_le_bytes(term.pair_token);
        filter.add_column(&self.reader.ciphers.public_hash, matrix, pair_token, &chunk[range]);
        Ok(())
    }

    #[inline]
    fn read_pair_list(
        &mut self,
        term: &SentTerm,
        filter: &mut PositionFilter,
    ) -> Result<(), MalformedMessage> {
        let position_count = take_varint(self.unread)?;
        let codec =
            PairListCodec::new(position_count, self.list_length).ok_or(INVALID_PAIR_LIST)?;
        let length = codec.positions.get_encoded_length();
        let encoded = take_packed(self.unread, length)?;
        let pair = (self.s_term, term.keyword);
        self.tags.add_pair_list(pair, self.list_length, position_count, &encoded[..length]);
        filter.add_list(codec, encoded).then_some(()).ok_or(INVALID_PAIR_LIST)
    }

    /// Writes all postings of `units` to the start of `ordinals`, given those units `encrypted`.
    #[inline(never)]
    fn decrypt_units(&self, encrypted: &[u8], units: &[u32], ordinals: &mut Vec<u32>) {
        let unit_bytes = self.reader.layout.unit_bytes;
        let posting_bits = 8 * unit_bytes as u32 / UNIT_POSTINGS;
        ordinals.resize(ordinals.len().max(units.len() * UNIT_POSTINGS as usize), 0);
        let outputs = ordinals.as_chunks_mut::<{ UNIT_POSTINGS as usize }>().0;
        let (s_term, mut offset) = (self.s_term, 0);
        with_scratch_blocks(BATCH_BLOCKS, |pads| {
            for (units, outputs) in units.chunks(BATCH_BLOCKS).zip(outputs.chunks_mut(BATCH_BLOCKS))
            {
                let pads = &mut pads[..units.len()];
                pads.iter_mut()
                    .zip(units)
                    .for_each(|(pad, &unit)| *pad = s_term.get_pad_input(unit));
                self.reader.ciphers.posting.encrypt_blocks(pads);
                for (output, &pad) in outputs.iter_mut().zip(&*pads) {
                    let postings = read_word(encrypted, offset) ^ pad as u64;
                    *output = [postings, postings >> posting_bits]
                        .map(|posting| truncate_bits(posting, posting_bits) as u32);
                    offset += unit_bytes;
                }
            }
        });
    }
}

/// Replaces each of `positions` by its ordinal, given the `ordinals` of the units that hold them.
fn select_ordinals<'a>(positions: &'a mut [u32], ordinals: &[u32]) -> &'a [u32] {
    let mut start = 0;
    let mut previous_unit = positions.first().map_or(0, |position| position / UNIT_POSTINGS);
    for value in &mut *positions {
        let unit = *value / UNIT_POSTINGS;
        start += u32::from(std::mem::replace(&mut previous_unit, unit) != unit) * UNIT_POSTINGS;
        *value = ordinals[(start + *value % UNIT_POSTINGS) as usize];
    }
    positions
}
