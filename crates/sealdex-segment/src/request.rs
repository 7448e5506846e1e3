//! Parses requests. `docs/scheme.md` gives the grammar.

use crate::format::bits::{count_bits, get_packed_length, read_word, truncate_bits, unpack_values};
use crate::format::layout::{CellArray, Layout};
use crate::format::wire::{
    CandidateFormat, MalformedMessage, PairTerm, opcode, probe_flag, take_array, take_bytes,
    take_packed, take_varint,
};

const MAX_PROBE_TERMS: usize = 1 << 16;

pub(crate) enum Request<'a> {
    Summary,
    Scan(ScanRequest<'a>),
    Probe(ProbeRequest<'a>),
    Cells(CellRequest<'a>),
}

impl<'a> Request<'a> {
    /// Removes the first request from `input`.
    #[inline]
    pub fn parse(input: &mut &'a [u8], layout: &'a Layout) -> Result<Self, MalformedMessage> {
        match take_array(input)? {
            [opcode::SUMMARY] => Ok(Self::Summary),
            [opcode::SCAN] => ScanRequest::parse(input).map(Self::Scan),
            [opcode::PROBE] => ProbeRequest::parse(input, layout).map(Self::Probe),
            [opcode::READ_IDS] => CellRequest::parse(input, &layout.ids).map(Self::Cells),
            [opcode::READ_LOOKUPS] => CellRequest::parse(input, &layout.lookups).map(Self::Cells),
            _ => Err(MalformedMessage("the opcode is unknown")),
        }
    }
}

pub(crate) struct ScanRequest<'a> {
    pub list_token: u128,
    terms: &'a [[u8; PairTerm::ENCODED_BYTES]],
}

impl<'a> ScanRequest<'a> {
    fn parse(input: &mut &'a [u8]) -> Result<Self, MalformedMessage> {
        let list_token = u128::from_le_bytes(take_array(input)?);
        let term_count = take_varint(input)? as usize;
        let terms = take_bytes(input, PairTerm::ENCODED_BYTES * term_count)?.as_chunks().0;
        Ok(Self { list_token, terms })
    }

    pub fn list_terms(&self) -> impl ExactSizeIterator<Item = PairTerm> {
        self.terms.iter().map(PairTerm::decode)
    }

    pub fn list_pair_tokens(&self) -> impl Iterator<Item = u128> {
        self.list_terms().map(|term| term.token)
    }
}

pub(crate) struct ProbeRequest<'a> {
    pub term_count: usize,
    pub candidate_count: u32,
    pub nonce: u64,
    pub format: CandidateFormat,
    address_mask: u64,
    /// Selects the bits of a tag that its address holds.
    pub prefix_mask: u16,
    candidates: &'a [u8],
}

impl<'a> ProbeRequest<'a> {
    fn parse(input: &mut &'a [u8], layout: &Layout) -> Result<Self, MalformedMessage> {
        let [flags] = take_array(input)?;
        let term_count = take_varint(input)? as usize;
        let candidate_count = take_varint(input)?;
        if !(1..=MAX_PROBE_TERMS).contains(&term_count) || candidate_count > layout.ids.cell_count {
            return Err(MalformedMessage("a probe's term count or candidate count is invalid"));
        }
        let has_nonce = flags & probe_flag::HAS_NONCE != 0;
        let nonce = if has_nonce { u64::from_le_bytes(take_array(input)?) } else { 0 };
        let slot_bits = if flags & probe_flag::HAS_SLOTS != 0 { layout.slot_bits } else { 0 };
        let format = CandidateFormat::new(layout.cross_tags.bucket_count, term_count, slot_bits);
        let candidates = take_packed(input, candidate_count as usize * format.candidate_bytes)?;
        let address_mask = truncate_bits(u64::MAX, 8 * format.address_bytes as u32);
        let prefix_mask = truncate_bits(u64::MAX, format.prefix_bits) as u16;
        Ok(Self {
            term_count,
            candidate_count,
            nonce,
            format,
            address_mask,
            prefix_mask,
            candidates,
        })
    }

    /// Returns the bucket and the prefix of a candidate's cross-tag.
    #[inline(always)]
    pub fn read_address(&self, candidate: u32, term_index: usize) -> (u32, u16) {
        let address =
            self.read_field(candidate, term_index * self.format.address_bytes) & self.address_mask;
        ((address >> self.format.prefix_bits) as u32, address as u16 & self.prefix_mask)
    }

    /// Returns the slot of a candidate, given its `mask`.
    #[inline(always)]
    pub fn unmask_slot(&self, candidate: u32, mask: u64) -> Option<u32> {
        let CandidateFormat { slot_offset, slot_bits, .. } = self.format;
        (slot_bits > 0).then(|| {
            truncate_bits(self.read_field(candidate, slot_offset) ^ mask, slot_bits) as u32
        })
    }

    #[inline(always)]
    fn read_field(&self, candidate: u32, offset: usize) -> u64 {
        read_word(self.candidates, candidate as usize * self.format.candidate_bytes + offset)
    }
}

pub(crate) struct CellRequest<'a> {
    pub array: &'a CellArray,
    pub cell_count: usize,
    indexes: &'a [u8],
}

impl<'a> CellRequest<'a> {
    fn parse(input: &mut &'a [u8], array: &'a CellArray) -> Result<Self, MalformedMessage> {
        let cell_count = take_varint(input)? as usize;
        let length = get_packed_length(cell_count, count_bits(array.cell_count));
        Ok(Self { array, cell_count, indexes: take_packed(input, length)? })
    }

    /// Appends the index of each requested cell, which may be out of range, to `indexes`.
    #[inline]
    pub fn append_indexes(&self, indexes: &mut Vec<u32>) {
        let start = indexes.len();
        indexes.resize(start + self.cell_count, 0);
        unpack_values(self.indexes, count_bits(self.array.cell_count), &mut indexes[start..]);
    }
}
