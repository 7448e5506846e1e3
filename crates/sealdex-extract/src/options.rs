//! The options of extraction and splitting.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use sealdex_text::TimeZone;

use super::fork_server::ForkServerPool;
use super::ocr::AcquireOcrPermit;

/// Isolation and limits of one extraction.
#[derive(Clone)]
pub struct ExtractOptions {
    /// A program that calls [`run_extraction_worker`](crate::run_extraction_worker) when given
    /// [`WORKER_SUBCOMMAND`](crate::WORKER_SUBCOMMAND).
    ///
    /// With `None`, there is no OCR, and parsers run unconfined in the calling process, which a
    /// malformed file can abort. The `sealdex` binary always passes its own path.
    pub worker_program: Option<PathBuf>,
    /// Forks parser processes instead of executing `worker_program` for each. That program must call
    /// [`run_fork_server`](crate::run_fork_server) when it gets no request. Needs Linux.
    pub fork_servers: Option<ForkServerPool>,
    /// Time after which the parser process is killed. Waiting for a CPU does not count.
    pub timeout: Duration,
    /// CPU time for the OCR of all images in the file. Zero disables OCR.
    pub ocr_timeout: Duration,
    /// Whether OCR reads the versions of redlines, which are not displayed. They get another `ocr_timeout`.
    pub reads_redline_versions: bool,
    /// Size of the text after which only distinct words are kept, with a warning.
    pub max_text_bytes: usize,
    /// With `false`, the parser process is stopped at `max_text_bytes` instead.
    pub keeps_overflow: bool,
    /// Whether a split makes each attachment a member of its own.
    pub expands_attachments: bool,
    /// Whether a split gives [`ContainerMember::parts`](crate::ContainerMember::parts).
    pub lists_parts: bool,
    /// Limits the OCR processes of all files together.
    pub acquire_ocr_permit: AcquireOcrPermit,
    /// Returns the zone of the dates that state none. It is called after parsing, which can be long.
    pub get_time_zone: Arc<dyn Fn() -> TimeZone + Send + Sync>,
}

impl Default for ExtractOptions {
    fn default() -> Self {
        Self {
            worker_program: None,
            fork_servers: None,
            timeout: Duration::from_secs(120),
            ocr_timeout: Duration::from_secs(4 * 3600),
            reads_redline_versions: true,
            max_text_bytes: sealdex_text::limits::MAX_TEXT_BYTES,
            keeps_overflow: true,
            expands_attachments: false,
            lists_parts: false,
            acquire_ocr_permit: Arc::new(|| Some(Box::new(()))),
            get_time_zone: Arc::new(TimeZone::default),
        }
    }
}
