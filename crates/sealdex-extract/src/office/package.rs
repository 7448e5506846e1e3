//! Office Open XML and OpenDocument files, which are ZIP archives of XML parts and embedded files.

use std::io::{Cursor, Read, Seek};

use zip::ZipArchive;
use zip::result::ZipError;

use super::xml::{Dialect, XmlText};
use super::{cells, document, object, rich_cells};
use crate::error::{ExtractError, Result};
use crate::escapes::decode_cell_escapes;
use crate::format::{Format, OfficeFormat};
use crate::html;
use crate::limits::{MAX_MEMBER_BYTES, MAX_WORKBOOK_BYTES};
use crate::output::{Output, format_label, read_limited};
use crate::plain_text::decode_file;
use crate::readings::Readings;
use sealdex_text::PART_SEPARATOR;

pub(crate) type Archive<'a> = ZipArchive<Cursor<&'a [u8]>>;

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

/// The first components of the paths that an Office program writes.
const OOXML_ROOTS: [&str; 16] = [
    "",
    "[content_types].xml",
    "[trash]",
    "_rels",
    "_xmlsignatures",
    "customui",
    "customxml",
    "docmetadata",
    "docprops",
    "drs",
    "media",
    "package",
    "ppt",
    "usercustomization",
    "word",
    "xl",
];

const SHARED_STRINGS_PATH: &str = "xl/sharedstrings.xml";
/// A shared string can be in every cell, so the text of a sheet can be far larger than its XML.
const CELL_BATCH_BYTES: usize = 1 << 20;

/// In the order of reading.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum MemberKind {
    /// The styles and lists of a DOCX.
    Numbering,
    Body,
    Xml,
    /// The buttons and other controls of a sheet, in VML.
    Drawing,
    Control,
    Picture,
    File,
    Ignored,
}

pub(crate) fn open_member<'a>(
    archive: &'a mut ZipArchive<impl Read + Seek>,
    index: usize,
) -> Result<Box<dyn Read + 'a>> {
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
pub(crate) fn detect_format(
    archive: &mut ZipArchive<impl Read + Seek>,
    names: &[String],
) -> Option<OfficeFormat> {
    let has_name = |expected| names.iter().any(|name| name.eq_ignore_ascii_case(expected));
    // A DOCX that lacks its content types is still read, if it holds nothing else.
    let is_bare_docx = names.iter().any(|name| name == "word/document.xml")
        && names.iter().all(|name| is_ooxml_part(name));
    if has_name("[content_types].xml") || is_bare_docx {
        let has_part = |directory| {
            let mut paths = names.iter().map(|name| name.to_ascii_lowercase());
            paths.any(|path| {
                path.starts_with(directory) && (path.ends_with(".xml") || path.ends_with(".bin"))
            })
        };
        let directories = [
            ("word/", OfficeFormat::Docx),
            ("xl/", OfficeFormat::Xlsx),
            ("ppt/", OfficeFormat::Pptx),
        ];
        return directories.into_iter().find(|(prefix, _)| has_part(*prefix)).map(|entry| entry.1);
    }
    let mut read_head = |name| {
        let mut head = Vec::new();
        // The bytes before an error decide.
        let _ = archive.by_name(name).map(|member| member.take(1000).read_to_end(&mut head));
        String::from_utf8_lossy(&head).into_owned()
    };
    let media_type = read_head("mimetype");
    let declarations = read_head("META-INF/manifest.xml") + media_type.as_str();
    let is_declared =
        ["opendocument", "vnd.sun.xml"].iter().any(|family| declarations.contains(family))
            || declarations.is_empty() && has_name("mimetype");
    let is_open_document = is_declared && has_name("content.xml");
    is_open_document.then_some(match media_type {
        _ if media_type.contains("spreadsheet") => OfficeFormat::Ods,
        _ if media_type.contains("presentation") => OfficeFormat::Odp,
        _ => OfficeFormat::Odt,
    })
}

fn is_ooxml_part(name: &str) -> bool {
    let root = name.split('/').next().unwrap_or_default();
    OOXML_ROOTS.iter().any(|expected| root.eq_ignore_ascii_case(expected))
}

