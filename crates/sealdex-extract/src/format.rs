//! Decides which parser reads a file.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::path::Path;
use std::sync::LazyLock;

use regex::Regex;
use serde::{Deserialize, Serialize};

use super::load_file::count_control_delimiters;
use super::mail_syntax::{
    find_headers, has_mail_headers, may_begin_outlook_message, starts_with_separator,
};
use super::plain_text::decode_file;

/// Number of leading bytes that decide the format.
pub const HEAD_BYTES: usize = 8192;

pub(super) const COMPOUND_SIGNATURE: &[u8] = b"\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1";

/// What can precede the root element: declarations, comments and white space.
static PROLOG: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"(?s)^(?:\s+|<\?.*?>|<!--.*?-->|<!doctype[^>\[]*(?:\[.*?\]\s*)?>)*";
    Regex::new(pattern).expect("the pattern is valid")
});

/// Root elements of Word and OpenDocument files that are saved as one XML file.
const OFFICE_XML_ROOTS: [&str; 3] = ["<w:worddocument", "<pkg:package", "<office:document"];

/// Elements that programs write before the `html` element of a page.
const LEADING_HTML_ELEMENTS: [&str; 16] = [
    "<a", "<base", "<body", "<br", "<center", "<div", "<font", "<head", "<link", "<meta", "<p",
    "<script", "<span", "<style", "<table", "<title",
];

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Format {
    Text,
    Html,
    Xml,
    Json,
    Pdf,
    /// An archive, or an Office Open XML or OpenDocument package.
    Zip,
    Gzip,
    /// An OLE compound file: DOC, XLS, PPT, MSG or an embedded object.
    Compound,
    Rtf,
    OfficeXml,
    /// Excel 2 to 4, which predates compound files.
    EarlyExcel,
    /// A MIME message: EML, EMLX or MHT.
    Email,
    /// A message by its content alone, which may be a mailbox without its first envelope line.
    EmailOrMbox,
    /// Text that begins like a message, but may be a typed memo.
    TextWithHeaders,
    Mbox,
    /// Outlook's data file.
    Pst,
    /// iCalendar or vCard.
    Calendar,
    Image,
    /// EMF or WMF.
    Metafile,
    Unsupported,
}

/// What a ZIP or compound file holds. Only the worker process opens it to find out.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum OfficeFormat {
    Doc,
    Docx,
    Xls,
    Xlsx,
    Ppt,
    Pptx,
    Odt,
    Ods,
    Odp,
    Msg,
}

impl OfficeFormat {
    /// The name is also the file extension.
    pub(super) fn get_name(self) -> &'static str {
        match self {
            Self::Doc => "DOC",
            Self::Docx => "DOCX",
            Self::Xls => "XLS",
            Self::Xlsx => "XLSX",
            Self::Ppt => "PPT",
            Self::Pptx => "PPTX",
            Self::Odt => "ODT",
            Self::Ods => "ODS",
            Self::Odp => "ODP",
            Self::Msg => "MSG",
        }
    }

    pub(super) fn get_media_type(self) -> Option<&'static str> {
        mime_guess::from_ext(self.get_name()).first_raw()
    }
}

impl Format {
    pub(super) fn open_file(path: &Path, file_name: &str) -> io::Result<(File, Self)> {
        let mut file = File::open(path)?;
        let mut head = Vec::new();
        (&file).take(HEAD_BYTES as u64).read_to_end(&mut head)?;
        file.rewind()?;
        Ok((file, Self::detect(&head, file_name)))
    }

    pub(super) fn may_be_container(self, expands_attachments: bool) -> bool {
        matches!(self, Self::Mbox | Self::EmailOrMbox | Self::Pst | Self::Zip | Self::Gzip)
            || expands_attachments && self.may_be_message()
    }

    /// A member of a mailbox may begin with its envelope line.
    pub(super) fn is_mime_message(self) -> bool {
        matches!(self, Self::Email | Self::EmailOrMbox | Self::Mbox)
    }

