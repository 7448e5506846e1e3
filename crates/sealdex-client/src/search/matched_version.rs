//! A match whose record can be read later.

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use sealdex_scheme::keys::LookupKeys;

use super::matches::{Candidate, Matches};
use crate::cluster::SessionGuard;
use crate::memory::MEMORY_PER_RECORD_BYTE;
use crate::record::MAX_RECORD_EXPANSION;
use crate::{Error, Result};

/// One match of a search, in the version that matched.
pub struct MatchedVersion {
    pub(super) matches: Arc<Matches>,
    pub(super) candidate: Candidate,
    /// Makes the servers keep the content until this and the document that was read from it are
    /// dropped. A hit has none, and relies on the pin of its catalog.
    pub(super) session: Option<Arc<SessionGuard>>,
}

impl MatchedVersion {
    /// Returns the live version of the match `id`, given the `hidden` sets of its snapshot. `matches`
    /// is a result of [`Matches::from_tail`] whose tail ascends by hash.
    pub(super) fn locate(
        keys: &LookupKeys,
        matches: &Arc<Matches>,
        hidden: &[Arc<FixedBitSet>],
        id: &str,
    ) -> Self {
        let hash = keys.hash_document_id(id.as_bytes());
        let find_ordinal = |source: usize| match matches.get_run(source) {
            Some(run) if !run.run.shard.contains_hash(hash.0) => None,
            Some(run) => {
                let ordinal = run.get_table().find_ordinal(keys, hash).ok();
                ordinal.filter(|&ordinal| !hidden[source].contains(ordinal as usize))
            }
            None => {
                let index = matches.tail.binary_search_by_key(&hash, |hashed| hashed.hash);
                index.ok().map(|index| index as u32)
            }
        };
        let candidate = (0..=matches.runs.len())
            .find_map(|source| Some(Candidate { source, ordinal: find_ordinal(source)? }));
        let candidate = candidate.expect("the document is a match");
        Self { matches: matches.clone(), candidate, session: None }
    }

    /// Returns the size of the document's record, which has its labels, words and tokens.
    pub fn count_record_bytes(&self) -> usize {
        let Candidate { source, ordinal } = self.candidate;
        match self.matches.get_run(source) {
            Some(run) => run.get_table().get_location(ordinal).length as usize,
            None => self.matches.tail[ordinal as usize].record.0.len(),
        }
    }

    /// Returns an upper bound of [`StoredDocument::estimate_memory`](crate::StoredDocument::estimate_memory)
    /// for this version.
    pub fn estimate_memory(&self) -> usize {
        MEMORY_PER_RECORD_BYTE * MAX_RECORD_EXPANSION * self.count_record_bytes()
    }

    /// Returns the document's ID.
    pub fn get_id(&self) -> Result<String> {
        String::from_utf8(self.matches.get_id(self.candidate).into())
            .map_err(|_| Error::Corrupt { reason: "a document ID is not UTF-8".into() })
    }
}