pub(crate) fn extract_text(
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
    let (mut members, added_files): (Vec<_>, Vec<_>) =
        names.iter().enumerate().partition(|(_, name)| is_open_document || is_ooxml_part(name));
    members.sort_by_cached_key(|(_, name)| classify_member(name));

    let mut xml_text =
        XmlText::new(if is_open_document { Dialect::OpenDocument } else { Dialect::Ooxml });
    // The lists of the body need these definitions. The next loop reports damage.
    if let Some(index) = names.iter().position(|name| name == "styles.xml") {
        let _ = read_member(&mut archive, index, output)
            .and_then(|content| xml_text.read_numbering(&content));
    }
    let mut bound_indexes = Vec::new();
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
        if format == OfficeFormat::Docx && memchr::memmem::find(&content, b"dataBinding").is_some()
        {
            bound_indexes.push(index);
        }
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
    xml_text.report_properties(output);
    let readings = xml_text.into_readings();
    if is_open_document || format == OfficeFormat::Docx {
        output.add_readings(&readings);
        if !bound_indexes.is_empty() {
            output.read_nested("content controls", |output| {
                let bound = render_bound_parts(&mut archive, names, &bound_indexes, output)?;
                let [primary, alternative] =
                    [bound.primary, bound.alternative].map(|text| text.replace('\n', " "));
                output.add_new_passages(&readings.primary, &[&primary, &alternative]);
                Ok(())
            });
        }
    } else {
        let sheet_indexes = list_sheets(names);
        let sizes = sheet_indexes
            .iter()
            .filter_map(|&index| Some(archive.by_index_data(index).ok()?.size()));
        let result = match sizes.fold(0, u64::saturating_add) > MAX_WORKBOOK_BYTES {
            true => Err(ExtractError::TooLarge { limit_bytes: MAX_WORKBOOK_BYTES }),
            false => {
                let other_readings = [readings.primary.as_str(), &readings.alternative];
                verify_checksums(&mut archive, names, &sheet_indexes, output);
                document::extract_text(bytes, format, &other_readings, output)
            }
        };
        if let Err(error) = result {
            output.add_warning(error);
            output.add_readings(&readings);
            extract_cell_values(&mut archive, names, &sheet_indexes, output);
        }
        extract_rich_cells(&mut archive, &sheet_indexes, output);
    }

    for (index, name) in members {
        match classify_member(name) {
            MemberKind::Picture => output.read_nested("", |output| {
                let content = read_member(&mut archive, index, output)?;
                match Format::detect(&content, name) {
                    format @ (Format::Text | Format::Xml | Format::Json) => {
                        output.parse_bytes(&content, format)?
                    }
                    _ => output.add_picture(&content),
                }
                Ok(())
            }),
            MemberKind::Drawing => output.read_nested(&format_label("part", name), |output| {
                extract_control_captions(
                    &decode_file(&read_member(&mut archive, index, output)?)?,
                    output,
                );
                Ok(())
            }),
            MemberKind::Control => {
                output.add_warning("the text of ActiveX controls is not indexed")
            }
            MemberKind::File => output.read_nested(&format_label(object::LABEL, name), |output| {
                read_member(&mut archive, index, output)
                    .and_then(|content| output.parse_file(name, &content))
            }),
            _ => {}
        }
    }
    for (index, name) in added_files.into_iter().filter(|(_, name)| !name.ends_with('/')) {
        output.add_part(name);
        output.read_nested(&format_label("member", name), |output| {
            let content = read_member(&mut archive, index, output)?;
            output.parse_file(name, &content)
        });
    }
    Ok(())
}

/// Reads the parts at `indexes` again, with the data to which their content controls are bound.
fn render_bound_parts(
    archive: &mut Archive,
    names: &[String],
    indexes: &[usize],
    output: &mut Output,
) -> Result<Readings> {
    let mut text = XmlText::new(Dialect::Ooxml);
    for (index, name) in names.iter().enumerate() {
        let path = name.to_ascii_lowercase();
        if classify_member(name) == MemberKind::Numbering {
            text.read_numbering(&read_member(archive, index, output)?)?;
        } else if path.ends_with(".xml")
            && (path.starts_with("customxml/") || path.starts_with("docprops/"))
        {
            text.bound_values.read_store(&decode_file(&read_member(archive, index, output)?)?);
        }
    }
    for &index in indexes {
        text.read_part(&read_member(archive, index, output)?)?;
    }
    Ok(text.into_readings())
}

