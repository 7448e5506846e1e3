//! Builds the section of the attachment that ranks matches.

use rayon::prelude::*;

use super::source::SegmentSource;
use super::vocabulary::{Vocabulary, divide_documents};
use crate::ranking::RankingEncoder;

pub(super) fn encode_section(source: &impl SegmentSource, vocabulary: &Vocabulary) -> Vec<u8> {
    let get_text = |ordinal| {
        let text = source.get_text(ordinal).unwrap_or_default();
        (&vocabulary.documents.get_row(ordinal as usize)[..text.word_count as usize], text.stream)
    };
    let keyword_count = vocabulary.digests.len() as u32;
    let encoder = RankingEncoder::new(keyword_count, |rank| vocabulary.get_text(rank as usize));
    let tasks = divide_documents(source).into_par_iter();
    let parts =
        tasks.map(|task| encoder.analyze_texts(task.start as u32..task.end as u32, get_text));
    encoder.encode_parts(parts.collect())
}
