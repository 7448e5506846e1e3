//! Alternative keywords, and what a resident index knows of them.

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};

use crate::keys::{KeywordDigest, LookupKeys};
use crate::ordinals::{OrdinalSet, OrdinalUnion};
use crate::resident::{FieldCoverage, FieldName, LabelField, ResidentIndex, get_field_name};
use crate::segment::Clause;

/// More labels of one field are listed from its array, which costs less than a scan of each.
const MAX_SCANNED_LABELS: usize = 32;

/// Fewer ordinals are tested for a resident label in its array, which costs less than a block each.
const MIN_LIST_TESTS: usize = 32;

/// With fewer ordinals for each label, testing them costs less than locating the labels' documents.
const MIN_ORDINALS_PER_LISTED_LABEL: usize = 16;

/// Matches a document that has any of some keywords: labels of one field, or keywords of none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Terms {
    /// Ascending by [`KeywordDigest::to_integer`], which is an order that servers cannot interpret.
    pub(super) digests: SmallVec<[KeywordDigest; 1]>,
    field: Option<FieldName>,
    /// In a plan, whether each of `digests` is resident in the collection's segments that have it.
    residency: SmallVec<[bool; 8]>,
}

impl Terms {
    /// Returns the terms that consist of `keyword`.
    pub fn from_keyword(keys: &LookupKeys, keyword: &[u8]) -> Self {
        Self {
            digests: smallvec![keys.digest_keyword(keyword)],
            field: get_field_name(keyword).map(FieldName::from_slice),
            residency: SmallVec::new(),
        }
    }

    /// Returns the union of `alternatives`, as one value for each field.
    pub fn group_by_field(alternatives: impl IntoIterator<Item = Self>) -> Vec<Self> {
        let mut groups = Vec::from_iter(alternatives);
        groups.sort_unstable_by(|left, right| left.field.cmp(&right.field));
        groups.dedup_by(|next, group| {
            let is_same_field = next.field == group.field;
            if is_same_field {
                group.digests.append(&mut next.digests);
            }
            is_same_field
        });
        for group in &mut groups {
            group.digests.sort_unstable_by_key(|digest| digest.to_integer());
            group.digests.dedup();
        }
        groups.shrink_to_fit();
        groups
    }

    /// Returns these terms without the keywords that have `digests`.
    pub fn exclude_keywords(&self, digests: &[KeywordDigest]) -> Self {
        self.clone().remove_digests(digests)
    }

    /// Removes the keywords of `other`, and returns `None` if none remains.
    pub fn subtract_terms(self, other: &Self) -> Option<Self> {
        Some(self.remove_digests(&other.digests)).filter(|rest| !rest.digests.is_empty())
    }

    fn remove_digests(mut self, digests: &[KeywordDigest]) -> Self {
        for digest in digests {
            let key = digest.to_integer();
            if let Ok(index) = self.digests.binary_search_by_key(&key, |own| own.to_integer()) {
                self.digests.remove(index);
            }
        }
        self
    }

    /// Returns a value that identifies the keywords. Digests are secret and pseudorandom, so no
    /// caller can find two sets with the same sum.
    pub fn compute_key(&self) -> u128 {
        self.digests.iter().map(|digest| digest.to_integer()).fold(0, u128::wrapping_add)
    }

    /// Whether `index` can tell for any document whether it matches.
    #[inline]
    pub fn is_testable(&self, index: &ResidentIndex) -> bool {
        self.get_field(index).is_some() || self.iter_remote(index).next().is_none()
    }

    /// Removes the matches from `set`. The terms must be [testable](Self::is_testable).
    pub fn remove_matches(&self, index: &ResidentIndex, set: &mut OrdinalSet) {
        assert!(self.is_testable(index), "the terms need lists that are not resident");
        self.retain_ordinals(index, &[], set, false);
    }

    /// Keeps only the matches in `set`. The terms must be [testable](Self::is_testable).
    pub fn retain_matches(&self, index: &ResidentIndex, set: &mut OrdinalSet) {
        assert!(self.is_testable(index), "the terms need lists that are not resident");
        self.retain_ordinals(index, &[], set, true);
    }

    /// Like [`Self::remove_matches`], if each document of `set` has another label of the same field.
    /// Then only the documents with several labels can match.
    pub fn remove_further_labels(&self, index: &ResidentIndex, set: &mut OrdinalSet) {
        if let Some(FieldCoverage::Array(field)) = self.get_field(index)
            && !set.is_smaller_than(field.count_side_entries())
        {
            let mut matches = field.list_side_ordinals();
            field.retain_ordinals(&mut matches, &self.digests, true);
            return set.remove_set(&matches);
        }
        self.remove_matches(index, set);
    }

    /// Whether both are labels of one field, and have none in common.
    pub(super) fn are_other_labels(&self, other: &Self) -> bool {
        let is_shared = |digest: &KeywordDigest| {
            other
                .digests
                .binary_search_by_key(&digest.to_integer(), |label| label.to_integer())
                .is_ok()
        };
        self.field.is_some() && self.field == other.field && !self.digests.iter().any(is_shared)
    }

