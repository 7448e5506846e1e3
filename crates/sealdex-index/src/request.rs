//! Parses requests. `docs/scheme.md` gives the grammar.

use crate::format::bits::{count_bits, get_packed_length, read_bits};
use crate::format::layout::{CellArray, Layout};
use crate::format::wire::{
    MalformedMessage, PairTerm, count_prefix_bits, opcode, probe_flag, take_array, take_bytes,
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

#[derive(Clone, Copy)]
pub(crate) struct ProbeRequest<'a> {
    pub term_count: usize,
    pub candidate_count: u32,
    pub nonce: u64,
    pub prefix_bits: u32,
    /// 0 if the client asks for no IDs.
    pub slot_bits: u32,
    address_bits: u32,
    candidate_bits: usize,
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
        let prefix_bits = count_prefix_bits(term_count);
        let address_bits = count_bits(layout.cross_tags.bucket_count) + prefix_bits;
        let slot_bits = if flags & probe_flag::HAS_SLOTS != 0 { layout.slot_bits } else { 0 };
        let candidate_bits = term_count * address_bits as usize + slot_bits as usize;
        let candidates =
            take_packed(input, (candidate_count as usize * candidate_bits).div_ceil(8))?;
        Ok(Self {
            term_count,
            candidate_count,
            nonce,
            prefix_bits,
            slot_bits,
            address_bits,
            candidate_bits,
            candidates,
        })
    }

    /// Returns the bucket and the prefix of a candidate's cross-tag.
    #[inline]
    pub fn read_address(&self, candidate: u32, term_index: usize) -> (u32, u16) {
        let address = self.read_field(candidate, term_index, self.address_bits);
        ((address >> self.prefix_bits) as u32, (address % (1 << self.prefix_bits)) as u16)
    }

    #[inline]
    pub fn read_masked_slot(&self, candidate: u32) -> u64 {
        self.read_field(candidate, self.term_count, self.slot_bits)
    }

    #[inline]
    fn read_field(&self, candidate: u32, field_index: usize, width: u32) -> u64 {
        let start = candidate as usize * self.candidate_bits;
        read_bits(self.candidates, start + field_index * self.address_bits as usize, width)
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

    /// Returns the index of each requested cell, which may be out of range.
    #[inline]
    pub fn list_indexes(&self) -> impl Iterator<Item = u32> {
        let (indexes, width) = (self.indexes, count_bits(self.array.cell_count));
        (0..self.cell_count)
            .map(move |index| read_bits(indexes, index * width as usize, width) as u32)
    }
}
