//! Parses requests. [`crate::format`] gives the grammar.

use std::ops::Range;

use crate::format::cross_tags::ADDRESS_BYTES;
use crate::format::list::ListShape;
use crate::format::wire::{
    MalformedMessage, Selector, decode_reply_limit, opcode, take_array, take_bytes, take_varint,
};

pub(crate) enum Request<'a> {
    Summary,
    Scan(ScanRequest<'a>),
    Probe(ProbeRequest<'a>),
    /// Bytes of the attachment.
    Read(Range<usize>),
    /// Indexes of blocks.
    ReadText(Range<usize>),
}

impl<'a> Request<'a> {
    /// Removes the first request from `input`.
    #[inline]
    pub fn parse(input: &mut &'a [u8]) -> Result<Self, MalformedMessage> {
        match take_array(input)? {
            [opcode::SUMMARY] => Ok(Self::Summary),
            [opcode::SCAN] => ScanRequest::parse(input).map(Self::Scan),
            [opcode::PROBE] => ProbeRequest::parse(input).map(Self::Probe),
            [opcode::READ] => {
                let offset = take_varint(input)? as usize;
                Ok(Self::Read(offset..offset + take_varint(input)? as usize))
            }
            [opcode::READ_TEXT] => {
                let start = take_varint(input)? as usize;
                Ok(Self::ReadText(start..start + take_varint(input)? as usize))
            }
            _ => Err(MalformedMessage("the opcode is unknown")),
        }
    }
}

pub(crate) struct ScanRequest<'a> {
    pub list_token: u128,
    /// The limit on the chunks and postings in the reply.
    pub max_reply_bytes: usize,
    selectors: &'a [[u8; Selector::ENCODED_BYTES]],
}

impl<'a> ScanRequest<'a> {
    fn parse(input: &mut &'a [u8]) -> Result<Self, MalformedMessage> {
        let list_token = u128::from_le_bytes(take_array(input)?);
        let max_reply_bytes = decode_reply_limit(take_varint(input)?);
        let [selector_count] = take_array(input)?;
        let selectors = take_bytes(input, Selector::ENCODED_BYTES * usize::from(selector_count))?;
        Ok(Self { list_token, max_reply_bytes, selectors: selectors.as_chunks().0 })
    }

    /// Iterates over the selectors that apply to a list of `shape`.
    #[inline]
    pub fn iter_selectors(
        &self,
        shape: ListShape,
    ) -> impl ExactSizeIterator<Item = Selector> + Clone {
        shape.get_applied_selectors(self.selectors).iter().map(Selector::decode)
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
