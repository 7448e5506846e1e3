//! The hashes by which a file is recognized in another form, and those of the files in it.

use std::io::Cursor;
use std::path::Path;

use flate2::read::MultiGzDecoder;
use mail_parser::MimeHeaders;
use sealdex_text::DuplicateKey;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use zip::ZipArchive;

use super::attachments::{Attachment, read_attached_item, split_attachments};
use super::keys::get_file_name;
use super::mailbox::{convert_message, read_messages};
use crate::archive::{is_user_file, list_member_names};
use crate::error::Result;
use crate::format::Format;
use crate::limits::{
    MAX_DECOMPRESSED_BYTES, MAX_FINGERPRINTED_PARTS, MAX_MEMBER_BYTES, MAX_NESTING_DEPTH,
    MIN_PART_BYTES, PART_BYTES_PER_FILE_BYTE,
};
use crate::mail::body::list_uuencoded_files;
use crate::mail::headers::{decode_headers, parse_headers, split_headers};
use crate::mail::identity::{compute_duplicate_key, compute_version_key, unwrap_message};
use crate::mail::mime::{decode_body, find_parts, get_default_type, get_media_type, get_parameter};
use crate::mail::outlook::ATTACHED_BYTES_STREAM;
use crate::mail_syntax::{has_mail_headers, strip_envelope};
use crate::office::package::{detect_format, open_member};
use crate::output::read_limited;
use crate::pst::PstReader;
use crate::storage::Storages;

/// All that identifies one file. Two files are equal if they share a content hash or a message key.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Fingerprints {
    /// Its file name.
    pub name: String,
    /// The SHA-256 of its bytes, and of each other form in which it may be stored.
    pub content_hashes: Vec<[u8; 32]>,
    /// The duplicate keys of a message: stored whole, and stored without its attachments.
    pub message_keys: Vec<DuplicateKey>,
    /// What a message shares with its edited versions and its conversions, which are not equal to it.
    pub version_key: Option<DuplicateKey>,
}

/// Identifies a message together with its attachments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FamilyHash {
    message_key: DuplicateKey,
    /// That of the paths and bytes of the attachments.
    attachment_hash: [u8; 32],
}

impl FamilyHash {
    /// `remainder` is the message `name` without its `attachments`.
    pub(super) fn compute(name: &str, remainder: &[u8], attachments: &[Attachment]) -> Self {
        let digests = attachments.iter().map(|next| (&next.name, hash_bytes(&next.content)));
        let encoded = postcard::to_stdvec(&Vec::from_iter(digests)).expect("it is serializable");
        let message_key = compute_duplicate_key(remainder, Format::detect(remainder, name))
            .unwrap_or_else(|| *hash_bytes(remainder).first_chunk().expect("32 bytes"));
        Self { message_key, attachment_hash: blake3::hash(&encoded).into() }
    }

    /// Returns the duplicate key of the member whose key adds `key_suffix` to the message's. Only
    /// the same member of an equal family shares it, so no family loses a part. Records store it.
    pub fn derive_duplicate_key(&self, key_suffix: &str) -> DuplicateKey {
        let mut hasher = blake3::Hasher::new_derive_key("sealdex family member");
        hasher.update(&self.message_key).update(&self.attachment_hash);
        *hasher.update(key_suffix.as_bytes()).finalize().as_bytes().first_chunk().expect("32 bytes")
    }
}

fn hash_bytes(bytes: &[u8]) -> [u8; 32] {
    Sha256::digest(bytes).into()
}

impl Fingerprints {
    /// Returns those of the file at `path` with `bytes`.
    pub(super) fn compute(path: &str, bytes: &[u8]) -> Self {
        let is_message = Format::detect(bytes, path).may_be_message();
        let split = is_message.then(|| split_attachments(bytes)).flatten();
        let family = split.as_ref().map(|(remainder, attachments)| {
            (&remainder[..], FamilyHash::compute(path, remainder, attachments))
        });
        Self::compute_with_family(path, bytes, family)
    }

