//! The label fields of a record.

use sealdex_scheme::segment::LabelBound;
use sealdex_text::field_values::FieldTest;
use sealdex_text::fields::visit_field_labels;

use super::layout::Record;
use crate::document::BodyKind;

impl Record {
    /// Calls `visit` with each label that facets count. It may repeat one.
    pub fn visit_field_labels(&self, visit: impl FnMut(&str)) {
        match self.get_details() {
            Some(details) => visit_field_labels(details.labels, &details.dates, visit),
            None => {
                let labels = self.get_header().iter_plain_labels();
                let labels = labels.filter(|label| label.contains(&b':'));
                visit_field_labels(
                    labels.filter_map(|label| str::from_utf8(label).ok()),
                    &[],
                    visit,
                )
            }
        }
    }

    /// Bounds what the document adds to a segment's attachment. Without a content, that depends only on what
    /// servers know from the sizes of its run: not on which labels are in a field, or are dates.
    pub fn get_label_bound(&self) -> LabelBound {
        let header = self.get_header();
        if self.get_kind() == BodyKind::Empty {
            // A record has one byte for the length of each keyword.
            let name_bytes = self.0.len() - header.id.len();
            return LabelBound::Keywords(name_bytes + 3 * header.keyword_count as usize);
        }
        let mut byte_count = 1;
        self.visit_field_labels(|label| byte_count += label.len() + 2);
        LabelBound::Facets(byte_count)
    }

    /// Whether the document has a label that passes `test`.
    pub fn passes_test(&self, test: &FieldTest) -> bool {
        let mut is_found = false;
        self.visit_field_labels(|label| is_found |= test.accepts_label(label));
        is_found
    }
}
