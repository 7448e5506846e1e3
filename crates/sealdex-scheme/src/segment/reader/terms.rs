//! The x-terms of a scan.

use crate::keys::KeywordDigest;

/// A keyword by which a scan may filter the documents of its s-term.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct XTerm {
    /// The keyword.
    pub keyword: KeywordDigest,
    /// Its function in the conjunction.
    pub role: Role,
}

/// X-terms form a conjunction of *clauses*. A document satisfies a clause if it holds any of the
/// clause's keywords.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// Starts a clause that a match must satisfy.
    Required,
    /// Starts a clause that a match must not satisfy.
    Excluded,
    /// Continues the clause of the preceding x-term.
    Alternative,
}

/// Splits `x_terms` into clauses.
#[inline]
pub fn list_clauses(x_terms: &[XTerm]) -> impl Iterator<Item = &[XTerm]> + Clone {
    x_terms.chunk_by(|_, next| next.role == Role::Alternative)
}
