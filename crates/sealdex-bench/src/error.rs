//! Errors of the benchmark commands.

use std::path::{Path, PathBuf};

pub(crate) type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// Why a benchmark command failed.
#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    /// The options contradict each other or the connection settings are malformed.
    #[error("{0}")]
    InvalidArguments(String),
    /// The cluster does not hold the corpus that the command needs.
    #[error("{0}")]
    UnexpectedState(String),
    /// A file could not be read, parsed or written.
    #[error("{0}: {1}")]
    File(PathBuf, BoxError),
    /// A request outside the measured load failed.
    #[error(transparent)]
    Request(#[from] RequestError),
    /// A `sealdex` child process failed, with this message.
    #[error("a sealdex command failed: {0}")]
    Command(String),
    /// A call of the Rust API failed.
    #[error(transparent)]
    Client(#[from] sealdex_client::Error),
    /// This many answers differ from the plaintext model.
    #[error("{0} answers differ from the plaintext model")]
    WrongAnswers(u64),
    /// The run has no answer to check.
    #[error("no answer was checked: every search failed or was left out by --check-fraction")]
    NoAnswers,
}

/// Why one HTTP request failed.
#[derive(Debug, thiserror::Error)]
pub enum RequestError {
    /// The connection failed or broke.
    #[error("connection to the gateway failed: {0}")]
    Connection(String),
    /// The reply was not complete at the deadline.
    #[error("request timed out")]
    Timeout,
    /// The status code and body of a reply other than 200.
    #[error("HTTP {0}: {1}")]
    Status(u16, String),
    /// A reply with status 200 was not the expected JSON.
    #[error("malformed reply: {0}")]
    MalformedReply(#[from] serde_json::Error),
}

impl BenchError {
    /// Returns a function for `map_err` that attaches `path` to an error.
    pub(crate) fn for_file<E: Into<BoxError>>(path: &Path) -> impl Fn(E) -> Self {
        move |error| Self::File(path.to_owned(), error.into())
    }
}

impl RequestError {
    /// Whether the same request may succeed later.
    pub(crate) fn is_transient(&self) -> bool {
        !matches!(self, Self::Status(code, _) if *code < 500 && *code != 429)
    }

    /// A label with few distinct values, for counting errors.
    pub(crate) fn get_category(&self) -> String {
        match self {
            Self::Connection(_) => "connection".to_owned(),
            Self::Timeout => "timeout".to_owned(),
            Self::Status(code, _) => format!("http_{code}"),
            Self::MalformedReply(_) => "malformed_reply".to_owned(),
        }
    }
}