    pub(super) fn may_be_message(self) -> bool {
        matches!(self, Self::Email | Self::EmailOrMbox | Self::Compound)
    }

    /// Judges by signature first, because files are often misnamed, and then by extension.
    pub(super) fn detect(bytes: &[u8], file_name: &str) -> Self {
        let head = &bytes[..bytes.len().min(HEAD_BYTES)];
        if let Some(format) = Self::match_binary_signature(head) {
            return format;
        }
        let extension = file_name.rsplit_once('.').unwrap_or_default().1.to_ascii_lowercase();
        let text = decode_file(head).unwrap_or_default().trim_start().to_ascii_lowercase();
        let text = text.replace("\r\n", "\n").replace('\r', "\n");
        let is_markup = text.starts_with('<');
        let (first_line, other_lines) = text.split_once('\n').unwrap_or_default();
        let (prolog, root) = text.split_at(PROLOG.find(&text).map_or(0, |prolog| prolog.end()));
        let (lines, other_lines) = (text.as_bytes(), other_lines.as_bytes());
        let is_plain_text = matches!(extension.as_str(), "txt" | "md");
        let has_transport_header = has_mail_headers(lines, usize::MAX);
        match extension.as_str() {
            _ if text.starts_with("%pdf-") => Self::Pdf,
            _ if text.starts_with("{\\rtf") => Self::Rtf,
            _ if starts_with_separator(lines) && (!is_plain_text || text.contains('@')) => {
                Self::Mbox
            }
            "eml" | "emlx" | "mht" | "mhtml" => Self::Email,
            "mbox" | "mbx" if find_headers(lines, 2).is_some() => Self::Mbox,
            // Apple Mail writes the length of the message on the first line, and a memo its page.
            _ if first_line.trim().parse::<u64>().is_ok() && has_mail_headers(other_lines, 3) => {
                match has_mail_headers(other_lines, usize::MAX) && !is_plain_text {
                    true => Self::Email,
                    false => Self::TextWithHeaders,
                }
            }
            _ if text.starts_with("from ") && has_mail_headers(other_lines, 2) => {
                Self::TextWithHeaders
            }
            _ if has_transport_header => match text.contains('@') && !is_plain_text {
                true => Self::EmailOrMbox,
                false => Self::TextWithHeaders,
            },
            _ if text.starts_with("begin:vcalendar") || text.starts_with("begin:vcard") => {
                Self::Calendar
            }
            _ if OFFICE_XML_ROOTS.iter().any(|name| root.starts_with(name)) => Self::OfficeXml,
            "pdf" => Self::Pdf,
            "docx" | "docm" | "dotx" | "xlsx" | "pptx" | "odt" | "ods" | "odp" | "zip" => Self::Zip,
            "html" | "htm" if is_markup => Self::Html,
            _ if is_binary(&text) || text.starts_with("%!ps") => Self::Unsupported,
            "html" | "htm" | "xhtml" | "svg" => Self::Html,
            _ if !is_markup
                && find_headers(lines, usize::MAX).is_some()
                && text.split(['\n', '\x0c']).any(|line| line.starts_with("from:"))
                && text.contains('@') =>
            {
                Self::TextWithHeaders
            }
            _ if has_mail_headers(lines, 3) && text.contains('@') => Self::TextWithHeaders,
            // Outlook writes only the names of colleagues.
            _ if !is_markup && may_begin_outlook_message(lines) => Self::TextWithHeaders,
            _ if is_plain_text => Self::Text,
            _ if is_html(prolog, root, &extension) => Self::Html,
            _ if is_markup => Self::Xml,
            "json" | "jsonl" | "ndjson" => Self::Json,
            _ if text.starts_with(['{', '[']) && text.contains("\":") => Self::Json,
            _ => Self::Text,
        }
    }

