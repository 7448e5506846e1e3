//! Reads the ranking index of a run.

use bytes::Bytes;
use fst::automaton::{Automaton, Str};
use fst::{IntoStreamer, Streamer};
use smallvec::SmallVec;

use super::codes::RankedTerm;
use super::encode::split_dictionary;
use super::list::ProminenceList;
use crate::ordinals::{OrdinalSet, Ordinals};

/// Up to one document in this many, a set of texts is sparse.
const MIN_DOCUMENTS_PER_SPARSE_TEXT: u32 = 32;

/// The length of each text of a run, and the documents in which each word is prominent.
#[derive(Default)]
pub struct RankingIndex {
    document_count: u32,
    /// The length codes by ordinal, then the lists.
    data: Bytes,
    /// `None` if the run has no text.
    dictionary: Option<fst::Map<Bytes>>,
    /// The documents with a token.
    texts: OrdinalSet,
}

/// The lists of a word, or of all words with a prefix.
pub(super) type TermLists<'a> = SmallVec<[ProminenceList<'a>; 1]>;

impl RankingIndex {
    /// Returns the part of the encoded index `bytes` that has no word.
    pub fn get_data(bytes: &[u8]) -> &[u8] {
        split_dictionary(bytes).0
    }

    /// Opens the authenticated output of [`super::encode_ranking_index`]. With a `copy` of
    /// [`Self::get_data`], it keeps no reference to `bytes`.
    pub fn open(bytes: &Bytes, copy: Option<Bytes>, document_count: u32) -> Self {
        if bytes.is_empty() {
            return Self::default();
        }
        let (data, dictionary) = split_dictionary(bytes);
        let (data, dictionary) = match copy {
            Some(copy) => (copy, Bytes::copy_from_slice(dictionary)),
            None => (bytes.slice_ref(data), bytes.slice_ref(dictionary)),
        };
        let texts = Vec::from_iter((0..document_count).filter(|&index| data[index as usize] != 0));
        let texts = OrdinalSet::from_ordinals(&texts, document_count);
        let dictionary = fst::Map::new(dictionary).expect("it was encoded here or authenticated");
        Self { document_count, data, dictionary: Some(dictionary), texts }
    }

    /// Returns the documents with a token whose ordinals are below `end`.
    pub fn list_texts(&self, end: u32) -> OrdinalSet {
        match &self.texts {
            OrdinalSet::Dense(bits)
                if end > self.document_count / MIN_DOCUMENTS_PER_SPARSE_TEXT =>
            {
                let mut bits = bits.clone();
                bits.remove_range(end as usize..);
                OrdinalSet::Dense(bits)
            }
            texts => {
                let mut ordinals = Ordinals::with_capacity(end.min(1 << 14) as usize);
                ordinals.extend(texts.iter_from(0).take_while(|&ordinal| ordinal < end));
                OrdinalSet::Sparse(ordinals)
            }
        }
    }

    #[inline]
    pub(super) fn get_length_code(&self, ordinal: u32) -> u8 {
        self.data.get(ordinal as usize).copied().unwrap_or(0)
    }

    pub(super) fn find_lists(&self, term: &RankedTerm) -> TermLists<'_> {
        let open_list = |offset: u64| ProminenceList::open(&self.data[offset as usize..]);
        let mut lists = TermLists::new();
        let Some(dictionary) = &self.dictionary else { return lists };
        for word in &term.words {
            if !term.is_prefix {
                lists.extend(dictionary.get(word).map(open_list));
                continue;
            }
            let mut extensions = dictionary.search(Str::new(word).starts_with()).into_stream();
            while let Some((_, offset)) = extensions.next() {
                lists.push(open_list(offset));
            }
        }
        lists
    }
}

/// Replaces `codes` by the code of each of the ascending `ordinals` in `lists`.
pub(super) fn read_codes(lists: &TermLists, ordinals: &[u32], codes: &mut Vec<u8>) {
    codes.clear();
    codes.resize(ordinals.len(), 0);
    lists.iter().for_each(|list| list.add_codes(ordinals, codes));
}