    /// Adds the fingerprints of `message`, which is the result of [`unwrap_message`].
    fn add_unwrapped_message(&mut self, path: &str, message: &[u8]) {
        self.content_hashes.push(hash_bytes(message));
        if let Some((remainder, attachments)) = split_attachments(message) {
            let family_hash = FamilyHash::compute(path, &remainder, &attachments);
            self.content_hashes.push(hash_bytes(&remainder));
            self.message_keys.push(family_hash.derive_duplicate_key(""));
        }
    }

    /// Like [`Self::compute`]. `family` has the bytes without the attachments, if there are any.
    pub(super) fn compute_with_family(
        path: &str,
        bytes: &[u8],
        family: Option<(&[u8], FamilyHash)>,
    ) -> Self {
        let format = Format::detect(bytes, path);
        let mut fingerprints = Self {
            name: get_file_name(path),
            content_hashes: vec![hash_bytes(bytes)],
            message_keys: Vec::from_iter(compute_duplicate_key(bytes, format)),
            version_key: compute_version_key(bytes, format),
        };
        if let Some((remainder, family_hash)) = family {
            fingerprints.content_hashes.push(hash_bytes(remainder));
            fingerprints.message_keys.push(family_hash.derive_duplicate_key(""));
        }
        if let Some(message) = unwrap_message(bytes, format) {
            fingerprints.add_unwrapped_message(path, &message);
        }
        fingerprints
    }

    /// Like [`Self::compute`], for a file in a message. Mail converts the line ends of a text.
    pub(super) fn compute_attached(path: &str, bytes: &[u8]) -> Self {
        let mut fingerprints = Self::compute(path, bytes);
        let is_text = Format::detect(bytes, path).is_textual();
        for line_end in [&b"\n"[..], b"\r\n"].into_iter().filter(|_| is_text) {
            let mut hasher = Sha256::new();
            for line in bytes.split_inclusive(|&byte| byte == b'\n') {
                match line.strip_suffix(b"\r\n").or(line.strip_suffix(b"\n")) {
                    Some(text) => [text, line_end].iter().for_each(|next| hasher.update(next)),
                    None => hasher.update(line),
                }
            }
            let hash = hasher.finalize().into();
            if !fingerprints.content_hashes.contains(&hash) {
                fingerprints.content_hashes.push(hash);
            }
        }
        fingerprints
    }
}

/// Returns the fingerprints of the files in the file at `path` with `bytes`, at any depth: all
/// decoded parts but the text of a message, and the entries of archives and mailboxes.
pub(super) fn list_parts(path: &str, bytes: &[u8]) -> Vec<Fingerprints> {
    let allowance = MIN_PART_BYTES + PART_BYTES_PER_FILE_BYTE * bytes.len() as u64;
    let mut finder = PartFinder {
        parts: Vec::new(),
        remaining_bytes: allowance.min(MAX_DECOMPRESSED_BYTES),
        depth: 0,
    };
    finder.add_parts(path, bytes);
    finder.parts
}

struct PartFinder {
    parts: Vec<Fingerprints>,
    /// How many further bytes may be decompressed.
    remaining_bytes: u64,
    depth: usize,
}

impl PartFinder {
    fn add_file(&mut self, name: &str, bytes: &[u8]) {
        if bytes.is_empty() || self.parts.len() >= MAX_FINGERPRINTED_PARTS {
            return;
        }
        self.parts.push(Fingerprints::compute_attached(name, bytes));
        self.add_parts(name, bytes);
    }

    /// Keeps the parts that precede any damage, which the extraction of the file reports.
    fn add_parts(&mut self, name: &str, bytes: &[u8]) {
        if self.depth >= MAX_NESTING_DEPTH {
            return;
        }
        self.depth += 1;
        let format = Format::detect(bytes, name);
        let message = unwrap_message(bytes, format);
        let bytes = message.as_deref().unwrap_or(bytes);
        _ = match format {
            // Outlook keeps all of a signed message in an attachment that has only MIME headers.
            format
                if format.is_textual()
                    && format != Format::Mbox
                    && has_mail_headers(strip_envelope(bytes).1, 1)
                    || format == Format::Email =>
            {
                self.add_entity(strip_envelope(bytes).1, "text/plain", 0)
            }
            Format::Compound => self.add_outlook_attachments(bytes),
            Format::Zip => self.add_zip_entries(bytes),
            Format::Gzip => {
                let name = name.rsplit_once('.').map_or(name, |(stem, _)| stem);
                self.add_compressed_file(name, MultiGzDecoder::new(bytes))
            }
            Format::Mbox => read_messages(bytes, |section, _| {
                let (name, message) = convert_message(section);
                self.add_file(&name, &message);
                Ok(())
            }),
            Format::Pst => PstReader::open(Cursor::new(bytes)).map(|items| {
                items.flatten().for_each(|item| self.add_file("item.msg", &item.bytes))
            }),
            _ => Ok(()),
        };
        self.depth -= 1;
    }

