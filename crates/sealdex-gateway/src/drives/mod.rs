//! The entries of files, and the labels that a file gets from, and needs in, its directory.

mod entry_reader;
mod entry_writer;
mod evidence;
mod member_evidence;
mod protected_hashes;
mod protection;
mod rules;
mod sources;

pub(crate) use entry_reader::EntryReader;
pub(crate) use entry_writer::{check_document_sources, commit_operations, put_files};
pub(crate) use member_evidence::{MemberEvidence, MemberOrigin};
pub(crate) use protection::ProtectedLabels;
pub(crate) use rules::{normalize_directory, normalize_rule, select_rules};
