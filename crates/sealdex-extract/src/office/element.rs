//! Reads XML attributes by their local names, and references to characters.

use quick_xml::escape::{resolve_predefined_entity, unescape};
use quick_xml::events::{BytesRef, BytesStart};

pub(super) fn get_attribute(element: &BytesStart, local_name: &str) -> Option<String> {
    let mut attributes = element.attributes().flatten();
    let attribute =
        attributes.find(|attribute| attribute.key.local_name().into_inner() == local_name)?;
    Some(unescape(&attribute.value).ok()?.into_owned())
}

pub(super) fn get_number(element: &BytesStart, local_name: &str) -> Option<u32> {
    get_attribute(element, local_name)?.parse().ok()
}

/// An entity that is not predefined becomes a space.
pub(super) fn resolve_reference(reference: &BytesRef) -> quick_xml::Result<String> {
    let entity = || resolve_predefined_entity(reference).unwrap_or(" ").to_owned();
    Ok(reference.resolve_char_ref()?.map_or_else(entity, String::from))
}
