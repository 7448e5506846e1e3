//! Accumulates the words and warnings of one file.

use indexmap::IndexSet;

use super::{ExtractError, Extraction, Field, TextSink};
use crate::extract_words;

const MAX_WARNINGS: usize = 20;
const MAX_WARNING_BYTES: usize = 500;

/// Total size of a file's words. It keeps the document's record within one update.
const MAX_TOTAL_WORD_BYTES: usize = 12 << 20;

#[derive(Default)]
pub(super) struct WordCollector {
    words: IndexSet<String, foldhash::fast::RandomState>,
    text: String,
    fields: IndexSet<Field>,
    word_bytes: usize,
    max_words: usize,
    warnings: Vec<String>,
    omitted_warning_count: usize,
}

impl WordCollector {
    pub(super) fn new(max_words: usize) -> Self {
        Self { max_words, ..Self::default() }
    }

    /// `error` is what ended the extraction early, if anything did.
    pub(super) fn into_extraction(
        self,
        media_type: &str,
        error: Option<ExtractError>,
    ) -> Extraction {
        let mut warnings = self.warnings;
        if self.omitted_warning_count > 0 {
            warnings.push(format!("{} more warnings", self.omitted_warning_count));
        }
        warnings.extend(error.map(|error| error.to_string()));
        if self.words.is_empty() {
            warnings.insert(0, "no text was found".to_owned());
        }
        Extraction {
            media_type: media_type.to_owned(),
            readable_bytes: self.text.len(),
            text: self.text,
            fields: self.fields.into_iter().collect(),
            words: self.words.into_iter().collect(),
            warning: (!warnings.is_empty()).then(|| warnings.join("; ")),
        }
    }
}

impl TextSink for WordCollector {
    fn add_text(&mut self, text: &str) -> Result<(), ExtractError> {
        self.text.push_str(text);
        for word in extract_words(text) {
            if self.words.contains(&word) {
                continue;
            }
            if self.words.len() >= self.max_words || self.word_bytes >= MAX_TOTAL_WORD_BYTES {
                return Err(ExtractError::TooManyWords(self.words.len()));
            }
            self.word_bytes += word.len();
            self.words.insert(word);
        }
        Ok(())
    }

    fn add_field(&mut self, field: Field) -> Result<(), ExtractError> {
        self.fields.insert(field);
        Ok(())
    }

    fn add_warning(&mut self, mut warning: String) -> Result<(), ExtractError> {
        if self.warnings.len() < MAX_WARNINGS {
            warning.truncate(warning.floor_char_boundary(MAX_WARNING_BYTES));
            self.warnings.push(warning);
        } else {
            self.omitted_warning_count += 1;
        }
        Ok(())
    }
}
