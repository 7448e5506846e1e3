//! What every evaluator reads, and the bound on what it writes.

use crate::format::blocks::BlockReader;
use crate::format::cipher::PublicHash;
use crate::format::layout::Layout;
use crate::format::wire::MalformedMessage;

/// Bounds the memory that one evaluation can be made to allocate.
const MAX_REPLY_BYTES: usize = 1 << 30;

/// What the evaluation of a request reads.
pub(crate) struct SegmentView<'a> {
    pub file: BlockReader<'a>,
    pub layout: &'a Layout,
    pub hash: &'a PublicHash,
}

pub(crate) fn check_reply_length(length: usize) -> Result<(), MalformedMessage> {
    if length > MAX_REPLY_BYTES {
        return Err(MalformedMessage("the reply would exceed 1 GiB"));
    }
    Ok(())
}
