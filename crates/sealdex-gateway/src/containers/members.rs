//! Reads the members of a spooled file, each into a temporary file of its own.

use std::fs::File;
use std::io::Read;
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;

use sealdex_client::{FamilyRole, MemberSummary};
use sealdex_extract::{
    ContainerMember, ExtractOptions, FamilyLink, Fingerprints, Folders, HEAD_BYTES, Provenance,
    SplitSummary, may_be_container, split_container,
};
use sealdex_protocol::limits::{MAX_CONTAINER_BYTES, MAX_CONTENT_BYTES};
use sealdex_text::DuplicateKey;
use sha2::{Digest, Sha256};
use tempfile::{NamedTempFile, TempPath};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

use crate::admission::{RequestClass, UserShare};
use crate::context::GatewayState;
use crate::error::{ApiError, ErrorCode};

/// A group of members ends at either limit.
const MAX_GROUP_MEMBERS: usize = 1000;
const MAX_GROUP_BYTES: u64 = 32 << 20;
/// About the memory of the fingerprints of one file in a member, and of their lookup.
const PART_BYTES: u64 = 1 << 10;
/// The key of the empty member that stands for those which a damaged file does not give.
const UNREAD_REST_KEY: &str = "(unread members)";

pub(crate) struct SpooledMember {
    pub key: String,
    pub file_name: String,
    pub path: Arc<TempPath>,
    pub size_bytes: u64,
    /// SHA-256.
    pub content_hash: [u8; 32],
    pub warning: Option<String>,
    /// Whether its bytes are missing or incomplete.
    pub is_unread: bool,
    pub family: Option<FamilyLink>,
    pub folders: Folders,
    /// They include `content_hash`.
    pub fingerprints: Fingerprints,
    /// Those of the files that remain in it.
    pub parts: Vec<Fingerprints>,
    pub duplicate_key: Option<DuplicateKey>,
    pub provenance: Provenance,
}

impl SpooledMember {
    /// Searches, walls and holds see the names of the directories in the container.
    pub fn get_path(&self) -> String {
        [&self.key[..self.key.rfind('/').map_or(0, |index| index + 1)], &self.file_name].concat()
    }

    pub fn summarize_member(&self) -> MemberSummary {
        let Provenance { has_identity, is_whole_file, is_package, former_keys } =
            self.provenance.clone();
        let hashes = self.fingerprints.content_hashes.iter().copied();
        let Folders { names, is_unverified } = &self.folders;
        MemberSummary {
            key: self.key.clone(),
            path: self.get_path(),
            content_hash: self.content_hash,
            other_hashes: hashes.filter(|hash| *hash != self.content_hash).collect(),
            duplicate_key: self.duplicate_key,
            message_keys: self.fingerprints.message_keys.clone(),
            version_key: self.fingerprints.version_key,
            family_role: self.family.map(|link| match link {
                FamilyLink::Parent => FamilyRole::Parent,
                FamilyLink::Attachment => FamilyRole::Attachment,
            }),
            folder_labels: MemberSummary::list_folder_labels(names, *is_unverified),
            has_unverified_folders: *is_unverified,
            is_unread: self.is_unread,
            has_identity,
            is_whole_file,
            is_package,
            former_keys,
        }
    }
}

/// Returns all members of the file `name` at `path`, without extracting any.
pub(crate) async fn summarize_members(
    state: &GatewayState,
    (path, name): (&Path, &str),
    expands_attachments: bool,
) -> Result<Vec<MemberSummary>, ApiError> {
    let mut reader = MemberReader::start(state, path, name, expands_attachments, false);
    let mut members = Vec::new();
    while let Some(group) = reader.read_group().await {
        members.extend(group.iter().map(SpooledMember::summarize_member));
    }
    reader.finish().await.map(|_| members)
}

/// Splits a file on a thread of its own, which ends when this is dropped.
pub(crate) struct MemberReader {
    groups: mpsc::Receiver<Vec<SpooledMember>>,
    task: JoinHandle<Result<Option<SplitSummary>, ApiError>>,
}

/// Returns the media type of the file `name` at `path` if it is a container.
pub(crate) async fn detect_container(
    state: &GatewayState,
    user: &UserShare,
    file: (&Path, &str),
    expands_attachments: bool,
) -> Result<Option<String>, ApiError> {
    detect_container_version(state, user, file, expands_attachments, false).await
}

/// Like [`detect_container`]. A file that `was_container` stays one if it can, and so keeps its members.
pub(crate) async fn detect_container_version(
    state: &GatewayState,
    user: &UserShare,
    (path, name): (&Path, &str),
    expands_attachments: bool,
    was_container: bool,
) -> Result<Option<String>, ApiError> {
    let head = read_head(path)?;
    if !may_be_container(&head, name, expands_attachments) {
        return Ok(None);
    }
    let is_message =
        !may_be_container(&head, name, false) || name.to_ascii_lowercase().ends_with(".eml");
    let options = ExtractOptions { expands_attachments, ..state.extract_options.clone() };
    let (path, name) = (path.to_owned(), name.to_owned());
    let test_file = move || sealdex_extract::is_container(&path, &name, was_container, &options);
    let is_container = user.run_in_slot(RequestClass::Extraction, test_file).await?;
    let media_type = match head[..] {
        [b'P', b'K', ..] => "application/zip",
        [0x1f, 0x8b, ..] => "application/gzip",
        [b'!', b'B', b'D', b'N', ..] => "application/vnd.ms-outlook-pst",
        [0xd0, 0xcf, ..] => "application/vnd.ms-outlook",
        _ if is_message && expands_attachments => "message/rfc822",
        _ => "application/mbox",
    };
    Ok(is_container.map_err(convert_interruption)?.then(|| media_type.into()))
}

