//! The `firm` and `common` queries over the generated corpus.

use rand::Rng;
use rand::seq::{IndexedRandom, index};
use smallvec::SmallVec;

use super::{Corpus, Document, Keyword};

/// Number of IDs that a `common` search requests beside the exact count.
pub const COMMON_LIMIT: usize = 1000;

const COMMON_TERM_COUNT: usize = 50;

/// A conjunction of distinct keywords.
pub type Query = SmallVec<[Keyword; 4]>;

impl Corpus {
    /// Generates a `firm` query for a random imported document.
    pub fn generate_firm_query(&self, rng: &mut impl Rng) -> Query {
        let document = self.generate_document(rng.random_range(0..self.document_count));
        generate_query_for_document(&document, rng)
    }
}

/// Generates a `firm` query: the client, the year and 1 or 2 terms of `document`, in that order.
pub fn generate_query_for_document(document: &Document, rng: &mut impl Rng) -> Query {
    let (client_and_year, terms) = document.keywords.split_at(2);
    let term_count = rng.random_range(1..=2);
    client_and_year.iter().chain(terms.choose_multiple(rng, term_count)).copied().collect()
}

/// Generates a `common` query: 3 or 4 of the 50 commonest terms.
pub fn generate_common_query(rng: &mut impl Rng) -> Query {
    let term_count = rng.random_range(3..=4);
    let ranks = index::sample(rng, COMMON_TERM_COUNT, term_count);
    ranks.iter().map(|rank| Keyword::from_term(rank as u32)).collect()
}
