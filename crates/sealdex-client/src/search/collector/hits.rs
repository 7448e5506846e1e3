//! The first matches in some order, with their IDs.

use itertools::Itertools;
use sealdex_protocol::limits::MAX_PAGE_IDS;
use sealdex_scheme::keys::LookupKeys;
use serde::{Deserialize, Serialize};

use crate::search::matches::{Candidate, Matches};
use crate::search::results::IdBatch;
use crate::{Error, Result};

/// Refuses a page of `id_count` IDs in another order than that of their hashes, if that is too long.
pub(super) fn check_sorted_count(id_count: usize) -> Result<()> {
    if id_count > MAX_PAGE_IDS {
        let problem = format!("is required to sort over {MAX_PAGE_IDS} matches");
        return Err(Error::from_input("limit", problem));
    }
    Ok(())
}

/// Documents in ascending order of a key `K`, and then of their hashes.
#[derive(Serialize, Deserialize)]
pub(in crate::search) struct TopHits<K> {
    pub keys: Vec<K>,
    pub ids: IdBatch,
}

impl<K> Default for TopHits<K> {
    fn default() -> Self {
        Self { keys: Vec::new(), ids: IdBatch::default() }
    }
}

impl<K: Clone + Ord> TopHits<K> {
    /// Selects the first `max_count` candidates of `sources`, each of which is in that order.
    pub fn from_sorted_sources(
        lookup_keys: &LookupKeys,
        matches: &Matches,
        sources: impl Iterator<Item = impl Iterator<Item = (K, Candidate)>>,
        max_count: usize,
    ) -> Result<Self> {
        let get_hash = |candidate| lookup_keys.hash_document_id(&matches.get_id(candidate));
        let precedes = |left: &(K, _), right: &(K, _)| {
            left.0.cmp(&right.0).then_with(|| get_hash(left.1).cmp(&get_hash(right.1))).is_lt()
        };
        let (keys, candidates): (_, Vec<_>) = sources.kmerge_by(precedes).take(max_count).unzip();
        Ok(Self { keys, ids: IdBatch::new(matches, &candidates)? })
    }

    /// Selects the first `max_count` documents of both.
    pub fn merge_hits(self, other: Self, lookup_keys: &LookupKeys, max_count: usize) -> Self {
        if other.keys.is_empty() {
            return self;
        }
        let get_hash = |id: &str| lookup_keys.hash_document_id(id.as_bytes());
        let precedes = |left: &(K, _), right: &(K, _)| {
            left.0.cmp(&right.0).then_with(|| get_hash(left.1).cmp(&get_hash(right.1))).is_lt()
        };
        let merged = self.iter_hits().merge_by(other.iter_hits(), precedes);
        let (keys, ids) = merged.take(max_count).unzip();
        Self { keys, ids }
    }

    /// Keeps the first `max_count` documents, and returns whether there were more.
    pub fn truncate_hits(&mut self, max_count: usize) -> bool {
        let has_more = self.keys.len() > max_count;
        self.keys.truncate(max_count);
        self.ids.truncate(max_count);
        has_more
    }

    fn iter_hits(&self) -> impl Iterator<Item = (K, &str)> {
        self.keys.iter().cloned().zip(self.ids.iter())
    }
}
