//! Walks a container and those nested in it, inside the worker. It holds one message, or the
//! nested ZIP and PST files that it is in, in memory.

use std::fs::File;
use std::io::{self, BufReader, Cursor, Read, Seek};

use flate2::read::MultiGzDecoder;
use zip::ZipArchive;

use super::attachments::{Attachment, count_inherited_bytes, split_attachments};
use super::event::{FamilyLink, MemberDescription, Provenance, SplitEvent, WalkOptions};
use super::fingerprints::{FamilyHash, Fingerprints, list_parts};
use super::keys::join_path;
use super::mailbox::{
    Folders, convert_message, format_message_name, list_gmail_labels, read_messages,
};
use super::zip_volumes::{SeekableInput, list_volumes};
use crate::archive::{is_user_file, list_member_names};
use crate::error::{ExtractError, Result};
use crate::format::{COMPOUND_SIGNATURE, Format, HEAD_BYTES};
use crate::input::MonitoredInput;
use crate::limits::{
    INHERITED_BYTES_PER_MESSAGE_BYTE, MAX_FILE_BYTES, MAX_NESTING_DEPTH, MIN_INHERITED_BYTES,
};
use crate::mail::identity::compute_duplicate_key;
use crate::mail::outlook::{is_mail_item, is_outlook_item};
use crate::mail::series::find_second_message;
use crate::office::package::{detect_format, open_member};
use crate::output::read_limited;
use crate::plain_text::{decode_file, normalize_lines};
use crate::pst::{PstItem, PstReader};

const LEGACY_NAME_WARNING: &str = "its name is in an undeclared code page, and may be misread";
const UNEXPANDED_WARNING: &str =
    "its attachments are not expanded, because each would get too many recipients";
const CHUNK_BYTES: u64 = 256 << 10;
/// Enough of a gzip file to decompress [`HEAD_BYTES`].
const PEEKED_BYTES: u64 = 64 << 10;

/// Sends the members of `file` to `sink`, and nothing if it is no container. Fails if `sink` does.
pub(crate) fn walk_container(
    file: File,
    format: Format,
    options: WalkOptions,
    sink: &mut dyn FnMut(SplitEvent) -> Result,
) -> Result {
    let mut input = BufReader::new(MonitoredInput::new(file));
    let mut walker = Walker {
        sink,
        options,
        sink_error: None,
        is_container: false,
        depth: 0,
        guessed_path: None,
    };
    let result = match format {
        _ if options.inspects_file => walker.inspect_file(&mut input, format),
        Format::Zip => walker.walk_zip(&mut input, "").map(drop),
        Format::Pst => walker.walk_pst(&mut input, "").map(drop),
        _ => walker.walk_stream(&mut input, format, ""),
    };
    if let Err(ExtractError::Interrupted { reason }) = input.into_inner().check_reads() {
        walker.send_event(SplitEvent::Interruption(reason));
    }
    walker.report_failure("", result);
    walker.sink_error.map_or(Ok(()), Err)
}

struct Walker<'a> {
    sink: &'a mut dyn FnMut(SplitEvent) -> Result,
    options: WalkOptions,
    /// It ends the walk.
    sink_error: Option<ExtractError>,
    is_container: bool,
    depth: usize,
    /// The path of the current member of an archive in its likely code page, if it declares none.
    guessed_path: Option<String>,
}

