//! Failures of a request: whether to retry each, and what to tell the user.

use reqwest::{Response, StatusCode};
use serde_json::Value;

#[derive(Debug, thiserror::Error)]
pub enum RequestError {
    /// The gateway replied with an error.
    #[error("{message}")]
    Rejected { status: StatusCode, code: String, message: String },
    /// The request was not sent.
    #[error("cannot connect to {url}: {cause}")]
    Unreachable { url: String, cause: String },
    /// The request may have been received, but no complete reply arrived.
    #[error("the connection to {url} failed: {cause}")]
    Interrupted { url: String, cause: String },
}

impl RequestError {
    pub(super) async fn from_response(response: Response) -> Self {
        let status = response.status();
        let body: Value = response.json().await.unwrap_or_default();
        let get_field = |name: &str| body["error"][name].as_str().map(str::to_owned);
        Self::Rejected {
            status,
            code: get_field("code").unwrap_or_default(),
            message: get_field("message").unwrap_or_else(|| format!("HTTP status {status}")),
        }
    }

    pub(super) fn from_transport(url: &str, error: reqwest::Error) -> Self {
        let (url, is_connect) = (url.to_owned(), error.is_connect());
        let cause = anyhow::Error::new(error).root_cause().to_string();
        if is_connect { Self::Unreachable { url, cause } } else { Self::Interrupted { url, cause } }
    }

    pub(super) fn has_code(&self, expected: &str) -> bool {
        matches!(self, Self::Rejected { code, .. } if code == expected)
    }

    pub(super) fn is_retryable(&self) -> bool {
        match self {
            Self::Rejected { status, .. } => matches!(status.as_u16(), 408 | 429 | 502..=504),
            Self::Unreachable { .. } | Self::Interrupted { .. } => true,
        }
    }

    /// Whether an update that failed with this error may still apply.
    pub(super) fn is_outcome_unknown(&self) -> bool {
        match self {
            Self::Rejected { status, .. } => matches!(status.as_u16(), 502 | 504),
            Self::Unreachable { .. } => false,
            Self::Interrupted { .. } => true,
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
            Self::Interrupted { .. } => "outcome_unknown",
            Self::Rejected { code, .. } => code,
        };
        match code {
            "unauthorized" => "check SEALDEX_API_KEY; the key may have been revoked",
            "forbidden" => "use a key with more access; an admin runs `sealdex api-key create`",
            "not_found" => {
                "IDs and names are exact; a file's ID is the path given to `sealdex add`"
            }
            "already_exists" => "choose another name, or run `sealdex api-key revoke` first",
            "invalid_input" | "too_large" => "correct the input and run the command again",
            "invalid_backup" | "wrong_master_key" => {
                "use a complete backup and the master key that the data was written with"
            }
            "overloaded" => "nothing was applied by this request; retry later or with less load",
            "unavailable" => "nothing was applied by this request; check `sealdex status`",
            "outcome_unknown" => {
                "run the command again; if it was an update, it may have been applied"
            }
            "corrupt" => "run `sealdex verify`",
            "" => "check that SEALDEX_URL names a Sealdex gateway",
            _ => "see the gateway's log",
        }
    }
}

/// Adds advice to an error that was caused by a request.
pub(super) fn append_hint(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref().map(RequestError::get_hint) {
        Some(hint) => anyhow::anyhow!("{error:#}\nhint: {hint}"),
        None => error,
    }
}
