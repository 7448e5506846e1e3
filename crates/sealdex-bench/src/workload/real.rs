//! A corpus of real documents in the import format, with a plaintext inverted index.

use std::collections::BTreeMap;
use std::path::Path;

use foldhash::HashMap;
use rand::Rng;
use rand::seq::IndexedRandom;
use rayon::prelude::*;
use sealdex_text::{extract_words, normalize_keyword};
use serde::Deserialize;

use crate::BenchError;

const MAX_QUERY_LENGTH: usize = 6;

/// The documents of a JSONL file. A document's number is the rank of its ID.
pub struct RealCorpus {
    documents: Vec<RealDocument>,
    numbers_by_id: HashMap<String, u32>,
    postings: HashMap<String, Vec<u32>>,
}

/// A document as the cluster indexes it.
pub struct RealDocument {
    /// The document's ID.
    pub id: String,
    /// The normalized keywords and the words of the text: sorted, distinct and never empty.
    pub keywords: Vec<String>,
}

#[derive(Deserialize)]
struct ImportLine {
    id: String,
    keywords: Option<Vec<String>>,
    text: Option<String>,
}

impl RealCorpus {
    /// Reads and tokenizes the JSONL file at `path`. The last line with an ID wins.
    pub fn read_file(path: &Path) -> Result<Self, BenchError> {
        let text = std::fs::read_to_string(path).map_err(BenchError::for_file(path))?;
        let mut lines = BTreeMap::new();
        for line in
            serde_json::Deserializer::from_str(text.trim_start_matches('\u{feff}')).into_iter()
        {
            let line: ImportLine = line.map_err(BenchError::for_file(path))?;
            lines.insert(line.id.clone(), line);
        }
        let documents: Vec<_> =
            lines.into_par_iter().filter_map(|(_, line)| tokenize_line(line)).collect();
        if documents.is_empty() {
            return Err(BenchError::for_file(path)("no document has a keyword or text"));
        }
        let mut postings = HashMap::<String, Vec<u32>>::default();
        for (number, document) in (0..).zip(&documents) {
            for keyword in &document.keywords {
                postings.entry(keyword.clone()).or_default().push(number);
            }
        }
        let numbers_by_id = documents.iter().map(|document| document.id.clone()).zip(0..).collect();
        Ok(Self { documents, numbers_by_id, postings })
    }

    /// The documents that have a keyword, by number.
    pub fn documents(&self) -> &[RealDocument] {
        &self.documents
    }

    /// Returns the number of the document with this `id`.
    pub fn find_number(&self, id: &str) -> Option<u32> {
        self.numbers_by_id.get(id).copied()
    }

    /// Generates a `real` query: 1 to 6 distinct keywords of a random document.
    pub fn generate_query(&self, rng: &mut impl Rng) -> Vec<&str> {
        let document = self.documents.choose(rng).expect("the corpus is not empty");
        let length = rng.random_range(1..=MAX_QUERY_LENGTH);
        document.keywords.choose_multiple(rng, length).map(String::as_str).collect()
    }

    /// Returns the ascending numbers of the documents that have every keyword of `query`.
    pub fn find_matches<K: AsRef<str>>(&self, query: &[K]) -> Vec<u32> {
        let get_list =
            |keyword: &K| self.postings.get(keyword.as_ref()).map_or(&[][..], Vec::as_slice);
        intersect_lists(query.iter().map(get_list).collect())
    }
}

/// Intersects ascending `lists`.
pub fn intersect_lists(mut lists: Vec<&[u32]>) -> Vec<u32> {
    lists.sort_by_key(|list| list.len());
    let Some((shortest, others)) = lists.split_first() else { return Vec::new() };
    let is_in_others = |number: &u32| others.iter().all(|list| list.binary_search(number).is_ok());
    shortest.iter().copied().filter(is_in_others).collect()
}

fn tokenize_line(line: ImportLine) -> Option<RealDocument> {
    let mut keywords = extract_words(&line.text.unwrap_or_default());
    keywords.extend(
        line.keywords.iter().flatten().map(|keyword| normalize_keyword(keyword).into_owned()),
    );
    keywords.sort_unstable();
    keywords.dedup();
    (!keywords.is_empty()).then_some(RealDocument { id: line.id, keywords })
}
