//! Detects the corruption that hayro skips without an error.

use std::borrow::Cow;
use std::io::{self, Read};

use flate2::bufread::ZlibDecoder;
use hayro_interpret::hayro_syntax::object::{Array, Dict, FromBytes, MaybeRef, Object, Stream};
use hayro_interpret::hayro_syntax::page::Page;
use hayro_interpret::hayro_syntax::{Filter, Pdf};

use crate::error::{ExtractError, Result};
use crate::limits::MAX_DECOMPRESSED_BYTES;

pub(super) fn check_integrity(pdf: &Pdf) -> Result {
    let mut remaining_bytes = MAX_DECOMPRESSED_BYTES;
    let mut streams = pdf.objects().into_iter().filter_map(Object::into_stream);
    let reason = if count_declared_pages(pdf).is_some_and(|count| count > pdf.pages().len()) {
        "pages are missing"
    } else if pdf.pages().iter().any(has_missing_content) {
        "the content of a page is missing"
    } else if streams.any(|stream| is_corrupt(&stream, &mut remaining_bytes)) {
        "a compressed stream is corrupt"
    } else {
        return Ok(());
    };
    Err(ExtractError::damaged("PDF", reason))
}

fn count_declared_pages(pdf: &Pdf) -> Option<usize> {
    pdf.xref().get::<Dict>(pdf.xref().root_id())?.get::<Dict>("Pages")?.get("Count")
}

fn has_missing_content(page: &Page) -> bool {
    match page.raw().get::<Array>("Contents") {
        Some(array) => array.raw_iter().count() > array.filter_iter::<Stream>().count(),
        None => {
            matches!(page.raw().get_raw::<Object>("Contents"), Some(MaybeRef::Ref(_)))
                && page.raw().get::<Stream>("Contents").is_none()
        }
    }
}

/// Whether `stream` has an unknown filter, or fails the checksum of its compression.
fn is_corrupt(stream: &Stream, remaining_bytes: &mut u64) -> bool {
    let filters = stream.filters();
    let data = match filters[..] {
        [] => return matches!(stream.dict().get("Filter"), Some(Object::Name(_))),
        [Filter::FlateDecode, ..] => Some(stream.raw_data()),
        [Filter::Ascii85Decode, Filter::FlateDecode, ..] => decode_armor(stream, "ASCII85Decode"),
        [Filter::AsciiHexDecode, Filter::FlateDecode, ..] => decode_armor(stream, "ASCIIHexDecode"),
        _ => return false,
    };
    let Some(data) = data else { return true };
    if data.trim_ascii().is_empty() {
        return false;
    }
    let mut decoder = ZlibDecoder::new(&*data).take(*remaining_bytes);
    let result = io::copy(&mut decoder, &mut io::sink());
    *remaining_bytes = decoder.limit();
    result.is_err()
}

/// Applies only `filter` to `stream`. hayro has no interface for that.
fn decode_armor(stream: &Stream, filter: &str) -> Option<Cow<'static, [u8]>> {
    let data = stream.raw_data();
    let header = format!("<< /Filter /{filter} /Length {} >>\nstream\n", data.len());
    let object = [header.as_bytes(), &data, b"\nendstream"].concat();
    Some(Stream::from_bytes(&object)?.decoded().ok()?.into_owned().into())
}
