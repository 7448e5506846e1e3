//! Hashes that the copies of a message share. Member IDs and records store them.

use std::path::Path;

use sealdex_text::DuplicateKey;

use super::envelope::unescape_sender;
use super::headers::{find_header_date, split_headers};
use super::outlook::{PROPERTIES_STREAM, RECIPIENT_TYPE, TIME, convert_file_time, find_number};
use super::strip_emlx_framing;
use crate::format::Format;
use crate::mail_syntax::{get_header_name, split_lines, strip_envelope};
use crate::plain_text::normalize_lines;
use crate::storage::Storages;

/// With the body, these identify a message. Mail programs rewrite others, such as `Status`.
const AUTHOR_HEADERS: [&str; 8] =
    ["message-id", "date", "from", "sender", "to", "cc", "bcc", "subject"];
/// These tell its deliveries apart.
const DELIVERY_HEADERS: [&str; 2] = ["received", "delivered-to"];
/// The starts of the names of the further headers that name people or say how the body is read.
const CONTENT_PREFIXES: [&str; 10] = [
    "content-disposition",
    "content-transfer-encoding",
    "content-type",
    "reply-to",
    "resent-",
    "x-bcc",
    "x-cc",
    "x-from",
    "x-ms-exchange-organization-bcc",
    "x-to",
];
/// The starts of the names of the headers that servers and mail programs add.
const TRANSPORT_PREFIXES: [&str; 12] = [
    "arc-",
    "authentication-results",
    "content-length",
    "deliver",
    "dkim-",
    "envelope-",
    "lines",
    "list-",
    "received",
    "return-path",
    "status",
    "x-",
];
/// In an Outlook item and in those attached to it: the class, the subject, the sender, the recipients,
/// the bodies, the message ID, and the bytes and names of the attachments.
const AUTHOR_PROPERTIES: [&str; 12] = [
    "001A", "0037", "0C1F", "0E02", "0E03", "0E04", "1000", "1009", "1013", "1035", "3701", "3707",
];
/// The starts of the classes of the Outlook items that are sent: mail, posts, invitations and reports.
const MAIL_CLASSES: [&[u8]; 4] = [b"ipm.note", b"ipm.post", b"ipm.schedule", b"report."];
const PROPERTY_PREFIX: &str = "__substg1.0_";

/// Returns `line` without its leading `>`.
pub(crate) fn strip_quoting(line: &[u8]) -> &[u8] {
    &line[line.iter().take_while(|&&byte| byte == b'>').count()..]
}

/// Returns the hash of one delivery of a message, which its key in a mailbox has.
pub(crate) fn hash_delivery(header_bytes: &[u8], body: &[u8]) -> blake3::Hash {
    let names = [&AUTHOR_HEADERS[..], &DELIVERY_HEADERS].concat();
    let headers =
        list_headers(header_bytes, get_header_name).into_iter().filter_map(|(name, value)| {
            Some((names.iter().position(|known| *known == name)?, name, value))
        });
    let mut headers = Vec::from_iter(headers);
    headers.sort();
    hash_message(headers.into_iter().map(|(_, name, value)| (name, value)), body)
}

/// Returns the MIME message that the extraction reads in `bytes`, unless that is all of them: it may
/// have a byte order mark, be in UTF-16, or have the framing of an EMLX file.
pub(crate) fn unwrap_message(bytes: &[u8], format: Format) -> Option<Vec<u8>> {
    let is_mime = matches!(format, Format::Email | Format::EmailOrMbox);
    let normalized = normalize_lines(is_mime.then_some(bytes)?).ok()?;
    let message = strip_emlx_framing(normalized.trim_ascii_start());
    (message != bytes.trim_ascii_start()).then(|| message.to_vec())
}

/// Returns the key of all deliveries of the message in `bytes`, or `None` if only equal bytes are a copy.
pub(crate) fn compute_duplicate_key(bytes: &[u8], format: Format) -> Option<DuplicateKey> {
    let hash = match format {
        Format::Email | Format::EmailOrMbox => hash_mime_message(bytes)
            .or_else(|| hash_mime_message(&unwrap_message(bytes, format)?))?,
        Format::Compound => hash_outlook_message(bytes)?,
        _ => return None,
    };
    hash.as_bytes().first_chunk().copied()
}

