//! The Concordance load file (DAT) of a production, and the paths in its archive.
//!
//! It goes to another party, so it has no ID, label or warning that the request does not name.

use std::collections::{BTreeMap, HashMap};
use std::io;

use indexmap::IndexSet;
use sealdex_api::{CUSTODIAN_FIELD, ConcordanceOptions, DuplicateGroup};
use sealdex_client::{BodyKind, StoredDocument};
use sealdex_extract::MessageHeaders;
use sealdex_text::fields::{parse_field_name, split_field_label};

use super::mailboxes::join_mailboxes;
use super::row_spool::{RowSpool, SpooledRange};
use crate::error::ApiError;
use crate::request::UTF8_BOM;

const COLUMNS: [&str; 16] = [
    "BEGBATES",
    "ENDBATES",
    "BEGATTACH",
    "ENDATTACH",
    "PARENTBATES",
    "DOCDATE",
    "FROM",
    "TO",
    "CC",
    "BCC",
    "SUBJECT",
    "FILENAME",
    "FILESIZE",
    "SHA256",
    "NATIVELINK",
    "TEXTLINK",
];
const ID_FIELD: &str = "document.id";
const WARNING_FIELD: &str = "document.warning";
const MAX_FIELDS: usize = 64;
const MAX_PREFIX_BYTES: usize = 32;
const MAX_EXTENSION_BYTES: usize = 16;

pub(crate) struct LoadFile {
    prefix: String,
    first_number: usize,
    fields: IndexSet<String>,
    rows: BTreeMap<usize, Row>,
    spool: RowSpool,
}

struct Row {
    id: String,
    family_id: Option<String>,
    parent_id: Option<String>,
    /// The encoded cell of the date.
    date: String,
    /// The encoded cells from `FROM` to `SUBJECT`.
    headers: SpooledRange,
    /// Without headers of its own, an attachment has those of its message.
    has_own_headers: bool,
    /// The encoded cells after those.
    metadata: SpooledRange,
}

/// Where a document with content is in the archive.
pub(crate) struct DocumentPaths {
    pub native: String,
    pub text: String,
}

/// Returns a key by which attachments directly follow their message, which ` (2)` would precede.
pub(crate) fn build_sort_key(id: &str) -> String {
    id.replace("!/", "\0").replace('/', "\u{1}")
}

impl LoadFile {
    pub fn new(options: &ConcordanceOptions, spool: RowSpool) -> Result<Self, ApiError> {
        let prefix = options.bates_prefix.clone();
        if !prefix.starts_with(|first: char| first.is_ascii_alphanumeric())
            || prefix.contains(|next: char| !next.is_ascii_alphanumeric() && !"-_".contains(next))
            || prefix.len() > MAX_PREFIX_BYTES
        {
            return Err(ApiError::invalid_input(format!(
                "bates_prefix must be an ASCII letter or digit, and then those, `-` or `_`, \
                 {MAX_PREFIX_BYTES} in all at most"
            )));
        } else if options.fields.len() > MAX_FIELDS {
            return Err(ApiError::invalid_input(format!("fields has over {MAX_FIELDS} names")));
        }
        let parse_field = |name: &String| match parse_field_name(name) {
            Ok(field) if COLUMNS.contains(&&*field.to_uppercase()) => {
                Err(ApiError::invalid_input(format!("the load file has a column {name:?} anyway")))
            }
            Ok(field) => Ok(field.to_string()),
            Err(error) => {
                Err(ApiError::invalid_input(format!("{name:?} in fields is invalid: {error}")))
            }
        };
        let fields = options.fields.iter().map(parse_field).collect::<Result<_, _>>()?;
        let first_number = options.bates_start.unwrap_or(1) as usize;
        Ok(Self { prefix, first_number, fields, rows: BTreeMap::new(), spool })
    }

    /// Gives `document` the number of the row at `index`. Returns `None` if it has no content. `copies` are
    /// those that it stands for.
    pub fn add_row(
        &mut self,
        index: usize,
        document: &StoredDocument,
        headers: Option<MessageHeaders>,
        copies: Option<&DuplicateGroup>,
    ) -> io::Result<Option<DocumentPaths>> {
        let number = self.format_number(index);
        // The name of a member begins with that of its container.
        let name = match &document.kind {
            BodyKind::File { name, .. } => name.rsplit('/').next().unwrap_or_default(),
            _ => "",
        };
        let extension = match document.kind {
            BodyKind::Text => ".txt",
            _ => find_extension(name).unwrap_or_default(),
        };
        let paths = (document.kind != BodyKind::Empty).then(|| DocumentPaths {
            native: format!("NATIVES/{number}{extension}"),
            text: format!("TEXT/{number}.txt"),
        });
        let cells = [
            name.to_owned(),
            document.content_length.to_string(),
            document.content_hash.map(hex::encode).unwrap_or_default(),
            paths.as_ref().map_or_else(String::new, |paths| paths.native.replace('/', "\\")),
            paths.as_ref().map_or_else(String::new, |paths| paths.text.replace('/', "\\")),
        ];
        let named = self.fields.iter().map(|field| format_field(document, copies, field));
        let (id, role) = (&document.id, document.get_family_role());
        let row = Row {
            id: id.clone(),
            family_id: role.map(|role| role.get_family_id(id).into()),
            parent_id: role.and_then(|role| role.get_parent_id(id)).map(Into::into),
            date: encode_cells([document.date.map(|date| date.to_string()).unwrap_or_default()]),
            has_own_headers: headers.is_some(),
            headers: self.spool.append_bytes(
                encode_cells(
                    headers.map_or_else(|| format_search_fields(document), format_headers),
                )
                .as_bytes(),
            )?,
            metadata: self
                .spool
                .append_bytes(encode_cells(cells.into_iter().chain(named)).as_bytes())?,
        };
        self.rows.insert(index, row);
        Ok(paths)
    }

