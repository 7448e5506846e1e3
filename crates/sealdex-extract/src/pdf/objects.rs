//! Text that a PDF stores outside its pages: comments, form values, bookmarks and attached files.

use std::collections::{HashSet, VecDeque};

use encoding_rs::Encoding;
use hayro_interpret::hayro_syntax::Pdf;
use hayro_interpret::hayro_syntax::object::{self, Array, Dict, MaybeRef, Object, Stream};

use crate::error::{ExtractError, Result};
use crate::html;
use crate::office::xml::{Dialect, XmlText};
use crate::output::{Output, format_label};

/// The keys that lead from the catalog to annotations, form fields, bookmarks and attached files.
const TRAVERSED_KEYS: [&str; 12] = [
    "Pages",
    "Kids",
    "Annots",
    "AcroForm",
    "Fields",
    "Outlines",
    "First",
    "Next",
    "Names",
    "EmbeddedFiles",
    "AF",
    "FS",
];

/// Codes 0x80 to 0xa0 of PDFDocEncoding. Its other printable codes are those of Latin-1.
const DOCUMENT_ENCODING: &str = "•†‡…—–ƒ⁄‹›−‰„“”‘’‚™ﬁﬂŁŒŠŸŽıłœšž €";

pub(super) fn decode_string(bytes: &[u8]) -> String {
    if let Some((encoding, _)) = Encoding::for_bom(bytes) {
        return encoding.decode(bytes).0.into_owned();
    }
    let decode_byte = |&byte: &u8| {
        let special =
            byte.checked_sub(0x80).and_then(|index| DOCUMENT_ENCODING.chars().nth(index.into()));
        special.unwrap_or(byte.into())
    };
    str::from_utf8(bytes).map_or_else(|_| bytes.iter().map(decode_byte).collect(), str::to_owned)
}

/// Follows references from the catalog, so that objects deleted by an update are not read.
pub(super) fn extract_objects(pdf: &Pdf, output: &mut Output) {
    let mut queue = VecDeque::from_iter(pdf.xref().get::<Object>(pdf.xref().root_id()));
    let mut visited = HashSet::new();
    while let Some(object) = queue.pop_front() {
        let children: Vec<MaybeRef<Object>> = match object {
            Object::Array(array) => array.raw_iter().collect(),
            Object::Dict(dictionary) => {
                extract_dictionary(&dictionary, output);
                TRAVERSED_KEYS.iter().filter_map(|key| dictionary.get_raw(key)).collect()
            }
            _ => continue,
        };
        queue.extend(children.into_iter().filter_map(|child| match child {
            MaybeRef::Ref(reference) if visited.insert(reference) => {
                pdf.xref().get(reference.into())
            }
            MaybeRef::Ref(_) => None,
            MaybeRef::NotRef(object) => Some(object),
        }));
    }
}

fn extract_dictionary(dictionary: &Dict, output: &mut Output) {
    let get_texts = |key| list_texts(dictionary.get(key));
    // A page has `Contents` too, but no `Rect`.
    let is_annotation = dictionary.contains_key("Rect");
    let comments = if is_annotation { get_texts("Contents") } else { Vec::new() };
    let values = get_texts("V");
    for text in
        comments.iter().chain(&values).chain(&get_texts("Title")).chain(&get_texts("OverlayText"))
    {
        output.add_part(text);
    }
    // A choice field displays the second string of the option whose first string is its value.
    for option in dictionary.get::<Array>("Opt").iter().flat_map(Array::filter_iter::<Object>) {
        if let [value, label] = &list_texts(Some(option))[..]
            && values.contains(value)
        {
            output.add_part(label);
        }
    }
    for rich_text in ["RC", "RV"].into_iter().flat_map(get_texts) {
        output.read_nested("", |output| {
            output.is_alternative |= !comments.is_empty() || !values.is_empty();
            html::extract_text(&rich_text, output);
            Ok(())
        });
    }
    if let Some(streams) = dictionary.get::<Dict>("EF") {
        let name = ["UF", "F"].into_iter().flat_map(get_texts).next().unwrap_or_default();
        output.add_part(&name);
        output.read_nested(&format_label("attachment", &name), |output| {
            let stream = streams.keys().find_map(|key| streams.get::<Stream>(key));
            let content = decode_streams(stream, output)?;
            output.parse_file(&name, &content)
        });
    }
    if let Some(form) = dictionary.get::<Object>("XFA") {
        output.read_nested("XFA form", |output| extract_xfa_form(form, output));
    }
}

/// Returns the text of a string, a stream, or each string of an array.
fn list_texts(object: Option<Object>) -> Vec<String> {
    match object {
        Some(Object::String(string)) => vec![decode_string(string.as_bytes())],
        Some(Object::Stream(stream)) => {
            stream.decoded().iter().map(|bytes| decode_string(bytes)).collect()
        }
        Some(Object::Array(array)) => array
            .filter_iter::<object::String>()
            .map(|string| decode_string(string.as_bytes()))
            .collect(),
        _ => Vec::new(),
    }
}

fn decode_streams<'a>(
    streams: impl IntoIterator<Item = Stream<'a>>,
    output: &mut Output,
) -> Result<Vec<u8>> {
    let mut content = Vec::new();
    for stream in streams {
        let decoded = stream
            .decoded()
            .map_err(|_| ExtractError::damaged("PDF", "a stream cannot be decoded"))?;
        output.decompress_member(&*decoded, &mut content)?;
    }
    Ok(content)
}

/// `form` is an XML document, in one stream or split over an array of them.
fn extract_xfa_form(form: Object, output: &mut Output) -> Result {
    let xml = match form {
        Object::Array(packets) => decode_streams(packets.filter_iter::<Stream>(), output)?,
        _ => decode_streams(form.into_stream(), output)?,
    };
    let mut text = XmlText::new(Dialect::Xfa);
    let result = text.read_part(&xml);
    output.add_readings(&text.into_readings());
    result
}
