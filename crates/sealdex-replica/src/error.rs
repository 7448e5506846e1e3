//! The errors of the log and of the servers' files.

use sealdex_protocol::codec::DecodeError;
use sealdex_protocol::command::Rejection;
use sealdex_scheme::envelope::AuthenticationError;
use sealdex_scheme::segment::SchemeError;
use sealdex_storage::StorageError;

/// The result of an operation on the log or on files.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why an operation failed. A command may have applied only after [`Error::OutcomeUnknown`] or
/// [`Error::Internal`].
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The state machine has rejected a command, and would reject its retry too.
    #[error(transparent)]
    Rejected(Rejection),
    /// A queue is full.
    #[error("overloaded: {reason}")]
    Overloaded { reason: String },
    /// The servers that the operation needs did not answer in time.
    #[error("unavailable: {reason}")]
    Unavailable { reason: String },
    /// The update was sent, but not acknowledged. It may still apply.
    #[error("the update may or may not apply: {reason}")]
    OutcomeUnknown { reason: String },
    /// The cluster's data is encrypted under another master key.
    #[error(
        "wrong master key: the cluster's data is encrypted under a different master key, or a rotation needs both of its keys"
    )]
    WrongMasterKey,
    /// A server returned data that is malformed or not authentic.
    #[error("corrupt data: {reason}")]
    Corrupt { reason: String },
    /// Authentic data has a format that this release does not know.
    #[error("the {name} has format version {version}, which needs a newer release of Sealdex")]
    UnsupportedFormat { name: &'static str, version: u8 },
    /// A task of this client panicked. A retry is unlikely to help, and an update may have applied.
    #[error("internal error: {cause}")]
    Internal { cause: String },
    /// The servers' log is behind, or differs from, what this client has already seen.
    #[error(
        "the servers' log at index {server_index} does not extend the log seen at index \
         {seen_index}: a majority of the servers may have been rolled back"
    )]
    LogDiverged { seen_index: u64, server_index: u64 },
}

impl Error {
    /// For the error of a command that changes no document, however late it applies.
    pub(crate) fn into_unapplied(self) -> Self {
        match self {
            Self::OutcomeUnknown { reason } => Self::Unavailable { reason },
            error => error,
        }
    }

    /// Whether another server or a newer state can change the result.
    pub(crate) fn is_transient(&self) -> bool {
        matches!(self, Self::Unavailable { .. } | Self::Corrupt { .. })
    }
}

impl From<Rejection> for Error {
    fn from(rejection: Rejection) -> Self {
        match rejection {
            Rejection::TailFull | Rejection::TooManySessions | Rejection::TooManyScans => {
                Self::Overloaded { reason: rejection.to_string() }
            }
            Rejection::Superseded
            | Rejection::JobChanged
            | Rejection::RequestIdReused
            | Rejection::Invalid { .. }
            | Rejection::Membership(_) => Self::Rejected(rejection),
            _ => Self::Unavailable { reason: rejection.to_string() },
        }
    }
}

impl From<tokio::task::JoinError> for Error {
    fn from(error: tokio::task::JoinError) -> Self {
        let cause = error.to_string();
        if error.is_panic() {
            Self::Internal { cause }
        } else {
            Self::Unavailable { reason: cause }
        }
    }
}

impl From<tokio::sync::oneshot::error::RecvError> for Error {
    fn from(_: tokio::sync::oneshot::error::RecvError) -> Self {
        Self::Internal { cause: "a task ended without a result".into() }
    }
}

macro_rules! convert_errors {
    ($($source:ty => $variant:ident),*) => {$(
        impl From<$source> for Error {
            fn from(error: $source) -> Self {
                Self::$variant { reason: error.to_string() }
            }
        }
    )*};
}

convert_errors! {
    AuthenticationError => Corrupt,
    DecodeError => Corrupt,
    SchemeError => Corrupt,
    StorageError => Unavailable,
    tokio::sync::AcquireError => Unavailable
}