/// Returns the key that the message in `bytes` shares with its edited versions, and with its conversions
/// between MIME and Outlook: a hash of its message ID and the minute of sending, since IDs can recur.
pub(crate) fn compute_version_key(bytes: &[u8], format: Format) -> Option<DuplicateKey> {
    let (mut id, date) = match format {
        Format::Email | Format::EmailOrMbox => {
            let message = unwrap_message(bytes, format);
            let (header_bytes, _) =
                split_headers(strip_envelope(message.as_deref().unwrap_or(bytes)).1);
            let (_, id) = list_headers(header_bytes, get_field_name)
                .into_iter()
                .find(|(name, _)| name == "message-id")?;
            (id, find_header_date(header_bytes).map(|date| date.time))
        }
        Format::Compound => {
            let (mut storages, root) = (Storages::open(bytes).ok()?, Path::new("/"));
            let properties = storages.read_stream(root, PROPERTIES_STREAM).ok()??;
            (read_outlook_id(&mut storages)?, find_number(&properties, TIME).map(convert_file_time))
        }
        _ => return None,
    };
    id.retain(|byte| byte.is_ascii_graphic() && !b":<>".contains(byte));
    let minute = date.map_or(0, |date| date.to_timestamp().div_euclid(60));
    let mut hasher = blake3::Hasher::new_derive_key("sealdex message version");
    let hash = hasher.update(&minute.to_le_bytes()).update(&id).finalize();
    hash.as_bytes().first_chunk().copied().filter(|_| !id.is_empty())
}

/// Returns the stream with the message ID of an Outlook item.
fn read_outlook_id(storages: &mut Storages) -> Option<Vec<u8>> {
    ["1035001E", "1035001F"].into_iter().find_map(|tag| {
        let id = storages.read_stream(Path::new("/"), &[PROPERTY_PREFIX, tag].concat());
        id.ok().flatten().filter(|id| id.len() > 2)
    })
}

/// Without a message ID, any header that is not known to be from the transport may be content.
fn hash_mime_message(bytes: &[u8]) -> Option<blake3::Hash> {
    let message = unescape_sender(strip_envelope(bytes).1);
    let (header_bytes, body) = split_headers(&message);
    // Only text that `list_headers` reads may be left out of the hash.
    let is_header = |line: &[u8]| get_field_name(line).is_some() || matches!(line[0], b' ' | b'\t');
    let mut headers = list_headers(header_bytes, get_field_name);
    let has_id = headers.iter().any(|(name, value)| name == "message-id" && value != b":");
    headers.retain(|(name, _)| {
        let has_prefix = |prefixes: &[&str]| prefixes.iter().any(|prefix| name.starts_with(prefix));
        AUTHOR_HEADERS.contains(&name.as_str())
            || has_prefix(&CONTENT_PREFIXES)
            || !has_id && !has_prefix(&TRANSPORT_PREFIXES)
    });
    headers.sort();
    let is_message = split_lines(header_bytes).all(is_header) && !headers.is_empty();
    is_message.then(|| hash_message(headers.into_iter(), body))
}

/// Like [`get_header_name`], with every character that RFC 5322 allows. The keys of stored members
/// depend on that function.
fn get_field_name(line: &[u8]) -> Option<&[u8]> {
    let name = line[..memchr::memchr(b':', line)?].trim_ascii_end();
    name.iter().all(u8::is_ascii_graphic).then_some(name)
}

/// Returns the lowercase name of each header, and the rest of it without white space.
fn list_headers(
    header_bytes: &[u8],
    get_name: fn(&[u8]) -> Option<&[u8]>,
) -> Vec<(String, Vec<u8>)> {
    let mut headers = Vec::new();
    for mut line in split_lines(header_bytes) {
        if let Some(name) = get_name(line) {
            headers.push((String::from_utf8_lossy(name).to_ascii_lowercase(), Vec::new()));
            line = &line[name.len()..];
        }
        if let Some((_, value)) = headers.last_mut() {
            value.extend(line.iter().filter(|byte| !byte.is_ascii_whitespace()));
        }
    }
    headers
}

/// Ignores line ends, escapes of `From ` and empty lines.
fn hash_message(headers: impl Iterator<Item = (String, Vec<u8>)>, body: &[u8]) -> blake3::Hash {
    let mut canonical = Vec::with_capacity(body.len());
    for (name, value) in headers {
        canonical.extend([name.as_bytes(), &value, b"\n"].concat());
    }
    for line in split_lines(body).map(<[u8]>::trim_ascii_end).filter(|line| !line.is_empty()) {
        let is_escaped = strip_quoting(line).starts_with(b"From");
        canonical.push(b'\n');
        canonical.extend(if is_escaped { strip_quoting(line) } else { line });
    }
    blake3::hash(&canonical)
}

