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
