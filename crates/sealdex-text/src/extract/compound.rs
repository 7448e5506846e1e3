//! Finds the document, message or embedded object that an OLE compound file holds.

use std::path::Path;

use flate2::read::ZlibDecoder;

use super::binary::{read_counted, read_u16};
use super::error::{ExtractError, Result};
use super::format::OfficeFormat;
use super::mail::outlook;
use super::office::{document, object};
use super::output::Output;
use super::plain_text::decode_utf16;
use super::storage::Storages;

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
        let ruby =
            if format == OfficeFormat::Doc { find_ruby_text(&stream) } else { String::new() };
        document::extract_text(bytes, format, &[&ruby], output)?;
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

fn extract_slide_objects(mut stream: &[u8], output: &mut Output) {
    while let Some(content) = read_counted(stream, 4) {
        if read_u16(stream, 2) == Some(EMBEDDED_OBJECT_RECORD) {
            let is_compressed = read_u16(stream, 0) != Some(0);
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
        stream = &stream[8 + content.len()..];
    }
}

/// Word stores text with a phonetic guide only in a field instruction, which `office_oxide` omits:
/// `EQ \o\ad(\s\up 9(guide),base)`. Returns all bases, then all guides.
fn find_ruby_text(stream: &[u8]) -> String {
    const MAX_INSTRUCTION_BYTES: usize = 256;
    let mut bases = String::new();
    let mut guides = String::new();
    for start in memchr::memmem::find_iter(stream, b"\\\0s\0\\\0u\0p\0") {
        let instruction =
            decode_utf16(&stream[start..stream.len().min(start + MAX_INSTRUCTION_BYTES)]);
        let mut arguments = instruction.split(['(', ')']).skip(1);
        guides.extend(arguments.next());
        bases.extend(arguments.next().and_then(|base| base.get(1..)));
    }
    format!("{bases}\n{guides}").trim().to_owned()
}
