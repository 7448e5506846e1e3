//! Writes the number of each paragraph of a DOC, DOCX or ODT, before and after its tracked changes.

use super::numbering::{Label, ListItem, ListReference, Numbering, Version};
use crate::readings::{RunStyle, TextBuilder};

pub(super) const APPROXIMATE_NUMBERS_WARNING: &str = "some automatic list numbers are in an unsupported format or language, and are not indexed as displayed";

const VERSIONS: [Version; 2] = [Version::Current, Version::Earlier];

/// The list counters of a document.
pub(super) trait ParagraphCounter {
    /// Advances the counters of `version`, and returns the label that `paragraph` has in it.
    fn count_in_version(&mut self, paragraph: &Paragraph, version: Version) -> Option<Label>;
}

impl ParagraphCounter for Numbering {
    fn count_in_version(&mut self, paragraph: &Paragraph, version: Version) -> Option<Label> {
        let earlier =
            paragraph.earlier_reference.as_ref().filter(|_| matches!(version, Version::Earlier));
        self.count_paragraph(earlier.unwrap_or(&paragraph.reference), version)
    }
}

/// The current paragraph. In a version that lacks its mark, it continues in the next one.
#[derive(Default)]
pub(super) struct Paragraph {
    pub reference: ListReference,
    /// The properties before a tracked change of them.
    pub earlier_reference: Option<ListReference>,
    /// What numbers the paragraph in OpenDocument.
    pub list_item: Option<ListItem>,
    pub mark_style: RunStyle,
    /// For each of [`VERSIONS`].
    is_counted: [bool; 2],
}

impl Paragraph {
    /// Precedes a run in `style`. Returns whether the label that it adds is approximate.
    pub(super) fn push_label(
        &mut self,
        style: RunStyle,
        numbering: &mut (impl ParagraphCounter + ?Sized),
        text: &mut TextBuilder,
    ) -> bool {
        let is_present = [!style.is_deleted, !style.is_inserted];
        let [current, earlier] = [0, 1].map(|index| {
            let is_first =
                is_present[index] && !std::mem::replace(&mut self.is_counted[index], true);
            is_first.then(|| numbering.count_in_version(self, VERSIONS[index]))?
        });
        let is_changed = current != earlier;
        let mut push_version = |label: Option<Label>, style| {
            let Some(label) = label else { return false };
            if label.text.contains(char::is_alphanumeric) {
                text.push_run(&(label.text + " "), style);
            }
            label.is_approximate
        };
        let style = RunStyle::default();
        push_version(earlier.filter(|_| is_changed), RunStyle { is_deleted: true, ..style })
            | push_version(current, RunStyle { is_inserted: is_changed, ..style })
    }

    /// Counts the paragraph if it had no text, and begins the next. Returns like [`Self::push_label`].
    pub(super) fn end_paragraph(
        &mut self,
        numbering: &mut (impl ParagraphCounter + ?Sized),
        text: &mut TextBuilder,
    ) -> bool {
        let RunStyle { is_deleted, is_inserted, .. } = self.mark_style;
        let is_approximate = self.push_label(self.mark_style, numbering, text);
        let is_counted = [self.is_counted[0] && is_deleted, self.is_counted[1] && is_inserted];
        *self = Self { is_counted, ..Self::default() };
        is_approximate
    }
}
