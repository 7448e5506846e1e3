//! The rows that record drives and their files (`journal/decisions/drives/file-entries.md`).

use bytes::{Buf, Bytes};
use sealdex_api::{
    ContentDigest, EntryKey, FileState, FileStatus, MEMBER_ROOT, MESSAGE_ROOT, PathDigest,
    UPLOAD_ROOT, digest_path, hash_labels, hash_text,
};
use sealdex_protocol::codec;
use sealdex_scheme::keys::{DocumentHash, LookupKeys};
use sealdex_text::DuplicateKey;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::document::BodyKind;
use crate::record::Record;
use crate::snapshot::{Row, RowTerm, RowView};

/// The first byte of a row's key.
#[derive(Clone, Copy)]
pub(crate) enum RowKind {
    FileEntry = 1,
    /// Two hashes that a release before file entries recorded.
    Fingerprint = 2,
    Drive = 3,
    /// The rows that say which documents have their entries.
    Adoption = 4,
    SavedSearch = 5,
    /// The digests of the matches that the owner of a saved search has seen.
    SeenMatches = 6,
}

impl RowKind {
    pub fn build_key(self, rest: &[u8]) -> Vec<u8> {
        [&[self as u8], rest].concat()
    }

    pub fn build_row(self, rest: &[u8], value: &impl Serialize) -> Row {
        let value = Some(codec::encode(value).into());
        Row { key: self.build_key(rest).into(), terms: Vec::new(), value }
    }

    pub fn contains_row(self, row: &Row) -> bool {
        row.key[0] == self as u8
    }
}

pub(crate) fn build_removal(key: impl Into<Bytes>) -> Row {
    Row { key: key.into(), terms: Vec::new(), value: None }
}

pub(crate) fn decode_value<T: DeserializeOwned>(row: &Row) -> T {
    let value = row.value.as_deref().unwrap_or_default();
    codec::decode(value).expect("a row is well-formed: it was encoded here or authenticated")
}

/// A digest by which entries can be found, besides their paths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum EntryAttribute {
    /// [`ContentDigest::get_prefix`].
    Content(u64),
    /// [`FileState::birth_time`].
    BirthTime(u64),
    /// The last component of the path.
    Name(u64),
    /// [`EntryKey::id_hash`].
    Id(u64),
}

impl EntryAttribute {
    pub(crate) fn to_term(self) -> RowTerm {
        let (kind, digest) = match self {
            Self::Content(digest) => (0, digest),
            Self::BirthTime(digest) => (1, digest),
            Self::Name(digest) => (2, digest),
            Self::Id(digest) => (3, digest),
        };
        (digest ^ kind).to_be_bytes()
    }
}

#[derive(Clone, PartialEq)]
pub(crate) struct StoredEntry {
    pub key: EntryKey,
    /// `None` once the document is known to be gone, because another one may take its ID.
    pub document: Option<DocumentHash>,
    pub state: FileState,
    pub label_hashes: Vec<u64>,
}

impl StoredEntry {
    /// Returns the entry of `record` in the default state, if it has a source.
    pub fn from_record(keys: &LookupKeys, record: &Record) -> Option<Self> {
        let details = record.get_details().filter(|_| !record.get_role().is_deleted())?;
        let key = EntryKey {
            path: digest_path(details.source?),
            content: ContentDigest::from_sha256(&hex::encode(details.content_hash?)),
            id_hash: hash_text(&record.get_id()),
        };
        let document = Some(keys.hash_document_id(record.get_header().id));
        let label_hashes = hash_labels(details.labels);
        Some(Self { key, document, state: FileState::default(), label_hashes })
    }

    /// Returns the key of the entry with the labels of `record`, if that has neither a source nor a container.
    pub fn build_upload_key(record: &Record) -> Option<EntryKey> {
        let details = record.get_details().filter(|details| details.source.is_none())?;
        let content_hash = details.content_hash.filter(|_| record.get_container_id().is_none())?;
        let path = digest_path(&format!("{UPLOAD_ROOT}/{:016x}", hash_text(&record.get_id())));
        Some(EntryKey {
            path,
            content: ContentDigest::from_sha256(&hex::encode(content_hash)),
            id_hash: 0,
        })
    }

