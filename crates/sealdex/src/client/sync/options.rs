//! The options of `sealdex add` that decide what happens to each file.

use anyhow::{Result, ensure};
use sealdex_protocol::limits::MAX_KEYWORD_BYTES;

#[derive(Default, clap::Args)]
pub(super) struct AddOptions {
    /// A label for every file, such as client:acme; may be repeated. For a directory, it is stored
    /// as a rule that every later `add` applies
    #[arg(short, long = "keyword", value_name = "KEYWORD", value_parser = parse_label)]
    pub keywords: Vec<String>,
    /// Like --keyword, with labels from the names of subdirectories: '{client}/{matter}'
    #[arg(long, value_name = "TEMPLATE")]
    pub path_labels: Option<String>,
    /// Store a rule that the files of this directory need no label
    #[arg(long, conflicts_with_all = ["keywords", "path_labels"])]
    pub public: bool,
    /// A name by which every host recognizes this directory, if it is read-only and cannot keep a marker
    #[arg(long, value_name = "NAME")]
    pub drive: Option<String>,
    /// Replace whatever has a file's ID, with its labels, even if it came from another source
    #[arg(long)]
    pub replace: bool,
    /// With --replace, keep the stored labels
    #[arg(long, requires = "replace")]
    keep_labels: bool,
    /// Store a file that lacks a walled or held label of its directory or of a vanished file
    #[arg(long)]
    pub allow_missing_labels: bool,
    /// Store later copies of this file, although a document with its bytes was deleted
    #[arg(long, conflicts_with = "sync")]
    pub allow_copies: bool,
    /// Do not store this file, now or with --sync, even if it is edited
    #[arg(long, conflicts_with_all = ["keywords", "replace", "allow_copies", "moved_from", "sync"])]
    pub skip: bool,
    /// Move the document with this ID, with its labels, to this file
    #[arg(long, value_name = "ID", conflicts_with = "sync")]
    pub moved_from: Option<String>,
    /// Skip unchanged files, keep deleted documents deleted, and report documents whose file has
    /// vanished
    #[arg(long)]
    pub sync: bool,
    /// With --sync, delete the documents of vanished files
    #[arg(long, requires = "sync")]
    pub delete: bool,
    /// Delete nothing unless exactly this many files have vanished. Required if a directory has
    /// lost all its files
    #[arg(long, requires = "delete", value_name = "COUNT")]
    pub expected_count: Option<usize>,
    /// Make each attachment of a message a document of its own. Later versions of a file keep that
    #[arg(long)]
    pub expand_attachments: bool,
    /// List the changes, and apply none
    #[arg(long)]
    pub dry_run: bool,
    /// The number of new files that are planned in memory at once
    #[arg(long, hide = true, default_value_t = 30_000, env = "SEALDEX_MAX_PLANNED_FILES")]
    pub max_planned_files: usize,
}

impl AddOptions {
    pub fn keeps_labels(&self) -> bool {
        !self.replace || self.keep_labels
    }
}

fn parse_label(text: &str) -> Result<String> {
    parse_keyword(&sealdex_text::parse_typed_label(text)?)
}

pub(in crate::client) fn parse_keyword(keyword: &str) -> Result<String> {
    let keyword = sealdex_text::normalize_keyword(keyword);
    ensure!(
        (1..=MAX_KEYWORD_BYTES).contains(&keyword.len()),
        "a keyword must have 1 to {MAX_KEYWORD_BYTES} bytes"
    );
    Ok(keyword.into())
}
