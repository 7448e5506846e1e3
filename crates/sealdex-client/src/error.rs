//! The errors of the client.

use sealdex_protocol::codec::DecodeError;
use sealdex_protocol::command::Rejection;
use sealdex_replica::Error as ReplicaError;
use sealdex_scheme::envelope::AuthenticationError;
use sealdex_scheme::segment::SchemeError;
use sealdex_storage::StorageError;

const UNCERTAIN_HOLD_CAUSE: &str = ". Its content is not fully indexed, so it may match; after a \
    review, an admin can label it and replace the hold with one that excludes that label";

/// The result of a client operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why an operation failed. An update may have applied only after [`Error::OutcomeUnknown`],
/// [`Error::IncompleteChange`] or [`Error::Internal`].
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The input is not valid.
    #[error("{field} {reason}")]
    InvalidInput { field: String, reason: String },
    /// The input exceeds a limit.
    #[error("{field} has size {actual}, above the limit of {limit}")]
    TooLarge { field: String, limit: u64, actual: u64 },
    /// The old or the new version of a document is outside the caller's restriction.
    /// `id` is `None` if a concurrent put moved it there.
    #[error("{} is outside the keywords that the caller may access", id.as_ref().map_or("a document".into(), |id| format!("document {id:?}")))]
    Forbidden { id: Option<String> },
    /// The update removes a label that a wall denies, and the caller is no administrator.
    #[error(
        "removing the label {label:?} from document {id:?} needs the scope \"admin\", because a wall denies it"
    )]
    ProtectedLabel { id: String, label: String },
    /// The update's labels take a document out of a period or a conjunction that a wall denies, and
    /// the caller is no administrator.
    #[error(
        "changing these labels of document {id:?} needs the scope \"admin\", because a wall would no longer hide it"
    )]
    ProtectedMatch { id: String },
    /// The caller's credential was revoked, or has expired, during the request.
    #[error("{reason}")]
    Unauthorized { reason: String },
    /// The caller's rights are no longer those with which the request began. A retry has the new ones.
    #[error("{reason}")]
    RightsChanged { reason: String },
    /// The operation needs a document that does not exist.
    #[error("no document has the ID {id:?}")]
    NotFound { id: String },
    /// A [`Condition`](crate::Condition) does not hold.
    #[error("document {id:?} {}", if *exists { "exists, in a version that the condition excludes" } else { "does not exist" })]
    PreconditionFailed { id: String, exists: bool },
    /// A hold forbids the update. A restricted caller does not learn its name.
    /// With `is_uncertain`, only content that is not indexed could match the hold.
    #[error(
        "document {id:?} is on {}: it cannot be deleted, get other content, or stop matching the hold{}",
        hold.as_ref().map_or("hold".into(), |name| format!("the hold {name:?}")),
        if *is_uncertain { UNCERTAIN_HOLD_CAUSE } else { "" }
    )]
    OnHold { id: String, hold: Option<String>, is_uncertain: bool },
    /// A hold forbids what the update implies for the members or the bytes of the container `id`.
    /// `member` has the held document and the hold, unless the caller is restricted.
    #[error(
        "the container {id:?} has content on hold{}: no member can be deleted, and that content cannot change or stop matching the hold",
        member.as_ref().map_or(String::new(), |(id, hold)| format!(" (document {id:?}, hold {hold:?})"))
    )]
    HeldMember { id: String, member: Option<(String, String)> },
    /// The change of the container `id` has applied, except to the members that a later hold covers.
    #[error(
        "the container {id:?} was changed, but not all of its members, because they came under a hold during the change; once that is released, repeat the request, and any change of the container's labels"
    )]
    IncompleteChange { id: String },
    /// The operation needs every member of the container `id`, and the caller may not access one.
    #[error("the container {id:?} has content outside the keywords that the caller may access")]
    HiddenMembers { id: String },
    /// The bytes of the container `id` have a deleted member.
    #[error(
        "the bytes of the container {id:?} were deleted with one of its members, or are kept only for a hold or an unreadable member; get the remaining members"
    )]
    ContentDeleted { id: String },
    /// A delete by query found another number of matches than its caller expected.
    #[error("expected_count is {expected}, but the query's count is {actual}")]
    CountMismatch { expected: u64, actual: u64 },
    /// The idempotency key was used before, for different operations.
    #[error("the idempotency key was already used for different operations")]
    IdempotencyKeyReused,
    /// The request's job has ended without finishing, so no attempt will apply the rest of it.
    #[error(
        "job {id} {}; what it had applied stays, and the rest will never apply. Send the request \
         with a new idempotency key to apply all of it again",
        if *is_canceled { "was canceled" } else { "has expired" }
    )]
    JobEnded { id: u64, is_canceled: bool },
    /// The cluster may have forgotten a job that an earlier attempt of the request created.
    #[error(
        "the request was first sent at log index {index}, which is too old to show that no attempt \
         of it has applied"
    )]
    StaleRequest { index: u64 },
    /// A retry of the request, or a request that may be one, has come first.
    #[error(
        "another request may have written the same data while this one waited; send it again if \
         that was not its retry"
    )]
    Superseded,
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
    /// Replaces an error which says that nothing was applied, for a request of which an earlier
    /// command may have been.
    pub(crate) fn qualify_after_change(self) -> Self {
        match self {
            Self::Unavailable { .. }
            | Self::Overloaded { .. }
            | Self::Superseded
            | Self::RightsChanged { .. }
            | Self::WrongMasterKey => Self::OutcomeUnknown {
                reason: format!("a part may have been applied, then: {self}"),
            },
            error => error,
        }
    }

    /// For the error of a command that changes no document, however late it applies.
    pub(crate) fn into_unapplied(self) -> Self {
        match self {
            Self::OutcomeUnknown { reason } => Self::Unavailable { reason },
            error => error,
        }
    }

    pub(crate) fn from_expired_session() -> Self {
        let reason = "the request's session expired while the gateway was paused or cut off";
        Self::Unavailable { reason: reason.into() }
    }

    pub(crate) fn from_input(field: &str, reason: impl Into<String>) -> Self {
        Self::InvalidInput { field: field.to_owned(), reason: reason.into() }
    }

    /// Returns the refusal of a query that is undecided for a document which its caller may read.
    pub(crate) fn from_undecided_query() -> Self {
        let reason = "has a nested proximity that exceeds the step limit in a document; repeat \
            its words less often, or use smaller distances";
        Self::from_input("query", reason)
    }

    /// Returns the refusal of an operation that has to wait for the members of the container `id`.
    pub fn from_busy_container(id: &str) -> Self {
        let reason = format!("the container {id:?} is being expanded or changed; retry later");
        Self::Unavailable { reason }
    }

    /// Returns the refusal to replace the content of `id` with an import line that has none.
    pub fn from_erased_content(id: &str) -> Self {
        let reason = format!(
            "has no text or file, so it would erase the content and labels of {id:?}; add labels \
             with `sealdex label --csv`, or overwrite the document with --replace (replace=true)"
        );
        Self::from_input("the line", reason)
    }

    /// Prefixes the name of the invalid field with the path of the value that contains it.
    pub(crate) fn with_field_prefix(mut self, prefix: std::fmt::Arguments) -> Self {
        if let Self::InvalidInput { field, .. } | Self::TooLarge { field, .. } = &mut self {
            *field = format!("{prefix}: {field}");
        }
        self
    }
}