    /// Returns the entries by which a copy finds the labels and the deletion of `record`, besides that
    /// of a source or a member. They derive from the record alone, so a put need not read them.
    ///
    /// A file without a source has one with its labels. Its deletion is not recorded, because servers
    /// would see the get that this takes. A message has one for each of its keys, which leads to the
    /// entries of its bytes.
    pub fn list_fingerprints(keys: &LookupKeys, record: &Record) -> Vec<Self> {
        let Some(details) = record.get_details() else { return Vec::new() };
        let relation = details.relation.unwrap_or_default();
        let is_file = matches!(record.get_kind(), BodyKind::File { .. });
        let content_hash = details.content_hash.filter(|_| is_file && !relation.role.is_deleted());
        let Some(content_hash) = content_hash else { return Vec::new() };
        let content = ContentDigest::from_sha256(&hex::encode(content_hash));
        let state = FileState { status: FileStatus::Retired, ..FileState::default() };
        let mut entries = Vec::new();
        if let Some(key) = Self::build_upload_key(record) {
            let label_hashes = hash_labels(details.labels);
            entries.extend((!label_hashes.is_empty()).then_some(Self {
                key,
                document: None,
                state,
                label_hashes,
            }));
        }
        entries.extend(record.list_message_keys().iter().map(|message_key| Self {
            key: EntryKey {
                path: digest_message_path(message_key),
                content: invert_digest(content),
                id_hash: 0,
            },
            document: Some(keys.hash_document_id(record.get_header().id)),
            state,
            label_hashes: Vec::new(),
        }));
        entries
    }

    pub fn from_row(row: &Row) -> Self {
        let (document, state, labels): ([u8; 16], _, Vec<[u8; 8]>) = decode_value(row);
        let (mut rest, mut path) = (row.key.slice(1..), Vec::new());
        while rest.get_u8() == 1 {
            path.push(rest.get_u64());
        }
        let content = ContentDigest(rest.get_u128().to_be_bytes());
        Self {
            key: EntryKey { path, content, id_hash: rest.get_u64() },
            document: Some(DocumentHash(u128::from_le_bytes(document))).filter(|hash| hash.0 != 0),
            state,
            label_hashes: labels.into_iter().map(u64::from_le_bytes).collect(),
        }
    }

    pub fn to_row(&self) -> Row {
        let document = self.document.map_or(0, |hash| hash.0).to_le_bytes();
        let labels = Vec::from_iter(self.label_hashes.iter().map(|hash| hash.to_le_bytes()));
        Row {
            key: encode_entry_key(&self.key).into(),
            terms: self.iter_attributes().map(EntryAttribute::to_term).collect(),
            value: Some(codec::encode(&(document, self.state, labels)).into()),
        }
    }

    fn iter_attributes(&self) -> impl Iterator<Item = EntryAttribute> {
        let EntryKey { ref path, content, id_hash } = self.key;
        let attributes = [
            Some(EntryAttribute::Content(content.get_prefix())),
            (self.state.birth_time != 0)
                .then_some(EntryAttribute::BirthTime(self.state.birth_time)),
            path.last().copied().map(EntryAttribute::Name),
            (id_hash != 0).then_some(EntryAttribute::Id(id_hash)),
        ];
        attributes.into_iter().flatten()
    }
}

/// Returns the day and the hash of a message's identity from the `key` that a mailbox has given it,
/// such as `2031-03-04-9f2c41d07a3b5e68 (2).eml`. Any other name says nothing about the content.
pub(crate) fn parse_message_name(key: &str) -> Option<&str> {
    let name = key.rsplit('/').next()?;
    let name = name.strip_suffix(".eml").or(name.strip_suffix(".msg"))?.split(" (").next()?;
    let (day, hash) = name.rsplit_once('-')?;
    let has_shape = |text: &str, shape: &str, is_digit: fn(&u8) -> bool| {
        text.bytes().map(|byte| if is_digit(&byte) { b'0' } else { byte }).eq(shape.bytes())
    };
    let is_day = day == "undated" || has_shape(day, "0000-00-00", u8::is_ascii_digit);
    (is_day && has_shape(hash, "0000000000000000", u8::is_ascii_hexdigit)).then_some(name)
}

/// Returns the path of the entries of the member with `key` and the hexadecimal `sha256`.
pub(crate) fn digest_member_path(key: &str, sha256: &str) -> PathDigest {
    digest_path(&format!("{MEMBER_ROOT}/{}", parse_message_name(key).unwrap_or(sha256)))
}

