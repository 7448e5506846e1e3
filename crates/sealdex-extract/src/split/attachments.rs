//! Takes the attachments out of a message, so that each can be labelled, hidden or withheld by itself.
//!
//! A part stays in the message if it is displayed there, or would be read less exactly as a file.

use std::path::Path;

use mail_parser::{Message, MimeHeaders};

use super::keys::{MAX_ATTACHMENT_NAME_BYTES, MAX_ATTACHMENT_PATH_BYTES, MemberKeys, join_path};
use crate::error::Result;
use crate::format::{COMPOUND_SIGNATURE, Format};
use crate::limits::MAX_NESTING_DEPTH;
use crate::mail::headers::{decode_headers, is_content_removed, parse_headers, split_headers};
use crate::mail::mime::{
    decode_body, find_parts, get_attachment_name, get_default_type, get_media_type, get_parameter,
    is_resource,
};
use crate::mail::outlook::{
    ATTACHED_STORAGE, MESSAGE_HEADER_BYTES, NAME_MAP_STORAGE, PROPERTIES_STREAM, read_attachment,
};
use crate::mail_syntax::strip_envelope;
use crate::plain_text::{decode_file, decode_labeled};
use crate::storage::{Storages, build_compound_file};

/// These parts sign or encrypt the message, or describe another part.
const STRUCTURAL_SUBTYPES: [&str; 5] =
    ["pkcs7-signature", "pgp-signature", "applefile", "pkcs7-mime", "pgp-encrypted"];

pub(super) struct Attachment {
    /// As the sender wrote it, and as every release has read it, because keys have it.
    pub name: String,
    /// Set if `name` is misread.
    pub correct_name: Option<String>,
    pub content: Vec<u8>,
    /// The bytes of an attached message whose own attachments `content` lacks.
    pub whole_message: Option<Vec<u8>>,
}

/// Like [`remove_attachments`], but each attached message is followed by its own attachments, and each
/// name is a distinct path.
pub(super) fn split_attachments(message: &[u8]) -> Option<(Vec<u8>, Vec<Attachment>)> {
    let (remainder, attachments) = remove_attachments(message)?;
    let mut flattened = Vec::new();
    flatten_attachments(attachments, "", &mut flattened);
    Some((remainder, flattened))
}

/// Returns about the size of the senders, recipients and subjects that the results of
/// [`split_attachments`] inherit from the messages that they are in.
pub(super) fn count_inherited_bytes(remainder: &[u8], attachments: &[Attachment]) -> usize {
    let mut total_bytes = count_envelope_bytes(remainder) * attachments.len();
    for (index, message) in
        attachments.iter().enumerate().filter(|(_, next)| next.whole_message.is_some())
    {
        let prefix = format!("{}/", message.name);
        let nested =
            attachments[index + 1..].iter().take_while(|next| next.name.starts_with(&prefix));
        total_bytes += count_envelope_bytes(&message.content) * nested.count();
    }
    total_bytes
}

fn count_envelope_bytes(message: &[u8]) -> usize {
    /// The subject, the lists of recipients and the transport headers, and what a row of a recipient has.
    const OUTLOOK_STREAMS: [&str; 8] =
        ["0037", "007D", "0E02", "0E03", "0E04", "3001", "3003", "39FE"];
    if !message.starts_with(COMPOUND_SIGNATURE) {
        return split_headers(strip_envelope(message).1).0.len();
    }
    let root = Path::new("/");
    let streams = Storages::open(message).and_then(|mut storages| storages.read_tree(root, root));
    let streams = streams.into_iter().flatten().filter(|(path, _)| {
        let path = path.to_string_lossy();
        OUTLOOK_STREAMS.iter().any(|tag| path.contains(&format!("__substg1.0_{tag}")))
    });
    // Most have two bytes for each character.
    streams.map(|(_, bytes)| bytes.len() / 2).sum()
}

