//! Seeded corpora and query generators.
//!
//! ```
//! use sealdex_bench::workload::{Corpus, create_rng};
//!
//! let corpus = Corpus::new(7, 1_000_000);
//! let document = corpus.generate_document(123);
//! assert_eq!(document.id().as_str(), "case-000000000000123");
//! assert_eq!(document.keywords.len(), 60);
//!
//! let query = corpus.generate_firm_query(&mut create_rng(1, 0));
//! assert!(query[0].as_str().starts_with("client:"));
//! ```

pub mod archive;
mod corpus;
mod day;
mod distribution;
mod keyword;
mod query;
mod real;
mod text;
mod text_source;
mod update;

pub use corpus::{Corpus, Document, DocumentId, KEYWORDS_PER_DOCUMENT};
pub use day::{DAY_LIMIT, Walls, generate_day_query, generate_walls, list_held_clients};
pub use keyword::{Keyword, get_keyword_names};
pub use query::{COMMON_LIMIT, Query, generate_common_query, generate_query_for_document};
use rand::{RngCore, SeedableRng};
use rand_xoshiro::{SplitMix64, Xoshiro256PlusPlus};
pub use real::{RealCorpus, RealDocument, intersect_lists};
pub use text::{Passages, TEXT_LIMIT, TextClause, TextForm};
pub use text_source::TextSource;
pub use update::Update;

/// A generator whose output is the same on every platform.
pub type WorkloadRng = Xoshiro256PlusPlus;

/// Creates the generator for one of the independent streams of `seed`.
pub fn create_rng(seed: u64, stream: u64) -> WorkloadRng {
    WorkloadRng::seed_from_u64(hash_integer(hash_integer(seed) ^ stream))
}

/// A fast, non-cryptographic bijection with full avalanche.
pub(crate) fn hash_integer(value: u64) -> u64 {
    SplitMix64::seed_from_u64(value).next_u64()
}
