//! The analyzed texts of a JSONL file.

use std::io::BufRead;

use rayon::prelude::*;
use sealdex_scheme::segment::{SegmentSource, SourceText};
use sealdex_text::Analyzer;
use sealdex_text::stream::{Symbol, iter_symbols};
use sealdex_text::term::Field;

const BATCH_LINES: usize = 4096;

pub struct Document {
    /// Each word after its length.
    words: Box<[u8]>,
    word_count: u32,
    stream: Box<[u8]>,
}

impl Document {
    fn parse_line(line: &str) -> Self {
        let value: serde_json::Value = serde_json::from_str(line).expect("each line is JSON");
        let mut analyzer = Analyzer::default();
        analyzer.add_text(Field::Text, value["text"].as_str().expect("each line has a text"));
        let words = analyzer
            .iter_words()
            .flat_map(|word| [word.len() as u8].into_iter().chain(word.bytes()));
        Self {
            words: words.collect(),
            word_count: analyzer.iter_words().len() as u32,
            stream: analyzer.get_stream().into(),
        }
    }

    fn iter_words(&self) -> impl Iterator<Item = &[u8]> {
        let mut bytes = &self.words[..];
        std::iter::from_fn(move || {
            let length = *bytes.split_off_first()?;
            bytes.split_off(..length.into())
        })
    }

    pub fn list_tokens(&self) -> Vec<&str> {
        let words = Vec::from_iter(self.iter_words().map(|word| str::from_utf8(word).unwrap()));
        let tokens = iter_symbols(&self.stream).filter_map(|symbol| match symbol {
            Symbol::Word(index) => Some(words[index as usize]),
            _ => None,
        });
        tokens.collect()
    }
}

pub struct Corpus {
    pub documents: Vec<Document>,
}

impl Corpus {
    pub fn read_lines(input: impl BufRead, max_count: usize) -> Self {
        let mut lines = input.lines().take(max_count).map(|line| line.expect("the input is UTF-8"));
        let mut documents = Vec::new();
        while let batch = Vec::from_iter(lines.by_ref().take(BATCH_LINES))
            && !batch.is_empty()
        {
            documents.par_extend(batch.par_iter().map(|line| Document::parse_line(line)));
        }
        Self { documents }
    }

    pub fn count_tokens(&self) -> usize {
        self.documents.par_iter().map(|document| document.list_tokens().len()).sum()
    }
}

impl SegmentSource for Corpus {
    fn document_count(&self) -> u32 {
        self.documents.len() as u32
    }

    fn get_keywords(&self, ordinal: u32) -> impl Iterator<Item = &[u8]> {
        self.documents[ordinal as usize].iter_words()
    }

    fn get_text(&self, ordinal: u32) -> Option<SourceText<'_>> {
        let Document { word_count, ref stream, .. } = self.documents[ordinal as usize];
        Some(SourceText { word_count, stream, ..SourceText::default() })
    }
}
