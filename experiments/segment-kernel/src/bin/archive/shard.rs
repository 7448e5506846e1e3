//! One shard of the `archive` corpus, in about the memory that its records would take.

use rayon::prelude::*;
use sealdex_bench::workload::archive::ArchiveText;
use sealdex_scheme::segment::{SegmentSource, SourceText};
use sealdex_text::Analyzer;
use sealdex_text::term::Field;

pub const SEED: u64 = 1;

struct Document {
    /// Each word and then each label, after its length. The token stream follows.
    bytes: Box<[u8]>,
    stream_start: usize,
    word_count: u32,
}

pub struct Shard(Vec<Document>);

impl Shard {
    /// Takes one of each `2^depth` texts of a collection. Without `has_streams`, the text lists are small.
    pub fn generate(collection_size: u32, depth: u8, has_streams: bool) -> Self {
        let numbers = (0..collection_size).into_par_iter().step_by(1 << depth);
        let documents = numbers.map(|number| {
            let text = ArchiveText::generate_version(SEED, number, 0);
            let mut analyzer = Analyzer::default();
            analyzer.add_text(Field::Text, &text.format_text());
            let labels = text.format_labels();
            let mut bytes = Vec::new();
            for keyword in analyzer.iter_words().chain(labels.iter().map(String::as_str)) {
                bytes.push(keyword.len() as u8);
                bytes.extend_from_slice(keyword.as_bytes());
            }
            let stream_start = bytes.len();
            bytes.extend_from_slice(if has_streams { analyzer.get_stream() } else { &[] });
            let word_count = analyzer.iter_words().len() as u32;
            Document { bytes: bytes[..].into(), stream_start, word_count }
        });
        Self(documents.collect())
    }

    /// Returns the ordinals of the documents with all of the distinct `keywords`, by a full scan.
    pub fn find_matches(&self, keywords: &[String]) -> Vec<u32> {
        let is_queried = |own: &&[u8]| keywords.iter().any(|keyword| keyword.as_bytes() == *own);
        let is_match = |&ordinal: &u32| {
            self.get_keywords(ordinal).filter(is_queried).count() == keywords.len()
        };
        (0..self.document_count()).into_par_iter().filter(is_match).collect()
    }
}

impl SegmentSource for Shard {
    fn document_count(&self) -> u32 {
        self.0.len() as u32
    }

    fn get_keywords(&self, ordinal: u32) -> impl Iterator<Item = &[u8]> {
        let document = &self.0[ordinal as usize];
        let mut rest = &document.bytes[..document.stream_start];
        std::iter::from_fn(move || {
            let length = usize::from(*rest.split_off_first()?);
            rest.split_off(..length)
        })
    }

    fn get_text(&self, ordinal: u32) -> Option<SourceText<'_>> {
        let Document { bytes, stream_start, word_count } = &self.0[ordinal as usize];
        let stream = &bytes[*stream_start..];
        Some(SourceText { word_count: *word_count, stream, ..SourceText::default() })
    }
}
