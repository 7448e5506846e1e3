//! Calls the parser of each format.

use std::io::Read;

use super::error::{ExtractError, Result};
use super::event::{Event, ImageRole};
use super::format::Format;
use super::limits::MAX_FILE_BYTES;
use super::output::{Output, read_limited};
use super::{archive, compound, escapes, html, mail, metafile, office, pdf, pst, text_file};

/// Parses a whole file. Failures become warnings.
pub(super) fn parse_stream(
    input: impl Read,
    format: Format,
    has_ocr: bool,
    sink: &mut dyn FnMut(Event),
) {
    Output::new(sink, parse_bytes, has_ocr).read_section("", |output| {
        if format == Format::Text {
            return text_file::extract_text(input, output);
        }
        let mut bytes = Vec::new();
        read_limited(input, MAX_FILE_BYTES, &mut bytes)?;
        if let Some(key) = mail::identity::compute_duplicate_key(&bytes, format) {
            output.set_duplicate_key(key);
        }
        if let Some(key) = mail::identity::compute_version_key(&bytes, format) {
            output.set_version_key(key);
        }
        parse_bytes(&bytes, format, output)
    });
}

fn parse_bytes(bytes: &[u8], format: Format, output: &mut Output) -> Result {
    match format {
        Format::Text => text_file::extract_text(bytes, output)?,
        Format::Xml => escapes::extract_xml(bytes, output)?,
        Format::Json => escapes::extract_json(bytes, output)?,
        Format::Html => html::extract_page(bytes, None, output)?,
        Format::Pdf => pdf::extract_text(bytes, output)?,
        Format::Zip => archive::extract_zip(bytes, output)?,
        Format::Gzip => archive::extract_gzip(bytes, output)?,
        Format::Compound => compound::extract_text(bytes, output)?,
        Format::Rtf => office::rtf::extract_text(bytes, output)?,
        Format::OfficeXml => office::xml::extract_flat_document(bytes, output)?,
        Format::EarlyExcel => office::document::extract_early_excel(bytes, output)?,
        Format::Email => mail::extract_message_file(bytes, output)?,
        Format::EmailOrMbox => mail::extract_mail_file(bytes, output)?,
        Format::TextWithHeaders => mail::extract_text_with_headers(bytes, output)?,
        Format::Mbox => mail::extract_mbox(bytes, output)?,
        Format::Pst => pst::extract_text(bytes, output)?,
        Format::Calendar => mail::calendar::extract_calendar(bytes, None, output)?,
        Format::Image => output.add_image(bytes, ImageRole::Scan)?,
        Format::Metafile => metafile::extract_text(bytes, output)?,
        Format::Unsupported => return Err(ExtractError::Unsupported),
    }
    Ok(())
}