pub(crate) fn read_head(path: &Path) -> Result<Vec<u8>, ApiError> {
    let mut head = Vec::new();
    let read =
        File::open(path).and_then(|file| file.take(HEAD_BYTES as u64).read_to_end(&mut head));
    read.map(|_| head).map_err(ApiError::from_spool_error)
}

/// Fails if the spooled file at `path`, which has grown from `old_length` to `length` bytes, is too
/// large for its kind. `subject` names it in the error.
pub(crate) fn check_spooled_length(
    subject: &str,
    path: &Path,
    (old_length, length): (u64, u64),
) -> Result<(), ApiError> {
    if length > MAX_CONTAINER_BYTES {
        return Err(ApiError::too_large(subject, MAX_CONTAINER_BYTES));
    }
    match (old_length..length).contains(&MAX_CONTENT_BYTES)
        && !may_be_container(&read_head(path)?, "", false)
    {
        true => Err(ApiError::too_large(subject, MAX_CONTENT_BYTES)),
        false => Ok(()),
    }
}

pub(super) fn convert_interruption(interruption: impl std::fmt::Display) -> ApiError {
    ApiError::new(ErrorCode::Unavailable, format!("{interruption}; retry"))
}

impl MemberReader {
    /// The split takes no slot of a parser, because it waits for the extraction of its members.
    pub fn start(
        state: &GatewayState,
        path: &Path,
        name: &str,
        expands_attachments: bool,
        lists_parts: bool,
    ) -> Self {
        let options =
            ExtractOptions { expands_attachments, lists_parts, ..state.extract_options.clone() };
        let (path, name) = (path.to_owned(), name.to_owned());
        let directory = state.prepare_spool_directory().to_owned();
        let (sender, groups) = mpsc::channel(1);
        let task = tokio::task::spawn_blocking(move || {
            let (mut group, mut group_bytes, mut result) = (Vec::new(), 0, Ok(()));
            let mut add_member = |member: ContainerMember| {
                group_bytes += member.size_bytes + PART_BYTES * member.parts.len() as u64;
                result = spool_member(member).map(|member| group.push(member));
                if group.len() >= MAX_GROUP_MEMBERS || group_bytes >= MAX_GROUP_BYTES {
                    group_bytes = 0;
                    _ = sender.blocking_send(std::mem::take(&mut group));
                }
                match result.is_err() || sender.is_closed() {
                    true => ControlFlow::Break(()),
                    false => ControlFlow::Continue(()),
                }
            };
            let summary = split_container(&path, &name, &options, &directory, &mut add_member);
            let summary = summary.map_err(convert_interruption)?;
            result.map_err(ApiError::from_spool_error)?;
            if let Some(SplitSummary { warning: Some(warning), .. }) = &summary {
                let rest = NamedTempFile::new_in(&directory).and_then(|content| {
                    let (key, file_name) = (UNREAD_REST_KEY.into(), name);
                    let warning = Some(warning.clone());
                    spool_member(ContainerMember {
                        key,
                        file_name,
                        content,
                        size_bytes: 0,
                        warning,
                        is_unread: true,
                        family: None,
                        folders: Folders::default(),
                        fingerprints: Fingerprints::default(),
                        parts: Vec::new(),
                        duplicate_key: None,
                        provenance: Provenance::default(),
                    })
                });
                group.push(rest.map_err(ApiError::from_spool_error)?);
            }
            _ = sender.blocking_send(group);
            Ok(summary)
        });
        Self { groups, task }
    }

    pub async fn read_group(&mut self) -> Option<Vec<SpooledMember>> {
        self.groups.recv().await
    }

    /// Call this after the last group. Returns `None` if the file is no container.
    pub async fn finish(self) -> Result<Option<SplitSummary>, ApiError> {
        self.task.await?
    }
}

/// Hashes the content and closes it, because a group has more members than a process may open.
fn spool_member(member: ContainerMember) -> std::io::Result<SpooledMember> {
    let ContainerMember {
        key,
        file_name,
        content,
        size_bytes,
        warning,
        is_unread,
        family,
        folders,
        mut fingerprints,
        parts,
        duplicate_key,
        provenance,
    } = member;
    let mut hasher = Sha256::new();
    std::io::copy(&mut content.reopen()?, &mut hasher)?;
    let (path, content_hash) = (content.into_temp_path().into(), hasher.finalize().into());
    if fingerprints.content_hashes.is_empty() {
        fingerprints.name.clone_from(&file_name);
    }
    if !fingerprints.content_hashes.contains(&content_hash) {
        fingerprints.content_hashes.push(content_hash);
    }
    Ok(SpooledMember {
        key,
        file_name,
        path,
        size_bytes,
        content_hash,
        warning,
        is_unread,
        family,
        folders,
        fingerprints,
        parts,
        duplicate_key,
        provenance,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_container_may_exceed_the_limit_of_a_content() {
        let is_accepted = |head: &str, length| {
            let file = NamedTempFile::new().unwrap();
            std::fs::write(&file, head).unwrap();
            check_spooled_length("file", file.path(), (length - 1, length)).is_ok()
        };
        let mailbox = "From a@a.example Tue Mar  4 10:00:00 2031\nFrom: a@a.example\n\nlease\n";
        assert!(is_accepted("lease", MAX_CONTENT_BYTES));
        assert!(!is_accepted("lease", MAX_CONTENT_BYTES + 1));
        assert!(is_accepted(mailbox, MAX_CONTENT_BYTES + 1));
        assert!(is_accepted("!BDN1234SM", MAX_CONTENT_BYTES + 1));
        assert!(!is_accepted(mailbox, MAX_CONTAINER_BYTES + 1));
    }
}