    /// A family's range has only its documents in this file.
    pub fn into_lines(mut self) -> impl Iterator<Item = io::Result<Vec<u8>>> {
        let rows = std::mem::take(&mut self.rows);
        let (mut indexes, mut family_ranges) = (HashMap::new(), HashMap::new());
        for (&index, row) in &rows {
            if let Some(family_id) = &row.family_id {
                indexes.insert(&row.id, index);
                family_ranges.entry(family_id).or_insert((index, index)).1 = index;
            }
        }
        let references = Vec::from_iter(rows.iter().map(|(&index, row)| {
            let family_range = row.family_id.as_ref().map(|id| family_ranges[id]);
            (index, family_range, row.parent_id.as_ref().and_then(|id| indexes.get(id).copied()))
        }));
        let names = COLUMNS.into_iter().chain(self.fields.iter().map(String::as_str));
        let header =
            [UTF8_BOM, encode_cells(names.map(str::to_uppercase)).as_bytes(), b"\r\n"].concat();
        let lines = references.into_iter().map(move |(index, family_range, parent)| {
            let (row, (first, last)) = (&rows[&index], family_range.unzip());
            let numbers = [Some(index), Some(index), first, last, parent]
                .map(|index| index.map(|index| self.format_number(index)).unwrap_or_default());
            let message =
                parent.filter(|_| !row.has_own_headers).map_or(row, |index| &rows[&index]);
            let mut line = [&encode_cells(numbers), &row.date, ""].join("\u{14}").into_bytes();
            self.spool.read_range(&message.headers, &mut line)?;
            line.push(0x14);
            self.spool.read_range(&row.metadata, &mut line)?;
            line.extend(b"\r\n");
            Ok(line)
        });
        std::iter::once(Ok(header)).chain(lines)
    }

    fn format_number(&self, index: usize) -> String {
        format!("{}{:08}", self.prefix, self.first_number + index)
    }
}

fn format_headers(MessageHeaders { mailboxes, subject }: MessageHeaders) -> [String; 5] {
    let [from, to, cc, bcc] = mailboxes.map(|mailboxes| mailboxes.join("; "));
    [from, to, cc, bcc, subject]
}

/// Like [`format_headers`], for a document that is no message. Its field `to` includes the copies.
fn format_search_fields(document: &StoredDocument) -> [String; 5] {
    let mail = document.get_mail_fields();
    let mut recipients = IndexSet::<&String>::from_iter(mail.cc.iter().chain(&mail.bcc));
    let to = document.fields.to.iter().filter(|&recipient| recipients.insert(recipient));
    [
        join_mailboxes(&document.fields.from),
        join_mailboxes(to),
        join_mailboxes(&mail.cc),
        join_mailboxes(&mail.bcc),
        mail.subjects.first().cloned().unwrap_or_default(),
    ]
}

/// Returns the extension of `name` with its dot, if that is safe in a path.
fn find_extension(name: &str) -> Option<&str> {
    let extension = &name[name.rfind('.')?..];
    let is_safe = extension[1..].bytes().all(|byte| byte.is_ascii_alphanumeric());
    (is_safe && (2..=MAX_EXTENSION_BYTES).contains(&extension.len())).then_some(extension)
}

fn format_field(document: &StoredDocument, copies: Option<&DuplicateGroup>, field: &str) -> String {
    match field {
        ID_FIELD => document.id.clone(),
        WARNING_FIELD => document.warning.clone().unwrap_or_default(),
        CUSTODIAN_FIELD if let Some(copies) = copies => copies.custodians.join("; "),
        _ => list_field_values(document, field).join("; "),
    }
}

/// Returns the values of the labels of `document` in `field`.
pub(super) fn list_field_values<'a>(document: &'a StoredDocument, field: &str) -> Vec<&'a str> {
    let labels = document.keywords.iter().filter_map(|label| split_field_label(label));
    labels.filter_map(|(name, value)| (name == field).then_some(value)).collect()
}

/// Many readers split at line ends and delimiters before they look at quotes, so no cell has one.
fn encode_cells(cells: impl IntoIterator<Item = String>) -> String {
    let is_separator = |next: char| next.is_control() || "\u{2028}\u{2029}".contains(next);
    let encode_cell =
        |cell: String| format!("þ{}þ", cell.replace(is_separator, " ").replace('þ', "þþ"));
    Vec::from_iter(cells.into_iter().map(encode_cell)).join("\u{14}")
}