    /// `level` counts the multiparts around `entity`.
    fn add_entity(&mut self, entity: &[u8], default_type: &str, level: usize) -> Result {
        let (header_bytes, body) = split_headers(entity);
        let header_text = decode_headers(header_bytes, |_, _, _| {})?;
        let headers = parse_headers(&header_text).filter(|headers| !headers.parts.is_empty());
        let Some(headers) = headers else {
            match default_type {
                "message/rfc822" => self.add_file("attachment.eml", body),
                _ => self.add_uuencoded_files(body),
            }
            return Ok(());
        };
        let media_type = get_media_type(&headers, default_type);
        let (content, _) = decode_body(&headers, body);
        let name = headers.attachment_name().unwrap_or_default();
        let is_declared = headers.content_disposition().is_some_and(|value| value.is_attachment());
        if media_type.starts_with("multipart/") {
            let (parts, _) = find_parts(&content, get_parameter(&headers, "boundary"));
            for part in parts.into_iter().filter(|_| level < MAX_NESTING_DEPTH) {
                _ = self.add_entity(&content[part], get_default_type(&media_type), level + 1);
            }
        } else if ["message/rfc822", "message/global"].contains(&&*media_type) {
            self.add_file(&format!("{}.eml", name.trim_end_matches(".eml")), &content);
        } else if media_type.starts_with("text/") && name.is_empty() && !is_declared {
            self.add_uuencoded_files(&content);
        } else {
            self.add_file(name, &content);
        }
        Ok(())
    }

    fn add_uuencoded_files(&mut self, body: &[u8]) {
        for (_, name, content) in list_uuencoded_files(&String::from_utf8_lossy(body)) {
            self.add_file(name, &content);
        }
    }

    fn add_outlook_attachments(&mut self, bytes: &[u8]) -> Result {
        let mut storages = Storages::open(bytes)?;
        for storage in storages.list_storages(Path::new("/"), "__attach") {
            if let Ok(Some(Attachment { name, content, .. })) =
                read_attached_item(&mut storages, &storage)
            {
                self.add_file(&name, &content);
            } else if let Ok(Some(picture)) = storages.read_stream(&storage, ATTACHED_BYTES_STREAM)
            {
                self.add_file("", &picture);
            }
        }
        Ok(())
    }

    fn add_zip_entries(&mut self, bytes: &[u8]) -> Result {
        let Ok(mut archive) = ZipArchive::new(Cursor::new(bytes)) else { return Ok(()) };
        let (names, _) = list_member_names(&mut archive)?;
        if detect_format(&mut archive, &names).is_some() {
            return Ok(());
        }
        let mut entries = Vec::from_iter(names.iter().enumerate());
        entries.retain(|(_, name)| is_user_file(name));
        // One large entry must not use up the allowance of the others.
        entries.sort_by_cached_key(|&(index, _)| {
            archive.by_index_raw(index).map(|next| next.size()).ok()
        });
        for (index, name) in entries {
            _ = open_member(&mut archive, index)
                .and_then(|entry| self.add_compressed_file(name, entry));
        }
        Ok(())
    }

    fn add_compressed_file(&mut self, name: &str, decoder: impl std::io::Read) -> Result {
        let mut bytes = Vec::new();
        let result = read_limited(decoder, self.remaining_bytes.min(MAX_MEMBER_BYTES), &mut bytes);
        self.remaining_bytes = self.remaining_bytes.saturating_sub(bytes.len() as u64);
        self.add_file(name, &bytes);
        result
    }
}
