//! Moves a stored file to another ID, source and file name, without its content.

use foldhash::HashSet;
use sealdex_protocol::limits::MAX_FILE_NAME_BYTES;
use sealdex_text::stream::{Symbol, iter_symbols};
use sealdex_text::term::is_internal;
use sealdex_text::{Analyzer, extract_words};

use super::encode::Parts;
use super::layout::Record;
use crate::document::BodyKind;
use crate::error::{Result, check_limit};

impl Record {
    /// Returns this version with `id` and `source`. A file also gets `new_name`, if there is one.
    pub fn rename_file(&self, id: &str, source: &str, new_name: Option<&str>) -> Result<Self> {
        check_limit("source", source.len(), MAX_FILE_NAME_BYTES)?;
        let upgraded = self.upgrade();
        let mut parts = Parts::decode(&upgraded);
        (parts.id, parts.details.source) = (id.as_bytes(), Some(source));
        let (BodyKind::File { name, .. }, Some(new_name)) = (&mut parts.kind, new_name) else {
            return Ok(parts.encode());
        };
        let old_name = std::mem::replace(name, new_name.to_owned());
        if old_name == new_name {
            return Ok(parts.encode());
        }
        let details = &parts.details;
        let create_analyzer = || match details.analyzer_version {
            0 => Analyzer::with_limits(usize::MAX, usize::MAX),
            version => Analyzer::with_limits(usize::MAX, usize::MAX).with_version(version),
        };
        let (mut analyzer, mut name_analyzer) = (create_analyzer(), create_analyzer());
        name_analyzer.add_file_fields(&old_name, &[], &[]);
        let (text_stream, field_stream) =
            details.stream.split_at(details.text_stream_bytes as usize);
        analyzer.add_stored_symbols(&parts.words, iter_symbols(text_stream));
        let text_stream_bytes = analyzer.get_stream().len() as u32;

        // A word without a position may be the text's as well as the name's: a compound whose tokens
        // the text has, or any word if the record has more than its stream.
        let name_words = HashSet::from_iter(name_analyzer.iter_words());
        let has_unordered_words = details.analyzer_version == 0 || details.kept.is_some();
        let may_be_in_text = |word: &str| {
            let tokens = extract_words(word).into_iter().filter(|token| token != word);
            let tokens =
                Vec::from_iter(tokens.filter(|token| token.chars().all(char::is_alphanumeric)));
            has_unordered_words
                || !tokens.is_empty() && tokens.iter().all(|token| analyzer.contains_word(token))
        };
        let kept = parts.words.iter().filter(|word| {
            !name_words.contains(**word) || !is_internal(word.as_bytes()) && may_be_in_text(word)
        });
        let kept = Vec::from_iter(kept);
        analyzer.add_file_fields(new_name, &[], &[]);
        // The other fields follow the parts of the name.
        let is_part_end = |symbol: &Symbol| matches!(symbol, Symbol::PartEnd);
        let mut fields = iter_symbols(field_stream);
        for _ in iter_symbols(name_analyzer.get_stream()).filter(is_part_end) {
            fields.find(is_part_end);
        }
        analyzer.add_stored_symbols(&parts.words, fields);
        kept.into_iter().for_each(|word| analyzer.add_stored_word(word));
        parts.words = analyzer.iter_words().collect();
        parts.details.word_count = parts.words.len() as u32;
        parts.details.stream = analyzer.get_stream();
        parts.details.text_stream_bytes = text_stream_bytes;
        Ok(parts.encode())
    }
}
