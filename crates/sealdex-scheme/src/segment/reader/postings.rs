//! The result of an operation. Only a passed check constructs one.

use smallvec::{SmallVec, smallvec};

use crate::keys::KeywordDigest;
use crate::ordinals::Ordinals;

/// Documents that a scan or a probe returned, in no particular order.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Postings {
    /// The members, then the padding.
    ordinals: Ordinals,
    member_count: usize,
    /// The keyword of each operation, with the end of its members.
    keywords: SmallVec<[(KeywordDigest, u32); 1]>,
}

impl Postings {
    /// The first `member_count` of `ordinals` are the members.
    pub(super) fn new(ordinals: Ordinals, member_count: usize) -> Self {
        Self { ordinals, member_count, keywords: SmallVec::new() }
    }

    pub(super) fn from_members(ordinals: Ordinals) -> Self {
        let member_count = ordinals.len();
        Self::new(ordinals, member_count)
    }

    pub(super) fn with_keyword(self, keyword: KeywordDigest) -> Self {
        Self { keywords: smallvec![(keyword, self.member_count as u32)], ..self }
    }

    /// Returns the members of the operation for `keyword`, among several that were appended.
    pub(crate) fn find_members(&self, keyword: KeywordDigest) -> &[u32] {
        let Some(index) = self.keywords.iter().position(|&(other, _)| other == keyword) else {
            return &[];
        };
        let start = index.checked_sub(1).map_or(0, |previous| self.keywords[previous].1);
        &self.ordinals[start as usize..self.keywords[index].1 as usize]
    }

    /// Returns the documents that have the operation's keyword.
    #[inline]
    pub fn members(&self) -> &[u32] {
        &self.ordinals[..self.member_count]
    }

    /// Returns the members and the documents of the padding, which servers cannot tell apart.
    #[inline]
    pub fn survivors(&self) -> &[u32] {
        &self.ordinals
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.ordinals.is_empty()
    }

    /// Adds the members and the padding of `other`.
    pub(crate) fn append(&mut self, other: Self) {
        let ends = other.keywords.iter();
        self.keywords.extend(ends.map(|&(keyword, end)| (keyword, self.member_count as u32 + end)));
        let start = self.ordinals.len();
        self.ordinals.extend_from_slice(&other.ordinals);
        for index in start..start + other.member_count {
            self.ordinals.swap(self.member_count, index);
            self.member_count += 1;
        }
    }
}
