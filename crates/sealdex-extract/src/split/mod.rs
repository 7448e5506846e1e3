//! Splits a mailbox or an archive into its members, each of which reads as an ordinary file.
//!
//! The worker `walk`s the container, and sends each member in chunks. This side spools them, and
//! gives them their `keys`.

mod attachments;
mod event;
mod keys;
mod mailbox;
pub(super) mod walk;
mod zip_volumes;

use std::io::Write;
use std::ops::ControlFlow;
use std::path::Path;
use std::time::Duration;

use tempfile::NamedTempFile;

pub use self::event::{AttachmentDigest, FamilyLink, Folders};
use self::event::{MemberDescription, SplitEvent};
pub use self::keys::find_original_key;
use self::keys::{MemberKeys, get_file_name};
use crate::error::{ExtractError, Result};
use crate::format::Format;
use crate::limits::{
    MAX_CONTAINER_MEMBERS, MAX_DECOMPRESSED_BYTES, MAX_FILE_BYTES, MAX_MEMBER_FOLDERS,
    MAX_WARNINGS, MEMBER_BYTES_PER_CONTAINER_BYTE, MIN_SPLIT_BYTES_PER_SECOND,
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
    /// Why `content` is empty or only a prefix, or `file_name` is a guess. It may quote the file, so do not log it.
    pub warning: Option<String>,
    /// Only with [`ExtractOptions::expands_attachments`].
    pub family: Option<FamilyLink>,
    /// Empty unless it is a message of a mailbox, or an attachment of one.
    pub folders: Folders,
    /// Those of a message that is not attached itself. Without `family`, they remain in `content`.
    pub attachments: Vec<AttachmentDigest>,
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

/// Whether [`split_container`] splits the file at `path`. Blocks, and reads no member.
pub fn is_container(
    path: &Path,
    file_name: &str,
    options: &ExtractOptions,
) -> std::result::Result<bool, SplitInterruption> {
    let mut is_container = false;
    let result = walk_file(path, file_name, options, |event| {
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
        parent_key: None,
        content: None,
        size_bytes: 0,
        total_bytes: 0,
        max_total_bytes: MAX_DECOMPRESSED_BYTES
            .max(MEMBER_BYTES_PER_CONTAINER_BYTE * get_file_length(path)),
        member_count: 0,
        warnings: Vec::new(),
    };
    let result = walk_file(path, file_name, options, |event| receiver.add_event(event));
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
    mut consume_event: impl FnMut(SplitEvent) -> Result,
) -> Result {
    let (file, format) =
        Format::open_file(path, file_name).map_err(ExtractError::from_interruption)?;
    let expands_attachments = options.expands_attachments;
    if !format.may_be_container(expands_attachments) {
        return Ok(());
    }
    let mut check_event = |event| match event {
        SplitEvent::Interruption(reason) => Err(ExtractError::Interrupted { reason }),
        event => consume_event(event),
    };
    let Some(program) = &options.worker_program else {
        return walk::walk_container(file, format, expands_attachments, &mut check_event);
    };
    let reading_time = Duration::from_secs(get_file_length(path) / MIN_SPLIT_BYTES_PER_SECOND);
    let mut timeout = options.timeout.saturating_add(reading_time);
    let input = WorkerInput::File(file);
    run_worker(
        WorkerLauncher { program, fork_servers: options.fork_servers.as_ref() },
        Task::Split { format, expands_attachments },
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
    /// That of the message whose attachments may follow.
    parent_key: Option<String>,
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
            SplitEvent::MemberEnd(description) => self.end_member(description)?,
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
        let MemberDescription { path, guessed_path, warning, family, mut folders, attachments } =
            description;
        if self.member_count == MAX_CONTAINER_MEMBERS {
            return Err(ExtractError::TooManyMembers);
        }
        self.member_count += 1;
        let key = match (family, &self.parent_key) {
            (Some(FamilyLink::Attachment), Some(parent_key)) => {
                self.keys.assign_attachment_key(parent_key, &path)
            }
            (Some(FamilyLink::Attachment), None) => {
                return Err(ExtractError::ParserFailed {
                    reason: "an attachment has no message".into(),
                });
            }
            _ => {
                let key = self.keys.assign_key(&path);
                self.parent_key = family.map(|_| key.clone());
                key
            }
        };
        folders.names.truncate(MAX_MEMBER_FOLDERS);
        let file_name = get_file_name(guessed_path.as_deref().unwrap_or(&path));
        let (content, size_bytes) = (self.take_content()?, std::mem::take(&mut self.size_bytes));
        let member = ContainerMember {
            key,
            file_name,
            content,
            size_bytes,
            warning,
            family,
            folders,
            attachments,
        };
        (self.consume_member)(member).continue_value().ok_or(ExtractError::Cancelled)
    }
}
