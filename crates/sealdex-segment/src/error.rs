use crate::format::wire::MalformedMessage;

/// Why a segment could not be opened or could not answer a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum IndexError {
    /// The file is damaged. `reason` names the check that failed.
    #[error("the segment is corrupt: {reason}")]
    Corrupt { reason: &'static str },
    /// The file is intact, but this build does not read its format version.
    #[error("segment format version {0} is not supported")]
    UnsupportedVersion(u32),
    /// The request is invalid. The file may be intact.
    #[error("malformed segment request: {0}")]
    MalformedRequest(#[from] MalformedMessage),
}
