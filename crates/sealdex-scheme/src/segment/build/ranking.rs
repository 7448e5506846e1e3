//! Builds the section of the attachment that ranks matches.

use rayon::prelude::*;

use super::source::SegmentSource;
use super::vocabulary::divide_documents;
use crate::ranking::{PartialIndex, encode_ranking_index};

pub(super) fn encode_section(source: &impl SegmentSource) -> Vec<u8> {
    let get_text = |ordinal| {
        let text = source.get_text(ordinal)?;
        Some((source.get_keywords(ordinal).take(text.word_count as usize), text.stream))
    };
    let tasks = divide_documents(source).into_par_iter();
    let parts = tasks.map(|task| PartialIndex::new(task.start as u32..task.end as u32, get_text));
    encode_ranking_index(parts.collect())
}