/// Returns `None` for an item without a message ID, and for one such as a contact or an appointment,
/// whose content is in other properties.
fn hash_outlook_message(bytes: &[u8]) -> Option<blake3::Hash> {
    let (mut storages, root) = (Storages::open(bytes).ok()?, Path::new("/"));
    read_outlook_id(&mut storages)?;
    let streams = storages.read_tree(root, root).ok()?;
    let read_text = |storage: &Path, identifier: &str| {
        let name = |kind| storage.join([PROPERTY_PREFIX, identifier, kind].concat());
        let bytes = streams.get(&name("001F")).or(streams.get(&name("001E")));
        Vec::from_iter(
            bytes.into_iter().flatten().filter(|&&byte| byte != 0).map(u8::to_ascii_lowercase),
        )
    };
    let class = read_text(Path::new(""), "001A");
    if !(class.is_empty() || MAIL_CLASSES.iter().any(|prefix| class.starts_with(prefix))) {
        return None;
    }
    let mut hasher = blake3::Hasher::new_derive_key("sealdex Outlook message");
    // Only a row of the table has a blind recipient if the item lacks the list of their names.
    let lacks_list = read_text(Path::new(""), "0E02").is_empty();
    for (path, properties) in
        streams.iter().filter(|(path, _)| lacks_list && path.ends_with(PROPERTIES_STREAM))
    {
        let row = path.parent().filter(|row| row.to_string_lossy().starts_with("__recip"));
        let is_blind =
            find_number(properties, &[RECIPIENT_TYPE]).is_some_and(|kind| kind & 0xf == 3);
        if let Some(row) = row.filter(|_| is_blind) {
            for identifier in ["3001", "3003", "39FE"] {
                hasher.update(blake3::hash(&read_text(row, identifier)).as_bytes());
            }
        }
    }
    let sending_time = find_number(streams.get(Path::new(PROPERTIES_STREAM))?, &TIME[..1]);
    hasher.update(&sending_time.unwrap_or(0).to_le_bytes());
    for (path, stream) in &streams {
        let path = path.to_string_lossy();
        // The streams of an embedded object are below its property.
        let tag = path.rsplit_once(PROPERTY_PREFIX).and_then(|(_, rest)| rest.get(..4));
        if tag.is_some_and(|tag| AUTHOR_PROPERTIES.contains(&tag))
            && !path.ends_with(PROPERTIES_STREAM)
            && !path.starts_with("__nameid")
        {
            hasher.update(path.as_bytes()).update(blake3::hash(stream).as_bytes());
        }
    }
    Some(hasher.finalize())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::build_compound_file;

    #[test]
    fn only_the_transport_may_differ_between_duplicates() {
        let compute_key =
            |text: &str| compute_duplicate_key(text.as_bytes(), Format::Email).unwrap();
        for id in ["", "Message-ID: <1@a>\n"] {
            let message = format!("{id}From: a@a\nSubject: the lease\n\nFrom now on\nyes\n");
            for (old, new, is_duplicate) in [
                ("From: a", "Received: by b\n\tfor c\nX-Spam: 1\nStatus: RO\nFROM: a", true),
                ("Subject", "X-It'S(C): 1\nSubject", true),
                ("\n", "\r\n", true),
                ("the lease", "the\n lease", true),
                ("From now", ">From now", true),
                ("Subject", "Amount: 5\nSubject", !id.is_empty()),
                ("Subject", "Bcc: b@b\nSubject", false),
                ("Subject", "X-Bcc: b@b\nSubject", false),
                ("Subject", "Resent-To: b@b\nSubject", false),
                ("Subject", "Content-Transfer-Encoding: base64\nSubject", false),
                ("lease", "rent", false),
                ("yes", "no", false),
            ] {
                let copy = message.replace(old, new);
                assert_eq!(compute_key(&copy) == compute_key(&message), is_duplicate, "{copy}");
            }
        }
    }

    #[test]
    fn wrapped_message_has_the_keys_of_the_plain_one() {
        let message = "Message-ID: <1@a>\nFrom: a@a\nDate: 4 Mar 2031 10:00 +0000\n\nyes\n";
        let compute_keys = |bytes: &[u8]| {
            (compute_duplicate_key(bytes, Format::Email), compute_version_key(bytes, Format::Email))
        };
        let expected = compute_keys(message.as_bytes());
        assert!(expected.0.is_some() && expected.1.is_some());
        let with_mark = format!("\u{feff}{message}");
        for wrapped in [
            with_mark.encode_utf16().flat_map(u16::to_le_bytes).collect(),
            with_mark.into_bytes(),
            format!("{}  \n{message}<?xml?><plist></plist>\n", message.len()).into_bytes(),
        ] {
            assert_eq!(compute_keys(&wrapped), expected, "{wrapped:?}");
        }
    }

    #[test]
    fn outlook_message_needs_an_id_and_ignores_its_transport_headers() {
        let compute_key = |properties: &[(&str, &str)]| {
            let streams = properties.iter().map(|(tag, value)| {
                ([PROPERTY_PREFIX, tag].concat().into(), value.as_bytes().to_vec())
            });
            let streams = streams.chain([(PROPERTIES_STREAM.into(), vec![0; 32])]).collect();
            compute_duplicate_key(&build_compound_file(&streams).unwrap(), Format::Compound)
        };
        let (id, body) = (("1035001E", "<1@a>"), ("1000001E", "yes"));
        assert_eq!(compute_key(&[body]), None);
        let key = compute_key(&[id, body]);
        assert!(key.is_some());
        assert_eq!(compute_key(&[id, body, ("007D001E", "Received: by b")]), key);
        assert_ne!(compute_key(&[id, ("1000001E", "no")]), key);
        assert_eq!(compute_key(&[id, body, ("001A001E", "IPM.Appointment")]), None);
    }
}