    fn match_binary_signature(head: &[u8]) -> Option<Self> {
        Some(match head {
            [b'P', b'K', 3, 4, ..] | [b'P', b'K', 5, 6, ..] => Self::Zip,
            [b'!', b'B', b'D', b'N', _, _, _, _, b'S', b'M' | b'O', ..] => Self::Pst,
            [0x1f, 0x8b, 8, ..] => Self::Gzip,
            _ if head.starts_with(COMPOUND_SIGNATURE) => Self::Compound,
            [9, 0 | 2 | 4, 4 | 6, 0, ..] => Self::EarlyExcel,
            [0x89, b'P', b'N', b'G', ..]
            | [0xff, 0xd8, 0xff, ..]
            | [b'I', b'I', 42 | 43, 0, ..]
            | [b'M', b'M', 0, 42 | 43, ..]
            | [b'G', b'I', b'F', b'8', b'7' | b'9', b'a', ..]
            | [b'B', b'M', _, _, _, _, 0, 0, 0, 0, ..]
            | [b'R', b'I', b'F', b'F', _, _, _, _, b'W', b'E', b'B', b'P', ..]
            | [0, 0, 0, 12, b'j', b'P', ..] => Self::Image,
            [0xd7, 0xcd, 0xc6, 0x9a, ..] | [1 | 2, 0, 9, 0, 0, 1 | 3, ..] => Self::Metafile,
            [1, 0, 0, 0, ..] if head.get(40..44) == Some(b" EMF") => Self::Metafile,
            _ => return None,
        })
    }

    /// Whether a file of this format is also legible as plain text.
    pub(super) fn is_textual(self) -> bool {
        matches!(
            self,
            Self::Text
                | Self::TextWithHeaders
                | Self::Html
                | Self::Xml
                | Self::Json
                | Self::Email
                | Self::EmailOrMbox
                | Self::Mbox
                | Self::Calendar
        )
    }

    pub(super) fn get_media_type(self, file_name: &str) -> &'static str {
        let guess = mime_guess::from_path(file_name).first_raw();
        let is_text = |media_type: &&str| media_type.starts_with("text/");
        match self {
            Self::Text | Self::TextWithHeaders | Self::Calendar | Self::Xml | Self::Json => {
                guess.filter(is_text).unwrap_or("text/plain")
            }
            Self::Html => "text/html",
            Self::OfficeXml => "text/xml",
            Self::Pdf => "application/pdf",
            Self::Zip => "application/zip",
            Self::Gzip => "application/gzip",
            Self::Rtf => "application/rtf",
            Self::Email | Self::EmailOrMbox => "message/rfc822",
            Self::Mbox => "application/mbox",
            Self::Pst => "application/vnd.ms-outlook-pst",
            Self::Compound
            | Self::EarlyExcel
            | Self::Image
            | Self::Metafile
            | Self::Unsupported => {
                guess.filter(|guess| !is_text(guess)).unwrap_or("application/octet-stream")
            }
        }
    }
}

/// Judges by the start of the document, because XML can contain HTML and SVG.
fn is_html(prolog: &str, root: &str, extension: &str) -> bool {
    let name = root.split(['>', '/', ' ', '\t', '\n']).next().unwrap_or_default();
    let is_edgar_filing = root.starts_with("<document>\n<type>") && !root.contains("</type>");
    let is_page_fragment = (LEADING_HTML_ELEMENTS.contains(&name) || is_edgar_filing)
        && !prolog.contains("<?xml")
        && extension != "xml"
        && root.split_once("<html").is_some_and(|(leading, _)| !leading.contains("<![cdata["));
    prolog.contains("<!doctype html") || ["<html", "<svg"].contains(&name) || is_page_fragment
}

/// Compressed data has about 10% control characters. Text has at most a stray few.
fn is_binary(text: &str) -> bool {
    let text = text.trim_end_matches(['\0', '\x1a']);
    let control_count =
        text.bytes().filter(|byte| matches!(byte, 0..=8 | 14..=26 | 28..=31)).count()
            - count_control_delimiters(text);
    control_count > 1 && control_count * 50 > text.chars().count()
}
