//! Office Open XML and OpenDocument files, which are ZIP archives of XML parts and embedded files.

use std::io::{Cursor, Read};

use zip::ZipArchive;
use zip::result::ZipError;

use super::xml::{Dialect, XmlText};
use super::{document, object};
use crate::extract::error::{ExtractError, Result};
use crate::extract::format::OfficeFormat;
use crate::extract::output::{Output, format_label};

pub(in crate::extract) type Archive<'a> = ZipArchive<Cursor<&'a [u8]>>;

/// Members whose path contains one of these hold settings, templates, previews or copies. Cell
/// values and the text of slide masters are left to `office_oxide`.
const IGNORED_PATHS: [&str; 26] = [
    "_rels/",
    "_xmlsignatures/",
    "[trash]/",
    "activex/",
    "configurations2/",
    "customxml/",
    "diagrams/drawing",
    "docprops/thumbnail",
    "fonts/",
    "glossary/",
    "layout-cache",
    "masters/",
    "meta-inf/",
    "mimetype",
    "objectreplacements/",
    "pivotcache/",
    "printersettings",
    "sharedstrings",
    "slidelayouts/",
    "styleswitheffects",
    "theme/",
    "thumbnails/",
    "vbaproject",
    "worksheets/",
    "externallinks/",
    ".wdp",
];

/// In the order of reading.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum MemberKind {
    /// The styles and lists of a DOCX.
    Numbering,
    Body,
    Xml,
    Picture,
    File,
    Ignored,
}

pub(in crate::extract) fn open_member<'a>(
    archive: &'a mut Archive,
    index: usize,
) -> Result<impl Read + 'a> {
    archive.by_index(index).map(|member| Box::new(member) as Box<dyn Read + 'a>).map_err(|error| {
        match error {
            ZipError::UnsupportedArchive(ZipError::PASSWORD_REQUIRED) => {
                ExtractError::Encrypted { format: "file" }
            }
            _ => ExtractError::damaged("ZIP", error),
        }
    })
}

/// Returns `None` for an ordinary archive.
pub(in crate::extract) fn detect_format(
    archive: &mut Archive,
    names: &[String],
) -> Option<OfficeFormat> {
    let has_prefix =
        |prefix| names.iter().any(|name| name.to_ascii_lowercase().starts_with(prefix));
    if has_prefix("word/document") {
        return Some(OfficeFormat::Docx);
    }
    if has_prefix("[content_types].xml") {
        let directories = [
            ("word/", OfficeFormat::Docx),
            ("xl/", OfficeFormat::Xlsx),
            ("ppt/", OfficeFormat::Pptx),
        ];
        return directories.into_iter().find(|(prefix, _)| has_prefix(prefix)).map(|entry| entry.1);
    }
    let mut media_type = String::new();
    if let Ok(member) = archive.by_name("mimetype") {
        member.take(100).read_to_string(&mut media_type).ok()?;
    }
    let is_open_document = has_prefix("content.xml")
        && (has_prefix("mimetype") || has_prefix("meta-inf/manifest.xml"));
    is_open_document.then_some(match media_type {
        _ if media_type.contains("spreadsheet") => OfficeFormat::Ods,
        _ if media_type.contains("presentation") => OfficeFormat::Odp,
        _ => OfficeFormat::Odt,
    })
}

pub(in crate::extract) fn extract_text(
    bytes: &[u8],
    mut archive: Archive,
    names: &[String],
    format: OfficeFormat,
    output: &mut Output,
) -> Result {
    output.set_format(format);
    let is_open_document =
        matches!(format, OfficeFormat::Odt | OfficeFormat::Ods | OfficeFormat::Odp);
    if let Some(index) = names.iter().position(|name| name == "META-INF/manifest.xml")
        && memchr::memmem::find(&read_member(&mut archive, index, output)?, b"encryption-data")
            .is_some()
    {
        return Err(ExtractError::Encrypted { format: format.get_name() });
    }
    let mut members: Vec<_> = names.iter().enumerate().collect();
    members.sort_by_cached_key(|(_, name)| classify_member(name));

    let mut xml_text =
        XmlText::new(if is_open_document { Dialect::OpenDocument } else { Dialect::Ooxml });
    // The lists of the body need these definitions. The next loop reports damage.
    if let Some(index) = names.iter().position(|name| name == "styles.xml") {
        let _ = read_member(&mut archive, index, output)
            .and_then(|content| xml_text.read_numbering(&content));
    }
    for &(index, name) in
        members.iter().filter(|(_, name)| classify_member(name) <= MemberKind::Xml)
    {
        let read_xml = if classify_member(name) == MemberKind::Numbering {
            XmlText::read_numbering
        } else {
            XmlText::read_part
        };
        let mut content = Vec::new();
        let decompression = open_member(&mut archive, index)
            .and_then(|member| output.decompress_member(member, &mut content));
        // The bytes before a size limit or damage are parsed too.
        match decompression.and(read_xml(&mut xml_text, &content)) {
            Err(error @ ExtractError::TooLarge { .. }) => {
                output.add_readings(&xml_text.into_readings());
                return Err(error);
            }
            Err(error) => output.add_warning(format!("part {name:?}: {error}")),
            Ok(()) => {}
        }
    }
    output.add_written_date(&xml_text.creation_date);
    let readings = xml_text.into_readings();
    if is_open_document || format == OfficeFormat::Docx {
        output.add_readings(&readings);
    } else if let Err(error) =
        document::extract_text(bytes, format, &[&readings.primary, &readings.alternative], output)
    {
        output.add_readings(&readings);
        output.add_warning(error);
    }

    for (index, name) in members {
        match classify_member(name) {
            MemberKind::Picture => output.read_nested("", |output| {
                read_member(&mut archive, index, output).map(|content| output.add_picture(&content))
            }),
            MemberKind::File => output.read_nested(&format_label(object::LABEL, name), |output| {
                read_member(&mut archive, index, output)
                    .and_then(|content| output.parse_file(name, &content))
            }),
            _ => {}
        }
    }
    Ok(())
}

fn read_member(archive: &mut Archive, index: usize, output: &mut Output) -> Result<Vec<u8>> {
    let mut content = Vec::new();
    output.decompress_member(open_member(archive, index)?, &mut content)?;
    Ok(content)
}

/// An unknown member is a file, so that it is either read or reported.
fn classify_member(name: &str) -> MemberKind {
    let path = name.to_ascii_lowercase();
    let is_workbook_record =
        path.starts_with("xl/") && path.ends_with(".bin") && !path.contains("embeddings/");
    if path.ends_with('/')
        || is_workbook_record
        || IGNORED_PATHS.iter().any(|part| path.contains(part))
    {
        MemberKind::Ignored
    } else if path.contains("media/") || path.contains("pictures/") {
        MemberKind::Picture
    } else if path == "word/styles.xml" || path == "word/numbering.xml" {
        MemberKind::Numbering
    } else if path == "content.xml" || path == "word/document.xml" {
        MemberKind::Body
    } else if path.ends_with(".xml") {
        MemberKind::Xml
    } else if path.ends_with(".rdf") || path.ends_with(".vml") {
        MemberKind::Ignored
    } else {
        MemberKind::File
    }
}
