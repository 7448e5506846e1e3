//! The body of an error response.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The body of every error response.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorResponse {
    pub error: ErrorBody,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[schema(as = ApiError)]
pub struct ErrorBody {
    pub code: ErrorCode,
    /// Names the cause, and for invalid input the field and the limit.
    pub message: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cause: Option<ErrorCause>,
}

/// Tells a client how to go on after `unavailable`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCause {
    /// Documents of an earlier release are being indexed again, or its segments rewritten, which can take hours.
    Migration,
    /// The gateway could not write the file to its disk. A smaller one may fit.
    SpoolFailure,
    /// A cause that a later release has added.
    #[serde(other)]
    Other,
}

/// After `unavailable` nothing was applied. After `outcome_unknown` an update may still apply.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    InvalidInput,
    InvalidBackup,
    Unauthorized,
    Forbidden,
    NotFound,
    MethodNotAllowed,
    RequestTimeout,
    AlreadyExists,
    IdempotencyKeyReused,
    OnHold,
    CountMismatch,
    JobEnded,
    PreconditionFailed,
    StaleLogIndex,
    TooLarge,
    Overloaded,
    Internal,
    WrongMasterKey,
    Corrupt,
    LogDiverged,
    Unavailable,
    OutcomeUnknown,
}