    /// Whether the matches are listed without a scan.
    #[inline]
    pub(super) fn is_listable(&self, index: &ResidentIndex) -> bool {
        self.is_listed_from_array(index) || self.iter_remote(index).next().is_none()
    }

    pub(super) fn has_many_labels(&self) -> bool {
        self.digests.len() > MAX_SCANNED_LABELS && self.field.is_some()
    }

    pub(super) fn resolve_residency(&mut self, is_resident: impl Fn(KeywordDigest) -> bool) {
        self.residency = self.digests.iter().copied().map(is_resident).collect();
    }

    pub(super) fn has_remote_keyword(&self) -> bool {
        self.residency.contains(&false)
    }

    /// Returns the terms as a clause of a scan.
    #[inline]
    pub(super) fn get_clause(&self) -> Clause<'_> {
        Clause { keywords: &self.digests, has_resident_keyword: self.residency.contains(&true) }
    }

    /// Iterates over the keywords that only servers can test. One that no document of `index` has is
    /// treated as in the other segments, so that servers do not learn of its absence.
    #[inline]
    pub(super) fn iter_remote(&self, index: &ResidentIndex) -> impl Iterator<Item = KeywordDigest> {
        let is_remote = |&(digest_index, &digest): &(usize, &KeywordDigest)| {
            !index.is_resident(digest)
                && (self.residency.get(digest_index) != Some(&true) || index.is_stored(digest))
        };
        self.digests.iter().enumerate().filter(is_remote).map(|(_, &digest)| digest)
    }

    /// Returns the matches, given the `fetched` documents of the remote keywords.
    pub(super) fn list_matches(&self, index: &ResidentIndex, fetched: &[u32]) -> OrdinalSet {
        if self.is_listed_from_array(index) {
            return match self.get_field(index) {
                Some(FieldCoverage::Array(field)) => self.list_labeled(index, field),
                _ => OrdinalSet::default(),
            };
        }
        self.unite_lists(index, fetched)
    }

    /// Returns the documents of `field` with any of the labels.
    fn list_labeled(&self, index: &ResidentIndex, field: &LabelField) -> OrdinalSet {
        let members = self.digests.iter().flat_map(|&digest| field.iter_members(digest));
        self.unite_lists(index, &Vec::from_iter(members))
    }

    /// Returns the union of `ordinals` and the resident lists.
    fn unite_lists(&self, index: &ResidentIndex, ordinals: &[u32]) -> OrdinalSet {
        let document_count = index.document_count();
        let mut union = OrdinalUnion::new(document_count);
        for list in self.digests.iter().filter_map(|&digest| index.get_list(digest)) {
            let members = list.decode_ordinals(document_count);
            if self.digests.len() == 1 {
                return members;
            }
            union.add_set(&members);
        }
        union.add_ordinals(ordinals);
        union.into_set()
    }

    /// Whether listing the documents of `field` with the labels costs less than testing `set`.
    fn is_rarer_than(&self, index: &ResidentIndex, field: &LabelField, set: &OrdinalSet) -> bool {
        let count_documents =
            |&digest| index.count_listed_documents(digest) + field.iter_members(digest).len();
        let set_count = set.count_ordinals();
        set_count >= MIN_ORDINALS_PER_LISTED_LABEL * self.digests.len()
            && self.digests.iter().map(count_documents).sum::<usize>() < set_count
    }

    /// Keeps the ordinals of `set` for which matching equals `is_match`, given those `fetched` of
    /// them that have a remote keyword.
    pub(super) fn retain_ordinals(
        &self,
        index: &ResidentIndex,
        fetched: &[u32],
        set: &mut OrdinalSet,
        is_match: bool,
    ) {
        if let (&[digest], true) = (&self.digests[..], is_match)
            && let Some(list) = index.get_list(digest)
            && (list.is_bitmap()
                || !set.is_smaller_than(MIN_LIST_TESTS)
                || self.get_field(index).is_none())
        {
            return list.retain_members(set);
        }
        let matches = match self.get_field(index) {
            Some(FieldCoverage::Array(field)) if self.is_rarer_than(index, field, set) => {
                self.list_labeled(index, field)
            }
            Some(FieldCoverage::Array(field)) => {
                return field.retain_ordinals(set, &self.digests, is_match);
            }
            Some(FieldCoverage::Absent) => OrdinalSet::default(),
            None => {
                let mut matches = OrdinalUnion::new(index.document_count());
                matches.add_ordinals(fetched);
                for list in self.digests.iter().filter_map(|&digest| index.get_list(digest)) {
                    let mut members = set.clone();
                    list.retain_members(&mut members);
                    matches.add_set(&members);
                }
                matches.into_set()
            }
        };
        match is_match {
            true => set.intersect_with(&matches),
            false => set.remove_set(&matches),
        }
    }

    #[inline]
    fn is_listed_from_array(&self, index: &ResidentIndex) -> bool {
        self.has_many_labels() && self.get_field(index).is_some()
    }

    #[inline]
    fn get_field<'a>(&self, index: &'a ResidentIndex) -> Option<FieldCoverage<'a>> {
        index.get_field(self.field.as_ref()?)
    }
}
