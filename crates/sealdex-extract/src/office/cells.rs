//! The stored values of the cells of an XLSX, where `office_oxide` does not provide them.

use quick_xml::events::Event;

use super::element::{get_attribute, resolve_reference};
use crate::escapes::decode_cell_escapes;

/// Returns the text of each shared string or cell in `xml`, up to any damage.
pub(super) fn read_values(xml: &[u8], shared_strings: &[String]) -> impl Iterator<Item = String> {
    let mut reader = quick_xml::Reader::from_reader(xml);
    std::iter::from_fn(move || {
        let mut value = String::new();
        let (mut is_shared, mut is_value) = (false, false);
        loop {
            match reader.read_event().ok()? {
                Event::Start(element) => match element.local_name().into_inner() {
                    "c" => is_shared = get_attribute(&element, "t").is_some_and(|kind| kind == "s"),
                    "rPh" => value.push(' '),
                    name => is_value = matches!(name, "t" | "v"),
                },
                Event::End(element) if matches!(element.local_name().into_inner(), "c" | "si") => {
                    break;
                }
                Event::End(_) => is_value = false,
                Event::Empty(element) if element.local_name().into_inner() == "si" => break,
                Event::Text(text) if is_value => value.push_str(&text),
                Event::CData(text) if is_value => value.push_str(&text),
                Event::GeneralRef(reference) if is_value => {
                    value += &resolve_reference(&reference).ok()?
                }
                Event::Eof => return None,
                _ => {}
            }
        }
        Some(match is_shared {
            true => value
                .parse()
                .ok()
                .and_then(|index: usize| shared_strings.get(index).cloned())
                .unwrap_or_default(),
            false => decode_cell_escapes(&value).into_owned(),
        })
    })
}

/// Whether a cell of the sheet `xml` has a formula and no result. An empty string is a result.
pub(super) fn has_uncalculated_formula(xml: &[u8]) -> bool {
    let mut reader = quick_xml::Reader::from_reader(xml);
    reader.config_mut().expand_empty_elements = true;
    let (mut is_string, mut has_formula, mut has_result, mut is_value) =
        (false, false, false, false);
    loop {
        match reader.read_event() {
            Ok(Event::Start(element)) => match element.local_name().into_inner() {
                "c" => {
                    is_string = get_attribute(&element, "t").is_some_and(|kind| kind == "str");
                    (has_formula, has_result) = (false, false);
                }
                "f" => has_formula = true,
                "v" | "is" => (is_value, has_result) = (true, has_result || is_string),
                _ => {}
            },
            Ok(Event::Text(_) | Event::GeneralRef(_)) => has_result |= is_value,
            Ok(Event::End(element)) if element.local_name().into_inner() == "c" => {
                if has_formula && !has_result {
                    return true;
                }
                is_value = false;
            }
            Ok(Event::Eof) | Err(_) => return false,
            _ => {}
        }
    }
}
