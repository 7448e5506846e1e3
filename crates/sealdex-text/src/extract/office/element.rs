//! Reads XML attributes by their local names.

use quick_xml::escape::unescape;
use quick_xml::events::BytesStart;

pub(super) fn get_attribute(element: &BytesStart, local_name: &str) -> Option<String> {
    let mut attributes = element.attributes().flatten();
    let attribute =
        attributes.find(|attribute| attribute.key.local_name().into_inner() == local_name)?;
    Some(unescape(&attribute.value).ok()?.into_owned())
}

pub(super) fn get_number(element: &BytesStart, local_name: &str) -> Option<u32> {
    get_attribute(element, local_name)?.parse().ok()
}
