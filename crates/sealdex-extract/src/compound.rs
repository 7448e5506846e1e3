//! Finds the document, message or embedded object that an OLE compound file holds.

use std::path::Path;

use flate2::read::ZlibDecoder;

use super::error::{ExtractError, Result};
use super::format::OfficeFormat;
use super::mail::outlook;
use super::office::{doc, document, object, records, rich_cells};
use super::output::Output;
use super::storage::Storages;
use sealdex_text::PART_SEPARATOR;

const MAIN_STREAMS: [(&str, OfficeFormat); 4] = [
    ("WordDocument", OfficeFormat::Doc),
    ("Workbook", OfficeFormat::Xls),
    ("Book", OfficeFormat::Xls),
    ("PowerPoint Document", OfficeFormat::Ppt),
];

/// Streams in which an embedded object keeps a whole file.
const FILE_STREAMS: [&str; 3] = ["Package", "package_stream", "CONTENTS"];

/// `RT_ExternalOleObjectStg` in a PowerPoint stream.
const EMBEDDED_OBJECT_RECORD: usize = 0x1011;

pub(super) fn extract_text(bytes: &[u8], output: &mut Output) -> Result {
    let root = Path::new("/");
    let mut storages = Storages::open(bytes).inspect_err(|_| {
        // This parser tolerates more damage, and finds the real format. The error is reported anyway.
        let _ = document::extract_text(bytes, OfficeFormat::Doc, &[], output);
    })?;
    if ["EncryptedPackage", "\tDRMContent"].iter().any(|name| storages.has_entry(root, name)) {
        // Excel encrypts a write-protected workbook with a built-in password, which is tried.
        let result = document::extract_text(bytes, OfficeFormat::Xlsx, &[], output);
        return result.map_err(|_| ExtractError::Encrypted { format: "Office file" });
    }
    if storages.has_entry(root, outlook::PROPERTIES_STREAM) {
        output.set_format(OfficeFormat::Msg);
        return outlook::extract_message(&mut storages, root, output);
    }
    for (name, format) in MAIN_STREAMS {
        let Some(stream) = storages.read_stream(root, name)? else { continue };
        output.set_format(format);
        let omitted = find_omitted_text(&mut storages, &stream, format, output);
        document::extract_text(bytes, format, &[&omitted], output)?;
        if format == OfficeFormat::Ppt {
            extract_slide_objects(&stream, output);
        }
        let word_objects = storages.list_storages(&root.join("ObjectPool"), "");
        for storage in word_objects.into_iter().chain(storages.list_storages(root, "MBD")) {
            output.read_nested(object::LABEL, |output| {
                output.parse_file("", &storages.export_storage(&storage)?)
            });
        }
        return Ok(());
    }
    extract_object(&mut storages, root, output)
}

fn find_omitted_text(
    storages: &mut Storages,
    stream: &[u8],
    format: OfficeFormat,
    output: &mut Output,
) -> String {
    let mut read_stream = |name| {
        let stream = storages.read_stream(Path::new("/"), name);
        stream.inspect_err(|error| output.add_warning(error)).ok().flatten().unwrap_or_default()
    };
    let mut parts = Vec::from_iter(records::find_word_art(stream));
    match format {
        OfficeFormat::Xls => {
            parts.extend(records::find_sheet_text(stream, output));
            parts.extend(rich_cells::list_xls_readings(stream));
        }
        OfficeFormat::Ppt => {
            parts.extend(records::find_slide_text(stream, output));
            parts.extend(records::find_slide_comments(stream));
            parts.extend(records::find_slide_footers(stream));
        }
        _ => {
            parts.push(records::find_ruby_text(stream));
            parts.extend(records::decode_with_font_charsets(stream).unwrap_or_default());
            parts.extend(records::find_selected_entries(&read_stream("Data")));
            let streams = ["0Table", "1Table", "Data"].map(read_stream);
            parts.extend(streams.iter().flat_map(|stream| records::find_word_art(stream)));
            parts.extend(doc::render_text(stream, [&streams[0], &streams[1]], output));
        }
    }
    parts.join(&PART_SEPARATOR.to_string())
}

fn extract_object(storages: &mut Storages, root: &Path, output: &mut Output) -> Result {
    if let Some(stream) = storages.read_stream(root, "\u{1}Ole10Native")? {
        object::extract_native_data(stream.get(4..).unwrap_or_default(), output);
        return Ok(());
    }
    for name in FILE_STREAMS {
        if let Some(stream) = storages.read_stream(root, name)? {
            output.add_file("", "", &stream);
            return Ok(());
        }
    }
    match storages.list_storages(root, "MAPIMessage").first() {
        Some(message) => outlook::extract_message(storages, message, output),
        None => Err(ExtractError::Unsupported),
    }
}

fn extract_slide_objects(stream: &[u8], output: &mut Output) {
    for records::Record { instance, kind, content } in records::read_records(stream) {
        if kind == EMBEDDED_OBJECT_RECORD {
            let is_compressed = instance != 0;
            output.read_nested(object::LABEL, |output| match content.get(4..) {
                Some(compressed) if is_compressed => {
                    let mut bytes = Vec::new();
                    // The zlib stream often lacks its trailer, so the content is parsed regardless.
                    let result = output.decompress_member(ZlibDecoder::new(compressed), &mut bytes);
                    match result {
                        Ok(()) | Err(ExtractError::Io(_)) if !bytes.is_empty() => {
                            output.parse_file("", &bytes)
                        }
                        _ => result,
                    }
                }
                _ => output.parse_file("", content),
            });
        }
    }
}
