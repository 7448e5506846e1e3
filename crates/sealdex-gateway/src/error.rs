//! API errors, and the one mapping from errors to HTTP statuses.

use std::fmt::Display;

use axum::http::StatusCode;
use sealdex_api::ErrorCause;
pub(crate) use sealdex_api::ErrorCode;

#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub(crate) struct ApiError {
    pub code: ErrorCode,
    pub message: String,
    pub cause: Option<ErrorCause>,
}

impl ApiError {
    pub fn get_status(&self) -> StatusCode {
        match self.code {
            ErrorCode::InvalidInput | ErrorCode::InvalidBackup => StatusCode::BAD_REQUEST,
            ErrorCode::Unauthorized => StatusCode::UNAUTHORIZED,
            ErrorCode::Forbidden => StatusCode::FORBIDDEN,
            ErrorCode::NotFound => StatusCode::NOT_FOUND,
            ErrorCode::MethodNotAllowed => StatusCode::METHOD_NOT_ALLOWED,
            ErrorCode::RequestTimeout => StatusCode::REQUEST_TIMEOUT,
            ErrorCode::AlreadyExists
            | ErrorCode::IdempotencyKeyReused
            | ErrorCode::OnHold
            | ErrorCode::CountMismatch => StatusCode::CONFLICT,
            ErrorCode::JobEnded => StatusCode::GONE,
            ErrorCode::PreconditionFailed => StatusCode::PRECONDITION_FAILED,
            ErrorCode::StaleLogIndex => StatusCode::PRECONDITION_REQUIRED,
            ErrorCode::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            ErrorCode::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            ErrorCode::Internal | ErrorCode::Corrupt | ErrorCode::LogDiverged => {
                StatusCode::INTERNAL_SERVER_ERROR
            }
            // Another gateway may have the key.
            ErrorCode::Unavailable | ErrorCode::WrongMasterKey => StatusCode::SERVICE_UNAVAILABLE,
            ErrorCode::OutcomeUnknown => StatusCode::GATEWAY_TIMEOUT,
        }
    }

    pub fn new(code: ErrorCode, message: impl Display) -> Self {
        Self { code, message: message.to_string(), cause: None }
    }

    pub fn invalid_input(message: impl Display) -> Self {
        Self::new(ErrorCode::InvalidInput, message)
    }

    pub fn internal(message: impl Display) -> Self {
        Self::new(ErrorCode::Internal, message)
    }

    pub fn too_large(field: &str, limit_bytes: impl Display) -> Self {
        Self::new(ErrorCode::TooLarge, format!("{field} exceeds the limit of {limit_bytes} bytes"))
    }

    pub fn from_spool_error(error: std::io::Error) -> Self {
        let message = format!("cannot spool the file in the gateway's data directory: {error}");
        Self { cause: Some(ErrorCause::SpoolFailure), ..Self::new(ErrorCode::Unavailable, message) }
    }

    /// Names the migration as the cause of `unavailable`, if one delays the requests of `client`.
    pub fn with_migration(mut self, client: &sealdex_client::Client) -> Self {
        if self.code == ErrorCode::Unavailable && client.is_delayed_by_migration() {
            self.cause.get_or_insert(ErrorCause::Migration);
        }
        self
    }

    /// Turns `overloaded` into `unavailable` while the searches of `client` wait for other gateways.
    /// Those searches then fill the limits of reads, whatever the caller's share is.
    pub fn with_owner_delay(self, client: &sealdex_client::Client) -> Self {
        if self.code != ErrorCode::Overloaded || !client.is_waiting_for_owners() {
            return self;
        }
        let message =
            "reads wait for the gateways that hold a part of the index, which are slow or down";
        Self::new(ErrorCode::Unavailable, message)
    }

    /// Like [`Self::with_migration`], for a search, which may also wait for segments to be rewritten.
    pub fn with_segment_migration(mut self, client: &sealdex_client::Client) -> Self {
        if self.code == ErrorCode::Unavailable && client.has_previous_segments() {
            self.cause.get_or_insert(ErrorCause::Migration);
        }
        self
    }

    /// For an error that another gateway, or a later attempt, may not get.
    pub fn into_unavailable(self) -> Self {
        Self { code: ErrorCode::Unavailable, ..self }
    }

    /// Whether clients send the request again, with the same key.
    pub fn is_retryable(&self) -> bool {
        matches!(self.get_status().as_u16(), 408 | 428 | 429 | 502..=504)
    }

    /// With `may_have_applied`, replaces a code that promises that nothing was applied.
    pub fn qualify(mut self, may_have_applied: bool) -> Self {
        if may_have_applied
            && matches!(
                self.code,
                ErrorCode::Unavailable | ErrorCode::Overloaded | ErrorCode::WrongMasterKey
            )
        {
            self.code = ErrorCode::OutcomeUnknown;
        }
        self
    }

    /// Says that a request failed after it had updated `document_count` documents.
    pub fn with_applied_count(self, document_count: u64) -> Self {
        if document_count == 0 {
            return self;
        }
        self.qualify(true)
            .with_location(format_args!("after {document_count} documents were updated"))
    }

    /// Prefixes the message with the part of the input that it is about.
    pub fn with_location(self, location: impl Display) -> Self {
        Self { message: format!("{location}: {}", self.message), ..self }
    }
}

impl From<sealdex_client::Error> for ApiError {
    fn from(error: sealdex_client::Error) -> Self {
        use sealdex_client::Error;
        let code = match &error {
            Error::InvalidInput { .. } => ErrorCode::InvalidInput,
            Error::TooLarge { .. } => ErrorCode::TooLarge,
            Error::Forbidden { .. }
            | Error::HiddenMembers { .. }
            | Error::ProtectedLabel { .. }
            | Error::ProtectedMatch { .. } => ErrorCode::Forbidden,
            Error::IdempotencyKeyReused => ErrorCode::IdempotencyKeyReused,
            Error::JobEnded { .. } => ErrorCode::JobEnded,
            Error::StaleRequest { .. } => ErrorCode::StaleLogIndex,
            Error::NotFound { .. } | Error::ContentDeleted { .. } => ErrorCode::NotFound,
            Error::PreconditionFailed { .. } => ErrorCode::PreconditionFailed,
            Error::OnHold { .. } | Error::HeldMember { .. } | Error::IncompleteChange { .. } => {
                ErrorCode::OnHold
            }
            Error::CountMismatch { .. } => ErrorCode::CountMismatch,
            Error::Overloaded { .. } => ErrorCode::Overloaded,
            Error::Unauthorized { .. } => ErrorCode::Unauthorized,
            Error::Unavailable { .. } | Error::Superseded | Error::RightsChanged { .. } => {
                ErrorCode::Unavailable
            }
            Error::OutcomeUnknown { .. } => ErrorCode::OutcomeUnknown,
            Error::WrongMasterKey => ErrorCode::WrongMasterKey,
            Error::UnsupportedFormat { .. } | Error::Internal { .. } => ErrorCode::Internal,
            Error::Corrupt { .. } => ErrorCode::Corrupt,
            Error::LogDiverged { .. } => ErrorCode::LogDiverged,
        };
        Self::new(code, error)
    }
}

impl From<tokio::task::JoinError> for ApiError {
    fn from(error: tokio::task::JoinError) -> Self {
        Self::new(ErrorCode::Internal, error)
    }
}
