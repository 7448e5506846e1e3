//! The text and the members of a file, as its record has them.

use bytes::Bytes;
use sealdex_text::query::Query;
use sealdex_text::term::HAS_WARNING;
use sealdex_text::{
    ExtractedText, FileFields, Member, PART_SEPARATOR, STRUCK_TEXT_WARNING, restore_text,
};

use super::encode::has_unknown_members;
use super::layout::Record;
use super::unindexed_text::{exclude_misread_text, exclude_unindexed_text};
use crate::document::{Body, BodyKind, Document};

/// The text, fields and labels of all members of one file. Those of a parser share no text and stay
/// far below this, but each member of an imported file can name all of the text.
const MAX_MEMBER_INPUT_BYTES: usize = 1 << 30;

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
        })
    }

    /// Whether the document matches `query` whatever its unindexed content is, and so does each
    /// member if it is a mailbox or archive. A member has the labels and the file name of the whole.
    /// Members that exceed [`MAX_MEMBER_INPUT_BYTES`] are not tested, and do not match.
    pub fn matches_in_all_members(&self, query: &Query) -> bool {
        let warning = Query::from_term(HAS_WARNING);
        let certain = self.matches(&warning).then(|| {
            match self.get_details().and_then(|details| details.warning) {
                Some(text) if text.contains(STRUCK_TEXT_WARNING) => {
                    exclude_misread_text(query, &self.list_labels())
                }
                _ => exclude_unindexed_text(query),
            }
        });
        let query = certain.as_ref().unwrap_or(query);
        let BodyKind::File { name, .. } = self.get_kind() else {
            return self.matches(query);
        };
        let mut members =
            self.get_details().and_then(|details| details.members).unwrap_or_default();
        if has_unknown_members(&self.get_kind(), self.get_analyzer_version()) {
            // The members are unknown, so one may have no text and no date.
            members.push(Member::default());
        } else if members.len() < 2 {
            return self.matches(query);
        }
        // A record does not say which members its warning is about.
        let member_query = query.replace_leaves(&|leaf, is_positive| match *leaf == warning {
            true if is_positive => Query::from_constant(false),
            _ => leaf.clone(),
        });
        let file = self.restore_extracted_text().unwrap_or_default();
        let parts = Vec::from_iter(file.text.split_inclusive(PART_SEPARATOR));
        let keywords = Vec::from_iter(self.list_labels().into_iter().map(str::to_owned));
        let shared_values = keywords.iter().chain([&name]).chain(&file.warning);
        let shared_bytes: usize = shared_values.map(|value| value.len() + 1).sum();
        let own_bytes = count_member_bytes(&members, &parts, &file.fields);
        if own_bytes + members.len() * shared_bytes > MAX_MEMBER_INPUT_BYTES {
            return false;
        }
        let matches_member = |member: &Member| {
            let own_parts = parts.iter().skip(member.parts.start as usize).take(member.parts.len());
            let body = Body::File {
                name: name.clone(),
                media_type: String::new(),
                words: Vec::new(),
                content: Bytes::new().into(),
                source: None,
                extracted: Some(ExtractedText {
                    text: own_parts.copied().collect(),
                    fields: file.fields.select_member(member),
                    warning: file.warning.clone(),
                    ..ExtractedText::default()
                }),
            };
            let document = Document { id: self.get_id(), keywords: keywords.clone(), body };
            Self::encode(&document).is_ok_and(|record| record.matches(&member_query))
        };
        self.matches(query) && members.iter().all(matches_member)
    }
}

/// Returns the total size of the `parts` and `fields` that `members` name, with repeats.
fn count_member_bytes(members: &[Member], parts: &[&str], fields: &FileFields) -> usize {
    let mut offsets = vec![0];
    parts.iter().for_each(|part| offsets.push(offsets[offsets.len() - 1] + part.len()));
    let get_offset = |part_index: u32| offsets[parts.len().min(part_index as usize)];
    let count_value_bytes = |values: &[String], indexes: &[u32]| -> usize {
        indexes.iter().filter_map(|&index| values.get(index as usize)).map(String::len).sum()
    };
    let count_bytes = |member: &Member| {
        get_offset(member.parts.end).saturating_sub(get_offset(member.parts.start))
            + count_value_bytes(&fields.from, &member.from)
            + count_value_bytes(&fields.to, &member.to)
    };
    members.iter().map(count_bytes).sum()
}
