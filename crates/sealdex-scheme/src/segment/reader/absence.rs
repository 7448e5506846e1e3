//! Verifies a server's claim that no document holds an s-term.

use sealdex_segment::format::absence::{ProofSource, is_list_absent};
use sealdex_segment::format::blocks::PAYLOAD_BYTES;
use sealdex_segment::format::layout::PAGE_BYTES;
use sealdex_segment::format::wire::take_array;

use super::state::SegmentReader;
use crate::segment::error::{FailedCheck, SchemeError};
use crate::segment::tags::TagSum;

/// Takes the units of a proof from `reply`, and returns only those that match their tags.
struct ProofReader<'a, 'b> {
    tags: TagSum<'a>,
    reply: &'a mut &'b [u8],
}

impl ProofSource for ProofReader<'_, '_> {
    type Error = SchemeError;

    fn read_bucket(&mut self, index: usize) -> Result<[u8; PAYLOAD_BYTES], SchemeError> {
        let tagged = take_array(self.reply)?;
        let fields = &mut &tagged[..];
        let expected = self.tags.compute_bucket_tag(index, &take_array(fields)?);
        check_tag(fields, expected, FailedCheck::Absence).map(|()| tagged)
    }

    fn read_page(&mut self, index: usize) -> Result<[u8; PAGE_BYTES], SchemeError> {
        let page = take_array(self.reply)?;
        let expected = self.tags.compute_page_tag(index, &page);
        check_tag(self.reply, expected, FailedCheck::Absence).map(|()| page)
    }
}

/// Consumes a tag from `reply`, and fails with `check` unless it is `expected`.
#[inline]
pub(super) fn check_tag(
    reply: &mut &[u8],
    expected: u64,
    check: FailedCheck,
) -> Result<(), SchemeError> {
    if u64::from_le_bytes(take_array(reply)?) != expected {
        return Err(check.into());
    }
    Ok(())
}

impl SegmentReader {
    /// Consumes the proof that `list_token` has no list from `reply`.
    #[inline(never)]
    pub(super) fn verify_absence(
        &self,
        list_token: u128,
        reply: &mut &[u8],
    ) -> Result<(), SchemeError> {
        let source = &mut ProofReader { tags: TagSum::new(&self.ciphers.tag), reply };
        if !is_list_absent(&self.layout, &self.ciphers.public_hash, list_token, source)? {
            return Err(FailedCheck::Absence.into());
        }
        Ok(())
    }
}