/// Returns the path of the entries that name the stored forms of the message with `key`.
pub(crate) fn digest_message_path(key: &DuplicateKey) -> PathDigest {
    digest_path(&format!("{MESSAGE_ROOT}/{}", hex::encode(key)))
}

/// Returns the path of the entries that name the bytes which were deleted under the member ID `id`.
pub(crate) fn digest_deletion_path(id: &str) -> PathDigest {
    digest_path(&format!("{MESSAGE_ROOT}/deleted {:016x}", hash_text(id)))
}

/// Converts the digest of some bytes to and from that in an entry that only names them, which is no evidence about
/// them, and which a lookup of them must not return.
pub(crate) fn invert_digest(content: ContentDigest) -> ContentDigest {
    ContentDigest(content.0.map(|byte| !byte))
}

/// Returns the start of the keys of all entries at or below `path`.
pub(crate) fn encode_path_prefix(path: &[u64]) -> Vec<u8> {
    let components = path.iter().flat_map(|digest| [1].into_iter().chain(digest.to_be_bytes()));
    RowKind::FileEntry.build_key(&Vec::from_iter(components))
}

/// The results have the order of their keys.
pub(crate) fn encode_entry_key(key: &EntryKey) -> Vec<u8> {
    [&encode_path_prefix(&key.path)[..], &[0], &key.content.0, &key.id_hash.to_be_bytes()].concat()
}

/// Returns the row of the fingerprint with `halves`, which its second half finds like bytes.
pub(crate) fn build_fingerprint_row(halves: [u64; 2]) -> Row {
    let row = RowKind::Fingerprint.build_row(halves.map(u64::to_be_bytes).as_flattened(), &());
    Row { terms: vec![EntryAttribute::Content(halves[1]).to_term()], ..row }
}

pub(crate) fn decode_fingerprint(row: &Row) -> [u64; 2] {
    let mut rest = &row.key[1..];
    [rest.get_u64(), rest.get_u64()]
}

impl RowView {
    pub(crate) fn get_entry(&self, key: &EntryKey) -> Option<StoredEntry> {
        self.get_row(&encode_entry_key(key)).as_ref().map(StoredEntry::from_row)
    }

    pub(crate) fn iter_entries(
        &self,
        attribute: EntryAttribute,
    ) -> impl Iterator<Item = StoredEntry> {
        self.iter_term_rows(attribute.to_term())
            .filter(|row| RowKind::FileEntry.contains_row(row))
            .map(|row| StoredEntry::from_row(&row))
            .filter(move |entry| entry.iter_attributes().any(|own| own == attribute))
    }

    /// Iterates over the other entries that name the document of `entry`.
    pub(crate) fn iter_former_entries(
        &self,
        entry: &StoredEntry,
    ) -> impl Iterator<Item = StoredEntry> {
        self.iter_entries(EntryAttribute::Id(entry.key.id_hash))
            .filter(|other| other.document == entry.document && other.key != entry.key)
    }

    /// Iterates over the fingerprints whose first half is `first`.
    pub(crate) fn iter_fingerprint_rows(&self, first: u64) -> impl Iterator<Item = Row> {
        self.iter_range(RowKind::Fingerprint.build_key(&first.to_be_bytes()), &[])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `FileState` is also a body of the HTTP API, where a new field would look harmless.
    #[test]
    fn stored_form_is_pinned() {
        let state = FileState {
            stamp: 1,
            birth_time: 2,
            modification_time: 3,
            listing_depth: 4,
            status: FileStatus::Retired,
            allows_copies: true,
            is_rename_pending: false,
            has_moved: true,
            is_refused: false,
        };
        let key = EntryKey { path: vec![5], content: ContentDigest([6; 16]), id_hash: 7 };
        let entry =
            StoredEntry { key, document: Some(DocumentHash(8)), state, label_hashes: vec![9] };
        let row = entry.to_row();
        assert_eq!(
            hex::encode(&row.key),
            "0101000000000000000500060606060606060606060606060606060000000000000007"
        );
        assert_eq!(
            hex::encode(row.value.as_ref().unwrap()),
            "08000000000000000000000000000000010203040301000100010900000000000000"
        );
        assert!(StoredEntry::from_row(&row) == entry);
    }
}