impl Walker<'_> {
    fn send_event(&mut self, event: SplitEvent) {
        if self.sink_error.is_none() {
            self.sink_error = (self.sink)(event).err();
        }
    }

    fn check_sink(&self) -> Result {
        self.sink_error.as_ref().map_or(Ok(()), |_| Err(ExtractError::Cancelled))
    }

    fn begin_container(&mut self) -> Result {
        self.guessed_path = None;
        if !std::mem::replace(&mut self.is_container, true) {
            self.send_event(SplitEvent::Container);
        }
        self.check_sink()
    }

    fn report_failure(&mut self, path: &str, result: Result) {
        if let Err(error) = result {
            let location =
                if path.is_empty() { String::new() } else { format!("member {path:?}: ") };
            self.send_event(SplitEvent::UnreadMembers(format!("{location}{error}")));
        }
    }

    /// Sends `input` as the member at `path`, unless it is the outermost file.
    fn send_member(&mut self, input: impl Read, path: &str, result: Result) -> Result {
        self.send_content(
            input,
            MemberDescription { path: path.into(), ..Default::default() },
            result,
        )
    }

    fn send_content(
        &mut self,
        input: impl Read,
        mut description: MemberDescription,
        mut result: Result,
    ) -> Result {
        if !self.is_container {
            return Ok(());
        }
        let mut input = input.take(MAX_FILE_BYTES);
        loop {
            let mut chunk = Vec::new();
            let read_result = input.by_ref().take(CHUNK_BYTES).read_to_end(&mut chunk);
            let is_last = (chunk.len() as u64) < CHUNK_BYTES || read_result.is_err();
            result = result.and(read_result.map(drop).map_err(describe_read_error));
            self.send_event(SplitEvent::Chunk(chunk));
            self.check_sink()?;
            if is_last {
                break;
            }
        }
        if input.limit() == 0 && input.into_inner().read(&mut [0]).is_ok_and(|count| count > 0) {
            result = Err(ExtractError::TooLarge { limit_bytes: MAX_FILE_BYTES });
        }
        if let Some(guessed_path) = self.guessed_path.take() {
            description.guessed_path = Some(guessed_path);
            description.warning.get_or_insert(LEGACY_NAME_WARNING.into());
        }
        if let Err(error) = result {
            (description.warning, description.is_unread) = (Some(error.to_string()), true);
        }
        self.send_event(SplitEvent::MemberEnd(description.into()));
        self.check_sink()
    }

    fn send_parts(&mut self, path: &str, bytes: &[u8]) {
        if self.options.lists_parts {
            list_parts(path, bytes)
                .into_iter()
                .for_each(|part| self.send_event(SplitEvent::Part(part)));
        }
    }

    fn inspect_file(&mut self, input: &mut dyn Read, format: Format) -> Result {
        let mut bytes = Vec::new();
        read_limited(input, MAX_FILE_BYTES, &mut bytes)?;
        // Only its extension makes some message one.
        let path = if format == Format::Email { "message.eml" } else { "" };
        self.begin_container()?;
        self.send_parts(path, &bytes);
        let fingerprints = Fingerprints::compute(path, &bytes);
        self.send_content(
            io::empty(),
            MemberDescription { fingerprints, ..Default::default() },
            Ok(()),
        )
    }

    /// Sends `message`, and its attachments if those are members. With an empty path, it is the
    /// outermost file, which only they make a container.
    fn send_message(
        &mut self,
        message: &[u8],
        mut description: MemberDescription,
        result: Result,
    ) -> Result {
        let WalkOptions { expands_attachments, was_container, .. } = self.options;
        if !expands_attachments && !self.is_container {
            return Ok(());
        }
        let split = split_attachments(message);
        let MemberDescription { path, folders, fingerprints, provenance, .. } = &mut description;
        if path.is_empty() {
            let is_compound = message.starts_with(COMPOUND_SIGNATURE);
            let stays_container = was_container && (!is_compound || is_outlook_item(message));
            if !(self.is_container || split.is_some() || stays_container) {
                return Ok(());
            }
            self.begin_container()?;
            provenance.is_whole_file = true;
            *path = if is_compound { "message.msg".into() } else { convert_message(message).0 };
        }
        let family = split.as_ref().map(|(remainder, attachments)| {
            (&remainder[..], FamilyHash::compute(path, remainder, attachments))
        });
        *fingerprints = Fingerprints::compute_with_family(path, message, family);
        if !provenance.has_identity && !folders.names.is_empty() {
            // In the form of a message's, the name of this item would stand for all its namesakes.
            fingerprints.name = fingerprints.name.replace('-', " ");
        }
        let is_bounded = split.as_ref().is_none_or(|(remainder, attachments)| {
            let allowance =
                MIN_INHERITED_BYTES.max(INHERITED_BYTES_PER_MESSAGE_BYTE * message.len());
            !expands_attachments || count_inherited_bytes(remainder, attachments) <= allowance
        });
        description.warning = (!is_bounded).then(|| UNEXPANDED_WARNING.into());
        let Some((remainder, family_hash)) = family.filter(|_| expands_attachments && is_bounded)
        else {
            drop(split);
            description.duplicate_key =
                compute_duplicate_key(message, Format::detect(message, &description.path));
            self.send_parts(&description.path, message);
            return self.send_content(message, description, result);
        };
        (description.family, description.family_hash) =
            (Some(FamilyLink::Parent), Some(family_hash));
        let folders = description.folders.clone();
        self.send_parts(&description.path, remainder);
        self.send_content(remainder, description, result)?;
        for Attachment { name: path, correct_name: guessed_path, content, whole_message } in
            split.unwrap_or_default().1
        {
            let fingerprints =
                Fingerprints::compute_attached(&path, whole_message.as_ref().unwrap_or(&content));
            let (family, folders) = (Some(FamilyLink::Attachment), folders.clone());
            self.send_parts(&path, &content);
            let description = MemberDescription {
                path,
                guessed_path,
                family,
                folders,
                fingerprints,
                ..Default::default()
            };
            self.send_content(&*content, description, Ok(()))?;
        }
        Ok(())
    }

    /// Sends the file of an archive at `path`, or its members if it is a container.
    fn walk_member(&mut self, input: &mut dyn Read, path: &str) -> Result {
        let (head, result) = read_head(input, HEAD_BYTES as u64);
        if result.is_err() {
            return self.send_member(&*head, path, result);
        }
        let format = Format::detect(&head, path);
        if format.may_be_container(false) && self.depth >= MAX_NESTING_DEPTH {
            return self.send_member(io::empty(), path, Err(ExtractError::TooDeep));
        }
        self.depth += 1;
        let result = self.walk_stream(&mut head.chain(input), format, path);
        self.depth -= 1;
        result
    }

    fn walk_stream(&mut self, input: &mut dyn Read, format: Format, path: &str) -> Result {
        match format {
            Format::Mbox => self.walk_mailbox(input, path),
            Format::Gzip => self.walk_gzip(input, path),
            _ if format.may_be_container(true) => {
                let mut bytes = Vec::new();
                let result = read_limited(&mut *input, MAX_FILE_BYTES, &mut bytes);
                if format == Format::EmailOrMbox {
                    if find_second_message(&normalize_lines(&bytes)?)?.is_some() {
                        return self.walk_mailbox(&mut &*bytes, path).and(result);
                    }
                } else if format == Format::Zip && self.walk_zip(&mut Cursor::new(&bytes), path)?
                    || format == Format::Pst && self.walk_pst(&mut Cursor::new(&bytes), path)?
                {
                    return result;
                }
                let mut description = MemberDescription { path: path.into(), ..Default::default() };
                description.provenance.is_package =
                    format == Format::Zip && is_package_file(&bytes);
                match format.may_be_message() {
                    true => self.send_message(&bytes, description, result),
                    false => self.send_content(&*bytes, description, result),
                }
            }
            _ => self.send_member(input, path, Ok(())),
        }
    }

    fn walk_mailbox(&mut self, input: &mut dyn Read, path: &str) -> Result {
        self.begin_container()?;
        read_messages(input, |message, pieces| {
            let (file_name, bytes) = convert_message(message);
            let former_keys = pieces.iter().map(|piece| join_path(path, &convert_message(piece).0));
            let provenance = Provenance {
                has_identity: true,
                former_keys: former_keys.collect(),
                ..Default::default()
            };
            let (path, folders) = (join_path(path, &file_name), list_gmail_labels(&bytes));
            self.send_message(
                &bytes,
                MemberDescription { path, folders, provenance, ..Default::default() },
                Ok(()),
            )
        })
    }

    /// Returns `false` for a file without a readable header.
    fn walk_pst(&mut self, input: &mut dyn SeekableInput, path: &str) -> Result<bool> {
        let Ok(items) = PstReader::open(input) else { return Ok(false) };
        self.begin_container()?;
        for item in items {
            let result =
                item.and_then(|PstItem { bytes, date, identity, folder, completeness }| {
                    let description = MemberDescription {
                        path: join_path(path, &format_message_name(date, identity, "msg")),
                        folders: Folders { names: vec![folder], is_unverified: false },
                        // The key of a contact or a task can have no more than its name.
                        provenance: Provenance {
                            has_identity: is_mail_item(&bytes),
                            ..Default::default()
                        },
                        ..Default::default()
                    };
                    self.send_message(&bytes, description, completeness)
                });
            self.check_sink()?;
            self.report_failure(path, result);
        }
        Ok(true)
    }

    /// A gzip file is a container only if its content is one.
    fn walk_gzip(&mut self, input: &mut dyn Read, path: &str) -> Result {
        let (compressed_head, result) = read_head(input, PEEKED_BYTES);
        let (head, _) = read_head(&mut MultiGzDecoder::new(&*compressed_head), HEAD_BYTES as u64);
        let mut input = compressed_head.chain(input);
        if result.is_err() || !Format::detect(&head, "").may_be_container(false) {
            if result.is_err() || !self.is_container || !self.options.lists_parts {
                return self.send_member(input, path, result);
            }
            let mut bytes = Vec::new();
            let result = read_limited(input, MAX_FILE_BYTES, &mut bytes);
            self.send_parts(path, &bytes);
            return self.send_member(&*bytes, path, result);
        }
        self.walk_member(&mut MultiGzDecoder::new(&mut input), path)
    }

    /// Returns `false` for an Office document, and for a file without a readable directory.
    fn walk_zip(&mut self, input: &mut dyn SeekableInput, path: &str) -> Result<bool> {
        let Ok((volumes, result)) = list_volumes(input) else { return Ok(false) };
        if let [volume] = &volumes[..] {
            let mut archive = volume.open_archive(input)?;
            let (names, _) = list_member_names(&mut archive)?;
            let stays_container = self.options.was_container && !self.is_container;
            if detect_format(&mut archive, &names).is_some()
                || is_package(&names) && !stays_container
            {
                return Ok(false);
            }
        }
        self.begin_container()?;
        for volume in volumes {
            for entry in &volume.omitted_entries {
                self.walk_archive(volume.open_entry(input, entry)?, path)?;
            }
            let mut archive = volume.open_archive(input)?;
            let (names, _) = list_member_names(&mut archive)?;
            if let Some(format) = detect_format(&mut archive, &names) {
                drop(archive);
                let name = format!("document.{}", format.get_name().to_lowercase());
                self.send_member(volume.open_bytes(input), &join_path(path, &name), Ok(()))?;
            } else {
                self.walk_archive(archive, path)?;
            }
        }
        result.map(|()| true)
    }

    fn walk_archive(&mut self, mut archive: ZipArchive<impl Read + Seek>, path: &str) -> Result {
        let (names, legacy_names) = list_member_names(&mut archive)?;
        // All names together give the better guess. It changes with them, so it is in no key.
        let guessed_names = decode_file(&legacy_names)?;
        let mut guessed_names = guessed_names.lines();
        for (index, name) in names.iter().enumerate() {
            let is_legacy =
                archive.by_index_data(index).is_ok_and(|entry| entry.name_raw() != name.as_bytes());
            self.guessed_path = is_legacy.then(|| guessed_names.next().unwrap_or(name).to_owned());
            if !is_user_file(name) {
                continue;
            }
            let member_path = join_path(path, name);
            let member_result = match open_member(&mut archive, index) {
                Ok(mut member) => self.walk_member(&mut member, &member_path),
                Err(error) => self.send_member(io::empty(), &member_path, Err(error)),
            };
            self.report_failure(&member_path, member_result);
            self.check_sink()?;
        }
        Ok(())
    }
}

/// Whether the entries `names` are the parts of one document that no parser knows: in the Open
/// Packaging Conventions, as Visio and XPS are, of Apple's iWork, or an EPUB.
fn is_package(names: &[String]) -> bool {
    let has_name = |expected| names.iter().any(|name| name.eq_ignore_ascii_case(expected));
    has_name("[Content_Types].xml")
        || has_name("Index/Document.iwa")
        || has_name("Index.zip") && has_name("Metadata/Properties.plist")
        || has_name("index.xml") && has_name("buildVersionHistory.plist")
        || has_name("mimetype") && has_name("META-INF/container.xml")
}

fn is_package_file(bytes: &[u8]) -> bool {
    let Ok(mut archive) = ZipArchive::new(Cursor::new(bytes)) else { return false };
    list_member_names(&mut archive).is_ok_and(|(names, _)| is_package(&names))
}

/// Also returns the bytes before an error.
fn read_head(input: &mut dyn Read, length: u64) -> (Vec<u8>, Result) {
    let mut head = Vec::new();
    let result = input.take(length).read_to_end(&mut head);
    (head, result.map(drop).map_err(describe_read_error))
}

fn describe_read_error(error: io::Error) -> ExtractError {
    ExtractError::damaged("archive", error)
}
