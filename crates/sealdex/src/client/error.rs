//! Failures of a request: whether to retry each, and what to tell the user.

use reqwest::{Response, StatusCode};
use sealdex_api::{ErrorCause, ErrorCode, ErrorResponse};

use crate::deployment::WRONG_KEY_HINT;

#[derive(Debug, thiserror::Error)]
pub enum RequestError {
    /// The gateway replied with an error.
    #[error("{message}")]
    Rejected {
        status: StatusCode,
        code: Option<ErrorCode>,
        cause: Option<ErrorCause>,
        message: String,
        /// Whether an earlier attempt of the request may have applied.
        follows_unknown_outcome: bool,
    },
    /// The request was not sent.
    #[error("cannot connect to {url}: {cause}")]
    Unreachable { url: String, cause: String },
    /// The request may have been received, but no complete reply arrived.
    #[error("the connection to {url} failed: {cause}")]
    Interrupted { url: String, cause: String },
    /// An attempt got no complete reply, and the cluster no longer remembers whether it applied.
    #[error("the outcome is unknown: an attempt got no reply, and its retry has expired")]
    Expired,
}

impl RequestError {
    pub(super) async fn from_response(response: Response) -> Self {
        let status = response.status();
        let (code, cause, message) = match response.json().await {
            Ok(ErrorResponse { error }) => (Some(error.code), error.cause, error.message),
            Err(_) => (None, None, format!("HTTP status {status}")),
        };
        Self::Rejected { status, code, cause, message, follows_unknown_outcome: false }
    }

    /// Records that an earlier attempt of the request may have applied.
    pub(super) fn after_unknown_outcome(mut self) -> Self {
        if let Self::Rejected { follows_unknown_outcome, .. } = &mut self {
            *follows_unknown_outcome = true;
        }
        self
    }

    pub(super) fn from_transport(url: &str, error: reqwest::Error) -> Self {
        let (url, is_connect) = (url.to_owned(), error.is_connect());
        let cause = anyhow::Error::new(error).root_cause().to_string();
        if is_connect { Self::Unreachable { url, cause } } else { Self::Interrupted { url, cause } }
    }

    pub(super) fn is_retryable(&self) -> bool {
        match self {
            Self::Rejected { status, .. } => matches!(status.as_u16(), 408 | 428 | 429 | 502..=504),
            Self::Unreachable { .. } | Self::Interrupted { .. } => true,
            Self::Expired => false,
        }
    }

    /// Whether a search needs the index or the documents that a gateway is rebuilding.
    pub(super) fn is_upgrade_pending(&self) -> bool {
        self.is_unavailable_with(ErrorCause::Migration)
    }

    /// Whether the gateway could not write an upload to its own disk.
    pub(super) fn is_spool_failure(&self) -> bool {
        self.is_unavailable_with(ErrorCause::SpoolFailure)
    }

    fn is_unavailable_with(&self, expected: ErrorCause) -> bool {
        matches!(self, Self::Rejected { code: Some(ErrorCode::Unavailable), cause, .. } if *cause == Some(expected))
    }

    /// Whether an update that failed with this error may still apply.
    pub(super) fn is_outcome_unknown(&self) -> bool {
        match self {
            // A proxy's own error says nothing about what the gateway did.
            Self::Rejected { status, code: None, .. } => status.is_server_error(),
            Self::Rejected { status, .. } => matches!(status.as_u16(), 502 | 504),
            Self::Unreachable { .. } => false,
            Self::Interrupted { .. } | Self::Expired => true,
        }
    }

    fn get_hint(&self) -> &'static str {
        let code = match self {
            Self::Unreachable { cause, .. } if cause.contains("certificate") => {
                return "set SEALDEX_CA_FILE to the certificate that signed the gateway's";
            }
            Self::Unreachable { .. } => {
                return "start the gateway (`sealdex local` on this machine), or check SEALDEX_URL";
            }
            Self::Rejected { message, .. }
                if message.starts_with("line ") && message.contains("invalid JSON") =>
            {
                return "write one object with id, keywords and text on each line (LF or CRLF), \
                        with no enclosing array and no comma between lines";
            }
            Self::Rejected { follows_unknown_outcome: true, .. } => {
                return "this refused a retry; if the request was an update, its first attempt may \
                        have been applied in whole or in part, so check before you run it again";
            }
            Self::Expired => {
                return "the update may have been applied, and others may have followed it, so check \
                        before you run it again";
            }
            Self::Interrupted { .. } => ErrorCode::OutcomeUnknown,
            Self::Rejected { code: Some(code), .. } => *code,
            Self::Rejected { .. } if self.is_outcome_unknown() => ErrorCode::OutcomeUnknown,
            Self::Rejected { .. } => return "check that SEALDEX_URL names a Sealdex gateway",
        };
        match code {
            ErrorCode::Unauthorized => "check SEALDEX_API_KEY; the key may have been revoked",
            ErrorCode::Forbidden => {
                "use a key with more access; an admin runs `sealdex api-key create`"
            }
            ErrorCode::NotFound => {
                "IDs and names are exact; a file's ID is the path given to `sealdex add`"
            }
            ErrorCode::AlreadyExists => {
                "choose another name, or first revoke the key or release the hold"
            }
            ErrorCode::InvalidInput | ErrorCode::TooLarge => {
                "correct the input and run the command again"
            }
            ErrorCode::WrongMasterKey => WRONG_KEY_HINT,
            ErrorCode::InvalidBackup => {
                "use a complete backup and the master key that the data was written with"
            }
            ErrorCode::Overloaded => {
                "nothing was applied by this request; retry later or with less load"
            }
            ErrorCode::Unavailable => "nothing was applied by this request; check `sealdex status`",
            ErrorCode::OutcomeUnknown => {
                "run the command again; if it was an update, it may have been applied"
            }
            ErrorCode::Corrupt => "run `sealdex verify`",
            ErrorCode::OnHold => "an admin can see the holds with `sealdex hold list`",
            ErrorCode::JobEnded => {
                "run the command again to apply all of it; see `sealdex job list --all`"
            }
            ErrorCode::CountMismatch => {
                "nothing was deleted; check the matches with `sealdex search`"
            }
            ErrorCode::PreconditionFailed => {
                "another user is changing the document; run the command again"
            }
            _ => "see the gateway's log",
        }
    }
}

/// Whether a gateway's reply with the code `expected` caused `error`.
pub(super) fn has_error_code(error: &anyhow::Error, expected: ErrorCode) -> bool {
    matches!(error.downcast_ref(), Some(RequestError::Rejected { code, .. }) if *code == Some(expected))
}

/// Adds advice to an error that was caused by a request.
pub(super) fn append_hint(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref().map(RequestError::get_hint) {
        Some(hint) => anyhow::anyhow!("{error:#}\nhint: {hint}"),
        None => error,
    }
}
