//! The options of a heavy campaign.

use std::path::PathBuf;

/// The size of the large data.
#[derive(Clone, Debug, clap::Args)]
pub struct HeavyOptions {
    /// Imported documents. A tenth as many more are restored from backups
    #[arg(long = "documents", default_value_t = 300_000, value_parser = clap::value_parser!(u32).range(100..))]
    pub document_count: u32,
    /// Size of the largest files
    #[arg(long, default_value_t = 40_000_000)]
    pub max_content_bytes: usize,
    /// A directory of real files, which are uploaded instead of small generated ones
    #[arg(long = "files")]
    pub file_directory: Option<PathBuf>,
    /// Files besides the six large ones
    #[arg(long = "small-files", default_value_t = 200)]
    pub small_file_count: usize,
    /// Size of the largest of those. Their mean is about half of it
    #[arg(long, default_value_t = 100_000)]
    pub max_small_file_bytes: usize,
    /// Clients that each replace up to five files a second
    #[arg(long = "uploaders", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=6))]
    pub uploader_count: u8,
    /// Set the purge deadline in seconds, and require that the packs shrink to their live contents at the end
    #[arg(long = "purge-deadline")]
    pub purge_deadline_seconds: Option<u64>,
    /// Stop after the round that reaches this many seconds, instead of a number of faults
    #[arg(long = "duration", conflicts_with = "fault_count")]
    pub duration_seconds: Option<u64>,
    /// Store the documents and files with this earlier executable, then upgrade under load and kills
    #[arg(long = "upgrade-from")]
    pub previous_binary: Option<PathBuf>,
}
