//! The searchable form of a document's content, before it becomes part of a record.

use foldhash::HashSet;
use sealdex_text::previous_version::{PREVIOUS_ANALYZER_VERSION, may_be_artifact};
use sealdex_text::stream::{Symbol, iter_symbols};
use sealdex_text::term::Field;
use sealdex_text::{ANALYZER_VERSION, Analyzer, ExtractedText, MailFields};

use crate::limits::MAX_TEXT_TERMS;

/// The last analyzer whose release exported and backed up a rebuilt text.
const LAST_REBUILT_TEXT_VERSION: u8 = 3;

pub(super) struct Analysis<'a> {
    pub analyzer: Analyzer,
    pub analyzer_version: u8,
    pub text_stream_bytes: usize,
    pub extracted: Option<&'a ExtractedText>,
    pub warning: Option<String>,
}

impl<'a> Analysis<'a> {
    pub fn from_text(text: &str) -> Self {
        Self::from_text_by_version(text, ANALYZER_VERSION)
    }

    /// Analyzes `text` as `analyzer_version` did.
    pub fn from_text_by_version(text: &str, analyzer_version: u8) -> Self {
        let mut analyzer =
            Analyzer::with_limits(MAX_TEXT_TERMS + 1, usize::MAX).with_version(analyzer_version);
        analyzer.add_text(Field::Text, text);
        Self {
            analyzer_version,
            text_stream_bytes: analyzer.get_stream().len(),
            extracted: None,
            warning: analyzer.describe_omission(),
            analyzer,
        }
    }

    pub fn from_file(name: &str, extracted: Option<&'a ExtractedText>) -> Self {
        let Some(extracted) = extracted else {
            let mut analyzer = Analyzer::default();
            analyzer.add_file_fields(name, &[], &[]);
            return Self {
                analyzer,
                analyzer_version: 0,
                text_stream_bytes: 0,
                extracted: None,
                warning: None,
            };
        };
        Self::from_file_text(extracted.analyze_text().0, name, extracted)
    }

    /// Adds `name` and the fields of `extracted` to `analyzer`, which has the text.
    pub fn from_file_text(
        mut analyzer: Analyzer,
        name: &str,
        extracted: &'a ExtractedText,
    ) -> Self {
        let warning = extracted.describe_omissions(&analyzer);
        let text_stream_bytes = analyzer.get_stream().len();
        analyzer.add_file_fields(name, &extracted.fields.from, &extracted.fields.to);
        let MailFields { subjects, cc, bcc } = &extracted.mail;
        analyzer.add_mail_fields(subjects, cc, bcc);
        let extracted = Some(extracted);
        Self { analyzer, analyzer_version: ANALYZER_VERSION, text_stream_bytes, extracted, warning }
    }

    /// Recovers the analysis of a file from what earlier releases exported and backed up: all its
    /// `words`, and a text that they rebuilt from its tokens. The result is outdated, and lacks
    /// `words` that have no position.
    pub fn from_rebuilt_text(name: &str, words: &[String], extracted: &'a ExtractedText) -> Self {
        let stored = HashSet::from_iter(words.iter().map(String::as_str));
        let is_genuine = |word: &str| !may_be_artifact(word) || stored.contains(word);
        let mut rebuilt = Analyzer::default().with_version(LAST_REBUILT_TEXT_VERSION);
        rebuilt.add_text(Field::Text, &extracted.text);
        let rebuilt_words = Vec::from_iter(rebuilt.iter_words());
        let symbols = iter_symbols(rebuilt.get_stream()).filter(|symbol| match *symbol {
            Symbol::Word(word_index) | Symbol::JoinedWord { word_index, .. } => {
                is_genuine(rebuilt_words[word_index as usize])
            }
            Symbol::Gap | Symbol::PartEnd => true,
        });
        let mut analyzer = Analyzer::default().with_version(LAST_REBUILT_TEXT_VERSION);
        analyzer.add_stored_symbols(&rebuilt_words, symbols);
        let genuine = rebuilt_words.iter().filter(|word| is_genuine(word));
        genuine.for_each(|word| analyzer.add_stored_word(word));
        Self {
            // The text does not show which of the earlier versions wrote it.
            analyzer_version: PREVIOUS_ANALYZER_VERSION,
            warning: extracted.warning.clone(),
            ..Self::from_file_text(analyzer, name, extracted)
        }
    }

    /// Returns the number of distinct words that have a position of their own, which compounds,
    /// amounts and abbreviations lack.
    pub fn count_tokens(&self) -> usize {
        let mut is_token =
            fixedbitset::FixedBitSet::with_capacity(self.analyzer.iter_words().len());
        is_token.extend(iter_symbols(self.analyzer.get_stream()).filter_map(
            |symbol| match symbol {
                Symbol::Word(word_index) => Some(word_index as usize),
                _ => None,
            },
        ));
        is_token.count_ones(..)
    }
}
