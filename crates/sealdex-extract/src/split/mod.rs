//! Splits a mailbox or an archive into its members, each of which reads as an ordinary file.
//!
//! The worker `walk`s the container, and sends each member in chunks. This side spools them, and
//! gives them their `keys`.

mod attachments;
mod content_length;
pub(super) mod event;
mod fingerprints;
mod keys;
mod mailbox;
pub(super) mod member_keys;
pub(super) mod walk;
mod zip_volumes;

use std::io::Write;
use std::ops::ControlFlow;
use std::path::Path;
use std::time::Duration;

use sealdex_text::DuplicateKey;
use tempfile::NamedTempFile;

pub use self::event::{FamilyLink, Provenance};
use self::event::{MemberDescription, SplitEvent, WalkOptions};
use self::fingerprints::FamilyHash;
pub use self::fingerprints::Fingerprints;
use self::keys::{MemberKeys, build_first_key, get_file_name};
pub use self::mailbox::Folders;
use crate::error::{ExtractError, Result};
use crate::format::Format;
use crate::limits::{
    MAX_CONTAINER_MEMBERS, MAX_DECOMPRESSED_BYTES, MAX_FILE_BYTES, MAX_FINGERPRINTED_PARTS,
    MAX_MEMBER_FOLDERS, MAX_WARNINGS, MEMBER_BYTES_PER_CONTAINER_BYTE, MIN_SPLIT_BYTES_PER_SECOND,
    SPLIT_TIME_PER_EVENT,
};
use crate::options::ExtractOptions;
use crate::process::{Task, WorkerInput, WorkerLauncher, parse_event, run_worker};

/// A message, an attachment, or a file of an archive.
#[derive(Debug)]
pub struct ContainerMember {
    /// Unique in the container, and the same in its later versions. It is the path in an archive,
    /// or the day and a hash of a message, after the path of a nested container.
    pub key: String,
    /// The name to give [`extract_file`](crate::extract_file).
    pub file_name: String,
    /// The member's bytes.
    pub content: NamedTempFile,
    /// The length of `content`.
    pub size_bytes: u64,
    /// Why `content` is empty or only a prefix, `file_name` is a guess, or its attachments
    /// remain in it. It may quote the file, so do not log it.
    pub warning: Option<String>,
    /// Whether `content` is empty or only a prefix.
    pub is_unread: bool,
    /// Only with [`ExtractOptions::expands_attachments`].
    pub family: Option<FamilyLink>,
    /// Empty unless it is a message of a mailbox, or an attachment of one.
    pub folders: Folders,
    /// They may lack the hash of `content`.
    pub fingerprints: Fingerprints,
    /// Those of the files that remain in `content`. Only with [`ExtractOptions::lists_parts`].
    pub parts: Vec<Fingerprints>,
    /// Set for a message and for each member of a family.
    pub duplicate_key: Option<DuplicateKey>,
    /// What matches it with the stored members.
    pub provenance: Provenance,
}

/// The result of [`split_container`] for a container.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct SplitSummary {
    /// The members that were consumed.
    pub member_count: usize,
    /// With `false`, the container may have further members.
    pub is_complete: bool,
    /// What was not read. It may quote the file, so do not log it.
    pub warning: Option<String>,
}

/// A failure that the file did not cause, so another attempt may succeed. It never quotes the file.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct SplitInterruption(pub String);

/// Whether a file that starts with `head`, its first [`HEAD_BYTES`](crate::HEAD_BYTES), can be a
/// container. It starts no process.
pub fn may_be_container(head: &[u8], file_name: &str, expands_attachments: bool) -> bool {
    Format::detect(head, file_name).may_be_container(expands_attachments)
}

/// Returns the fingerprints of the file at `path` and of the files in it, unless only its bytes
/// identify it and it has none. Blocks.
pub fn inspect_file(
    path: &Path,
    file_name: &str,
    options: &ExtractOptions,
) -> std::result::Result<Option<(Fingerprints, Vec<Fingerprints>)>, SplitInterruption> {
    let (mut fingerprints, mut parts) = (None, Vec::new());
    let walk = WalkOptions { inspects_file: true, lists_parts: true, ..WalkOptions::default() };
    let result = walk_file(path, file_name, options, walk, |event| {
        match event {
            SplitEvent::Part(part) if parts.len() < MAX_FINGERPRINTED_PARTS => parts.push(part),
            SplitEvent::MemberEnd(description) => fingerprints = Some(description.fingerprints),
            _ => {}
        }
        Ok(())
    });
    check_interruption(&result).map(|()| fingerprints.map(|own| (own, parts)))
}