/// `directory` is the path of the attached message that has `attachments`, if any.
fn flatten_attachments(
    attachments: Vec<Attachment>,
    directory: &str,
    output: &mut Vec<Attachment>,
) {
    let mut names = MemberKeys::default();
    for Attachment { name, correct_name, content, .. } in attachments {
        // The key of an attachment has no further `!/`.
        let path = join_path(directory, &names.assign_attachment_name(name.trim_end_matches('!')));
        // A name can also get the number of a duplicate.
        let has_room = path.len() + MAX_ATTACHMENT_NAME_BYTES + 16 <= MAX_ATTACHMENT_PATH_BYTES;
        let is_message = has_room && Format::detect(&content, &name).may_be_message();
        let split = is_message.then(|| remove_attachments(&content)).flatten();
        let (content, whole_message, nested) = match split {
            Some((remainder, nested)) => (remainder, Some(content), nested),
            None => (content, None, Vec::new()),
        };
        output.push(Attachment { name: path.clone(), correct_name, content, whole_message });
        flatten_attachments(nested, &path, output);
    }
}

/// Returns the EML or MSG `message` without its attachments, and those, unless it has none.
fn remove_attachments(message: &[u8]) -> Option<(Vec<u8>, Vec<Attachment>)> {
    let (mut remainder, mut attachments) = (Vec::new(), Vec::new());
    // The extraction of the whole message reports the same damage.
    match message.starts_with(COMPOUND_SIGNATURE) {
        true => remainder = split_outlook_item(message, &mut attachments).ok()?,
        false => split_entity(message, "text/plain", 0, &mut remainder, &mut attachments).ok()?,
    }
    (!attachments.is_empty()).then_some((remainder, attachments))
}

/// Appends `entity` to `remainder`, with its name in place of each attachment.
fn split_entity(
    entity: &[u8],
    default_type: &str,
    depth: usize,
    remainder: &mut Vec<u8>,
    attachments: &mut Vec<Attachment>,
) -> Result {
    let (header_bytes, body) = split_headers(entity);
    let header_text = decode_headers(header_bytes, |_, _, _| {})?;
    let headers = parse_headers(&header_text).unwrap_or_default();
    if headers.parts.is_empty() {
        remainder.extend(entity);
        return Ok(());
    }
    let media_type = get_media_type(&headers, default_type);
    let mut copied_bytes = 0;
    if media_type.starts_with("multipart/") && depth < MAX_NESTING_DEPTH {
        let body_offset = entity.len() - body.len();
        for part in find_parts(body, get_parameter(&headers, "boundary")).0 {
            remainder.extend(&entity[copied_bytes..body_offset + part.start]);
            copied_bytes = body_offset + part.end;
            split_entity(
                &body[part],
                get_default_type(&media_type),
                depth + 1,
                remainder,
                attachments,
            )?;
        }
    } else if depth > 0
        && let Some(attachment) = decode_attachment(&headers, &media_type, body)?
    {
        let name = attachment.name.replace(char::is_control, " ");
        // No line that begins so is a delimiter.
        remainder
            .extend(format!("Content-Type: text/plain; charset=utf-8\r\n\r\n[{name}]").bytes());
        attachments.push(attachment);
        return Ok(());
    }
    remainder.extend(&entity[copied_bytes..]);
    Ok(())
}

