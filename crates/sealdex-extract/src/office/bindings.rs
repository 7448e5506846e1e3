//! The XML data that the content controls of a DOCX display instead of their stored text.

use std::collections::HashMap;

use quick_xml::events::Event;

use super::element::resolve_reference;

const MAX_PATH_BYTES: usize = 1024;

/// The text of each element and attribute, by a path such as `/root[1]/name[2]` or `/root[1]/@id`.
#[derive(Default)]
pub(super) struct BoundValues(HashMap<String, String>);

impl BoundValues {
    /// Reads `xml` up to any damage.
    pub(super) fn read_store(&mut self, xml: &str) {
        let mut reader = quick_xml::Reader::from_str(xml);
        reader.config_mut().expand_empty_elements = true;
        let mut path = String::new();
        let mut value = String::new();
        let mut sibling_counts: HashMap<String, usize> = HashMap::new();
        while let Ok(event) = reader.read_event()
            && path.len() <= MAX_PATH_BYTES
        {
            match event {
                Event::Start(element) => {
                    path.extend(["/", element.local_name().into_inner()]);
                    let count = sibling_counts.entry(path.clone()).or_default();
                    *count += 1;
                    path += &format!("[{count}]");
                    for attribute in element.attributes().flatten() {
                        let name = attribute.key.local_name().into_inner();
                        let value = quick_xml::escape::unescape(&attribute.value);
                        self.store_value(format!("{path}/@{name}"), &value.unwrap_or_default());
                    }
                    value.clear();
                }
                Event::End(_) => {
                    self.store_value(path.clone(), &std::mem::take(&mut value));
                    path.truncate(path.rfind('/').unwrap_or(0));
                }
                Event::Text(text) => value.push_str(&text),
                Event::CData(text) => value.push_str(&text),
                Event::GeneralRef(reference) => {
                    value += &resolve_reference(&reference).unwrap_or_default()
                }
                Event::Eof => break,
                _ => {}
            }
        }
    }

    /// Stores that differ only in their namespaces share a path, whose value is then that of each.
    fn store_value(&mut self, path: String, value: &str) {
        // A rich text control is bound to a whole document, which it also stores as text.
        if !value.trim().is_empty() && !value.trim_start().starts_with("<?") {
            let stored = self.0.entry(path).or_default();
            stored.extend([if stored.is_empty() { "" } else { "\n" }, value]);
        }
    }

    /// Evaluates an `xpath` of names and positions, ignoring namespaces.
    pub(super) fn get_value(&self, xpath: &str) -> Option<&str> {
        let steps = xpath.split('/').filter(|step| !step.is_empty()).map(|step| {
            let name = step.rsplit([':', '@']).next().unwrap_or_default();
            match step {
                _ if step.starts_with('@') => format!("/@{}", name.trim_end_matches("[1]")),
                _ if step.ends_with(']') => format!("/{name}"),
                _ => format!("/{name}[1]"),
            }
        });
        self.0.get(&String::from_iter(steps)).map(String::as_str)
    }
}
