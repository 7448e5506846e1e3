//! The result of an operation. Only a passed check constructs one.

use crate::ordinals::Ordinals;

/// Documents that a scan or a probe returned, in no particular order.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Postings {
    /// The members, then the padding.
    pub(super) ordinals: Ordinals,
    pub(super) member_count: usize,
}

impl Postings {
    pub(super) fn from_members(ordinals: Ordinals) -> Self {
        Self { member_count: ordinals.len(), ordinals }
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
        let start = self.ordinals.len();
        self.ordinals.extend_from_slice(&other.ordinals);
        for index in start..start + other.member_count {
            self.ordinals.swap(self.member_count, index);
            self.member_count += 1;
        }
    }
}