/// Whether the file at `path` is stored as a container. If its earlier version `was_container`, that
/// holds for each file that [`split_container`] splits. Blocks, and reads no member.
pub fn is_container(
    path: &Path,
    file_name: &str,
    was_container: bool,
    options: &ExtractOptions,
) -> std::result::Result<bool, SplitInterruption> {
    let mut is_container = false;
    let expands_attachments = options.expands_attachments;
    let walk = WalkOptions { expands_attachments, was_container, ..WalkOptions::default() };
    let result = walk_file(path, file_name, options, walk, |event| {
        is_container = matches!(event, SplitEvent::Container);
        Err(ExtractError::Cancelled)
    });
    check_interruption(&result).map(|()| is_container)
}

/// Passes each member of the file at `path` to `consume_member`, whose time does not count toward
/// the timeout. Returns `None` if the file is no container. Blocks.
pub fn split_container(
    path: &Path,
    file_name: &str,
    options: &ExtractOptions,
    spool_directory: &Path,
    consume_member: impl FnMut(ContainerMember) -> ControlFlow<()>,
) -> std::result::Result<Option<SplitSummary>, SplitInterruption> {
    let mut receiver = MemberReceiver {
        spool_directory,
        consume_member,
        is_container: false,
        keys: MemberKeys::default(),
        parent: None,
        parts: Vec::new(),
        content: None,
        size_bytes: 0,
        total_bytes: 0,
        max_total_bytes: MAX_DECOMPRESSED_BYTES
            .max(MEMBER_BYTES_PER_CONTAINER_BYTE * get_file_length(path)),
        member_count: 0,
        warnings: Vec::new(),
    };
    let &ExtractOptions { expands_attachments, lists_parts, .. } = options;
    let walk =
        WalkOptions { expands_attachments, lists_parts, was_container: true, inspects_file: false };
    let result = walk_file(path, file_name, options, walk, |event| receiver.add_event(event));
    check_interruption(&result)?;
    receiver.warnings.extend(result.err().map(|error| error.to_string()));
    Ok(receiver.is_container.then(|| SplitSummary {
        member_count: receiver.member_count,
        is_complete: receiver.warnings.is_empty(),
        warning: receiver.warnings.into_iter().reduce(|first, second| first + "; " + &second),
    }))
}

/// Opening the file reports any error.
fn get_file_length(path: &Path) -> u64 {
    path.metadata().map_or(0, |metadata| metadata.len())
}

fn check_interruption(result: &Result) -> std::result::Result<(), SplitInterruption> {
    let reason = result.as_ref().err().and_then(ExtractError::describe_interruption);
    reason.map_or(Ok(()), |reason| Err(SplitInterruption(reason)))
}

fn walk_file(
    path: &Path,
    file_name: &str,
    options: &ExtractOptions,
    walk: WalkOptions,
    mut consume_event: impl FnMut(SplitEvent) -> Result,
) -> Result {
    let (file, format) =
        Format::open_file(path, file_name).map_err(ExtractError::from_interruption)?;
    let needs_walk = match walk.inspects_file {
        true => format.may_be_message() || format == Format::Gzip,
        false => format.may_be_container(walk.expands_attachments),
    };
    if !needs_walk {
        return Ok(());
    }
    let mut check_event = |event| match event {
        SplitEvent::Interruption(reason) => Err(ExtractError::Interrupted { reason }),
        event => consume_event(event),
    };
    let Some(program) = &options.worker_program else {
        return walk::walk_container(file, format, walk, &mut check_event);
    };
    let reading_time = Duration::from_secs(get_file_length(path) / MIN_SPLIT_BYTES_PER_SECOND);
    let mut timeout = options.timeout.saturating_add(reading_time);
    let input = WorkerInput::File(file);
    run_worker(
        WorkerLauncher { program, fork_servers: options.fork_servers.as_ref() },
        Task::Split { format, options: walk },
        &mut timeout,
        input,
        |line, remaining| {
            *remaining = remaining.saturating_add(SPLIT_TIME_PER_EVENT);
            check_event(parse_event(line)?)
        },
    )
    .map(drop)
}

