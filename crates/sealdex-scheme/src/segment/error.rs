use sealdex_segment::format::wire::MalformedMessage;

use crate::envelope::AuthenticationError;

/// Why a server's reply was rejected. A server that follows the protocol causes none of these, and
/// another replica may give a valid reply.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SchemeError {
    /// The reply violates the grammar.
    #[error("malformed segment reply: {0}")]
    MalformedReply(#[from] MalformedMessage),
    /// A summary, a resident index or a text block was modified, or is not the requested one.
    #[error("invalid segment reply: {0}")]
    Authentication(#[from] AuthenticationError),
    /// The reply is well-formed, but is not the segment's answer to the request.
    #[error("false segment reply: {0}")]
    Verification(#[from] FailedCheck),
}

/// The check that a false reply failed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum FailedCheck {
    /// The list length, a column or a posting is not the stored one.
    #[error("the lists of a scan do not match their tags")]
    ScanTag,
    /// The reply claims that no document holds the s-term, which the resident index lists.
    #[error("the list of a stored keyword is reported as absent")]
    Absence,
    /// A cross-tag bucket is not the requested one.
    #[error("the buckets of a probe do not match their tags")]
    ProbeTag,
}