/// The text boxes of VML hold HTML, which is not always valid XML.
fn extract_control_captions(drawing: &str, output: &mut Output) {
    for section in drawing.split("<v:textbox").skip(1) {
        if let Some((content, _)) = section.split_once("</v:textbox") {
            output.read_nested("", |output| {
                html::extract_text(&format!("<div{content}"), output);
                Ok(())
            });
        }
    }
}

/// `office_oxide` accepts a member whose checksum is wrong.
fn verify_checksums(
    archive: &mut Archive,
    names: &[String],
    indexes: &[usize],
    output: &mut Output,
) {
    for &index in indexes {
        output.read_section(&format_label("part", &names[index]), |_| {
            let mut member = open_member(archive, index)?.take(MAX_WORKBOOK_BYTES);
            Ok(std::io::copy(&mut member, &mut std::io::sink()).map(drop)?)
        });
    }
}

/// Adds the other readings of the cells whose text has several formats.
fn extract_rich_cells(archive: &mut Archive, sheet_indexes: &[usize], output: &mut Output) {
    let mut remaining_bytes = MAX_WORKBOOK_BYTES + MAX_MEMBER_BYTES;
    for &index in sheet_indexes {
        let mut xml = Vec::new();
        // The reading of the values has reported any damage or excess.
        let _ = open_member(archive, index).and_then(|member| {
            read_limited(member, remaining_bytes.min(MAX_WORKBOOK_BYTES), &mut xml)
        });
        remaining_bytes = remaining_bytes.saturating_sub(xml.len() as u64);
        let readings = Vec::from_iter(rich_cells::list_xlsx_readings(&xml));
        let text = readings.join(&PART_SEPARATOR.to_string());
        output.add_new_passages("", &[&decode_cell_escapes(&text)]);
    }
}

fn list_sheets(names: &[String]) -> Vec<usize> {
    let is_sheet = |path: String| {
        path.ends_with(".xml")
            && (path.starts_with("xl/worksheets/") || path == SHARED_STRINGS_PATH)
    };
    (0..names.len()).filter(|&index| is_sheet(names[index].to_ascii_lowercase())).collect()
}

/// Adds the unformatted values in the readable prefix of each sheet, the smallest sheet first.
fn extract_cell_values(
    archive: &mut Archive,
    names: &[String],
    sheet_indexes: &[usize],
    output: &mut Output,
) {
    let has_strings = |index: usize| names[index].eq_ignore_ascii_case(SHARED_STRINGS_PATH);
    let mut indexes = sheet_indexes.to_vec();
    indexes.sort_by_cached_key(|&index| {
        (!has_strings(index), archive.by_index_data(index).map_or(0, |member| member.size()))
    });
    let mut shared_strings = Vec::new();
    for index in indexes {
        output.read_nested(&format_label("part", &names[index]), |output| {
            let mut xml = Vec::new();
            let result = output.decompress_member(open_member(archive, index)?, &mut xml);
            if has_strings(index) {
                shared_strings = cells::read_values(&xml, &[]).collect();
                return result;
            }
            let mut text = String::new();
            for value in cells::read_values(&xml, &shared_strings).filter(|value| !value.is_empty())
            {
                text.extend([&value, "\t"]);
                if text.len() > CELL_BATCH_BYTES {
                    output.add_text(&std::mem::take(&mut text));
                }
            }
            output.add_text(&text);
            result
        });
    }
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
    if path.contains("/activex/activex") && path.ends_with(".xml") {
        MemberKind::Control
    } else if path.ends_with('/')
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
    } else if path.ends_with(".vml") {
        MemberKind::Drawing
    } else if path.ends_with(".rdf") {
        MemberKind::Ignored
    } else {
        MemberKind::File
    }
}