/// Assembles members, and applies the limits, since the worker is not trusted.
struct MemberReceiver<'a, F> {
    spool_directory: &'a Path,
    consume_member: F,
    is_container: bool,
    keys: MemberKeys,
    /// The key and the hash of the message whose attachments may follow.
    parent: Option<(String, FamilyHash)>,
    parts: Vec<Fingerprints>,
    content: Option<NamedTempFile>,
    size_bytes: u64,
    total_bytes: u64,
    max_total_bytes: u64,
    member_count: usize,
    warnings: Vec<String>,
}

impl<F: FnMut(ContainerMember) -> ControlFlow<()>> MemberReceiver<'_, F> {
    fn add_event(&mut self, event: SplitEvent) -> Result {
        match event {
            SplitEvent::Container => self.is_container = true,
            SplitEvent::Chunk(bytes) => self.append_chunk(&bytes)?,
            SplitEvent::Part(part) => {
                self.parts.extend((self.parts.len() < MAX_FINGERPRINTED_PARTS).then_some(part));
            }
            SplitEvent::MemberEnd(description) => self.end_member(*description)?,
            SplitEvent::UnreadMembers(reason) | SplitEvent::Interruption(reason) => {
                self.warnings.extend((self.warnings.len() < MAX_WARNINGS).then_some(reason));
            }
        }
        Ok(())
    }

    fn take_content(&mut self) -> Result<NamedTempFile> {
        let create_file = || NamedTempFile::new_in(self.spool_directory);
        self.content.take().map_or_else(create_file, Ok).map_err(ExtractError::from_interruption)
    }

    fn append_chunk(&mut self, bytes: &[u8]) -> Result {
        self.size_bytes += bytes.len() as u64;
        self.total_bytes += bytes.len() as u64;
        for (size_bytes, limit_bytes) in
            [(self.size_bytes, MAX_FILE_BYTES), (self.total_bytes, self.max_total_bytes)]
        {
            if size_bytes > limit_bytes {
                return Err(ExtractError::TooLarge { limit_bytes });
            }
        }
        let content = self.take_content()?;
        self.content.insert(content).write_all(bytes).map_err(ExtractError::from_interruption)
    }

    fn end_member(&mut self, description: MemberDescription) -> Result {
        let MemberDescription {
            path,
            guessed_path,
            warning,
            is_unread,
            family,
            mut folders,
            fingerprints,
            duplicate_key,
            family_hash,
            mut provenance,
        } = description;
        if self.member_count == MAX_CONTAINER_MEMBERS {
            return Err(ExtractError::TooManyMembers);
        }
        self.member_count += 1;
        let key = match (family, &self.parent) {
            (Some(FamilyLink::Attachment), Some((parent_key, _))) => {
                self.keys.assign_attachment_key(parent_key, &path)
            }
            (Some(FamilyLink::Attachment), None) => {
                return Err(ExtractError::ParserFailed {
                    reason: "an attachment has no message".into(),
                });
            }
            _ => {
                let key = self.keys.assign_key(&path);
                self.parent = family_hash.map(|hash| (key.clone(), hash));
                key
            }
        };
        let duplicate_key = self.parent.as_ref().map_or(duplicate_key, |(parent_key, hash)| {
            Some(hash.derive_duplicate_key(&key[parent_key.len()..]))
        });
        provenance.former_keys.iter_mut().for_each(|path| *path = build_first_key(path));
        folders.names.truncate(MAX_MEMBER_FOLDERS);
        let file_name = get_file_name(guessed_path.as_deref().unwrap_or(&path));
        let (content, size_bytes) = (self.take_content()?, std::mem::take(&mut self.size_bytes));
        let member = ContainerMember {
            key,
            file_name,
            content,
            size_bytes,
            warning,
            is_unread,
            family,
            folders,
            fingerprints,
            parts: std::mem::take(&mut self.parts),
            provenance,
            duplicate_key,
        };
        (self.consume_member)(member).continue_value().ok_or(ExtractError::Cancelled)
    }
}
