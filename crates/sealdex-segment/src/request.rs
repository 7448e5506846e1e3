//! Parses requests. `docs/scheme.md` gives the grammar.

use crate::format::cross_tags::ADDRESS_BYTES;
use crate::format::wire::{
    MalformedMessage, PairTerm, opcode, take_array, take_bytes, take_varint,
};

pub(crate) enum Request<'a> {
    Summary,
    Scan(ScanRequest<'a>),
    Probe(ProbeRequest<'a>),
}

impl<'a> Request<'a> {
    /// Removes the first request from `input`.
    #[inline]
    pub fn parse(input: &mut &'a [u8]) -> Result<Self, MalformedMessage> {
        match take_array(input)? {
            [opcode::SUMMARY] => Ok(Self::Summary),
            [opcode::SCAN] => ScanRequest::parse(input).map(Self::Scan),
            [opcode::PROBE] => ProbeRequest::parse(input).map(Self::Probe),
            _ => Err(MalformedMessage("the opcode is unknown")),
        }
    }
}

pub(crate) struct ScanRequest<'a> {
    pub list_token: u128,
    /// The limit on the pair lists and postings in the reply.
    pub max_reply_bytes: usize,
    terms: &'a [[u8; PairTerm::ENCODED_BYTES]],
}

impl<'a> ScanRequest<'a> {
    fn parse(input: &mut &'a [u8]) -> Result<Self, MalformedMessage> {
        let list_token = u128::from_le_bytes(take_array(input)?);
        let max_reply_bytes = match take_varint(input)? {
            0 => usize::MAX,
            limit => limit as usize,
        };
        let term_count = take_varint(input)? as usize;
        let terms = take_bytes(input, PairTerm::ENCODED_BYTES * term_count)?.as_chunks().0;
        Ok(Self { list_token, max_reply_bytes, terms })
    }

    pub fn list_terms(&self) -> impl ExactSizeIterator<Item = PairTerm> {
        self.terms.iter().map(PairTerm::decode)
    }

    pub fn list_pair_tokens(&self) -> impl Iterator<Item = u128> {
        self.list_terms().map(|term| term.token)
    }
}

pub(crate) struct ProbeRequest<'a> {
    pub addresses: &'a [[u8; ADDRESS_BYTES]],
}

impl<'a> ProbeRequest<'a> {
    fn parse(input: &mut &'a [u8]) -> Result<Self, MalformedMessage> {
        let length = take_varint(input)? as usize * ADDRESS_BYTES;
        Ok(Self { addresses: take_bytes(input, length)?.as_chunks().0 })
    }
}