fn decode_attachment(
    headers: &Message,
    media_type: &str,
    body: &[u8],
) -> Result<Option<Attachment>> {
    let subtype = media_type.split_once('/').unwrap_or_default().1.trim_start_matches("x-");
    let is_message = ["rfc822", "global"].contains(&subtype);
    let name = headers.attachment_name().unwrap_or_default();
    let is_declared = headers.content_disposition().is_some_and(|value| value.is_attachment());
    if name.is_empty() && !is_declared && !is_message
        || STRUCTURAL_SUBTYPES.contains(&subtype)
        || is_content_removed(headers, media_type, body)
    {
        return Ok(None);
    }
    let (content, undecoded) = decode_body(headers, body);
    let extension = if is_message {
        "eml"
    } else {
        mime_guess::get_mime_extensions_str(media_type)
            .and_then(|all| all.iter().find(|next| [subtype, "txt"].contains(next)))
            .unwrap_or(&"bin")
    };
    let correct_name = Some(get_attachment_name(headers)).filter(|correct| correct != name);
    let correct_name = correct_name.map(|correct| correct.replace(['/', '\\'], "_"));
    let name = match name {
        "" => format!("attachment.{extension}"),
        _ if is_message
            && !name.to_ascii_lowercase().ends_with(".eml")
            && !content.starts_with(COMPOUND_SIGNATURE) =>
        {
            format!("{name}.eml")
        }
        _ => name.to_owned(),
    };
    let format = Format::detect(&content, &name);
    let needs_charset = match get_parameter(headers, "charset")
        .filter(|_| !is_message && (format.is_textual() || media_type.starts_with("text/")))
    {
        Some(charset) => decode_labeled(&content, Some(charset))? != decode_file(&content)?,
        None => false,
    };
    let is_displayed =
        is_resource(headers) && (format == Format::Image || headers.attachment_name().is_none());
    let is_mislabeled = subtype == "html" && format == Format::Text;
    let stays = !undecoded.is_empty() || needs_charset || is_displayed || is_mislabeled;
    Ok((!stays).then(|| Attachment {
        name,
        correct_name,
        content: content.into_owned(),
        whole_message: None,
    }))
}

/// Returns the file or the item that `storage` of an Outlook item attaches, unless the body displays it.
pub(super) fn read_attached_item(
    storages: &mut Storages,
    storage: &Path,
) -> Result<Option<Attachment>> {
    let (name, content) = read_attachment(storages, storage)?;
    let (root, attached) = (Path::new("/"), storage.join(ATTACHED_STORAGE));
    let (name, content) = match content {
        Some(content) => (name, content),
        None if storages.has_entry(&attached, PROPERTIES_STREAM) => {
            let mut streams = storages.read_tree(&attached, &attached)?;
            // The header of an attached message lacks the last 8 bytes.
            let properties = streams.entry(PROPERTIES_STREAM.into()).or_default();
            let offset = properties.len().min(MESSAGE_HEADER_BYTES - 8);
            properties.splice(offset..offset, [0; 8]);
            let name_map = storages.read_tree(&root.join(NAME_MAP_STORAGE), root);
            streams.extend(name_map.unwrap_or_default());
            let name = if name.is_empty() { "attachment" } else { name.trim_end_matches(".msg") };
            (format!("{name}.msg"), build_compound_file(&streams)?)
        }
        None => return Ok(None),
    };
    Ok(Some(Attachment { name, correct_name: None, content, whole_message: None }))
}

/// Returns a new compound file, because one keeps the bytes of a removed stream.
fn split_outlook_item(message: &[u8], attachments: &mut Vec<Attachment>) -> Result<Vec<u8>> {
    let (mut storages, root) = (Storages::open(message)?, Path::new("/"));
    if !storages.has_entry(root, PROPERTIES_STREAM) {
        return Ok(Vec::new());
    }
    let mut streams = storages.read_tree(root, root)?;
    let mut kept_count = 0_u32;
    for storage in storages.list_storages(root, "__attach") {
        let Some(attachment) = read_attached_item(&mut storages, &storage)? else {
            kept_count += 1;
            continue;
        };
        attachments.push(attachment);
        streams.retain(|path, _| !root.join(path).starts_with(&storage));
    }
    // The header has the number of attachments here (MS-OXMSG, section 2.4.1.1).
    if let Some(count) =
        streams.get_mut(Path::new(PROPERTIES_STREAM)).and_then(|bytes| bytes.get_mut(20..24))
    {
        count.copy_from_slice(&kept_count.to_le_bytes());
    }
    if attachments.is_empty() { Ok(Vec::new()) } else { build_compound_file(&streams) }
}