/// Fails with [`Error::TooLarge`] if `actual` exceeds `limit`.
pub(crate) fn check_limit(field: &str, actual: usize, limit: usize) -> Result<()> {
    if actual <= limit {
        return Ok(());
    }
    Err(Error::TooLarge { field: field.to_owned(), limit: limit as u64, actual: actual as u64 })
}

impl From<ReplicaError> for Error {
    fn from(error: ReplicaError) -> Self {
        match error {
            ReplicaError::Rejected(Rejection::Superseded | Rejection::JobChanged) => {
                Self::Superseded
            }
            ReplicaError::Rejected(Rejection::RequestIdReused) => Self::IdempotencyKeyReused,
            ReplicaError::Rejected(rejection) => {
                Self::from_input("request", format!("is invalid: {rejection}"))
            }
            ReplicaError::Overloaded { reason } => Self::Overloaded { reason },
            ReplicaError::Unavailable { reason } => Self::Unavailable { reason },
            ReplicaError::OutcomeUnknown { reason } => Self::OutcomeUnknown { reason },
            ReplicaError::WrongMasterKey => Self::WrongMasterKey,
            ReplicaError::Corrupt { reason } => Self::Corrupt { reason },
            ReplicaError::UnsupportedFormat { name, version } => {
                Self::UnsupportedFormat { name, version }
            }
            ReplicaError::Internal { cause } => Self::Internal { cause },
            ReplicaError::LogDiverged { seen_index, server_index } => {
                Self::LogDiverged { seen_index, server_index }
            }
        }
    }
}

/// Converts each source as `sealdex-replica` does.
macro_rules! convert_errors {
    ($($source:ty),*) => {$(
        impl From<$source> for Error {
            fn from(error: $source) -> Self {
                ReplicaError::from(error).into()
            }
        }
    )*};
}

convert_errors! {
    AuthenticationError,
    DecodeError,
    Rejection,
    SchemeError,
    StorageError,
    tokio::sync::AcquireError,
    tokio::sync::oneshot::error::RecvError,
    tokio::task::JoinError
}

impl From<sealdex_transport::panics::Panic> for Error {
    fn from(panic: sealdex_transport::panics::Panic) -> Self {
        Self::Internal { cause: panic.to_string() }
    }
}
