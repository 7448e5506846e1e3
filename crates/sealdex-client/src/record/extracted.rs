//! The text of a file, as its record has them.

use sealdex_text::query::Query;
use sealdex_text::term::{HAS_MEMBERS, HAS_WARNING};
use sealdex_text::{ExtractedText, PART_SEPARATOR, STRUCK_TEXT_WARNING, restore_text};

use super::layout::Record;
use super::unindexed_text::{exclude_misread_text, exclude_unindexed_text};

impl Record {
    /// Returns `None` if only the words of the content are known.
    pub fn restore_extracted_text(&self) -> Option<ExtractedText> {
        let details = self.get_details().filter(|details| details.analyzer_version > 0)?;
        let stream = &details.stream[..details.text_stream_bytes as usize];
        let mut text = restore_text(&self.list_words(), stream);
        // See `is_rebuilt_text`.
        text.truncate(text.trim_end_matches(PART_SEPARATOR).len());
        text.push(PART_SEPARATOR);
        Some(ExtractedText {
            text,
            fields: details.fields,
            warning: details.warning.map(str::to_owned),
            members: details.members.unwrap_or_default(),
            mail: details.mail.unwrap_or_default(),
            has_ocr: details.has_ocr,
            zoneless_dates: details.zoneless_dates.unwrap_or_default(),
            readable_bytes: None,
            duplicate_key: None,
            copy_keys: Vec::new(),
        })
    }

    /// Whether the document matches `query` whatever its unindexed content is. One that has several
    /// members, and cannot be split, certainly matches only by its labels.
    pub fn certainly_matches(&self, query: &Query) -> bool {
        let query = &query.exclude_cut_passages();
        if self.matches(&Query::from_term(HAS_MEMBERS)) {
            let labels = self.list_labels();
            let is_label =
                |leaf: &Query| matches!(leaf, Query::Term(term) if labels.contains(&&**term));
            let is_unknown = |leaf: &Query| leaf.depends_on_analysis() && !is_label(leaf);
            return self.matches(query)
                && !self.matches(&(!query.clone()).remove_leaves(is_unknown));
        } else if !self.matches(&Query::from_term(HAS_WARNING)) {
            return self.matches(query);
        }
        self.matches(&match self.get_details().and_then(|details| details.warning) {
            Some(text) if text.contains(STRUCK_TEXT_WARNING) => {
                exclude_misread_text(query, &self.list_labels())
            }
            _ => exclude_unindexed_text(query),
        })
    }
}
