//! The stored values of the cells of an XLSX, for a workbook that `office_oxide` cannot read whole.

use quick_xml::escape::resolve_predefined_entity;
use quick_xml::events::Event;

use super::element::get_attribute;
use crate::extract::escapes::decode_cell_escapes;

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
                Event::GeneralRef(reference) if is_value => match reference
                    .resolve_char_ref()
                    .ok()?
                {
                    Some(character) => value.push(character),
                    None => value.push_str(resolve_predefined_entity(&reference).unwrap_or(" ")),
                },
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
