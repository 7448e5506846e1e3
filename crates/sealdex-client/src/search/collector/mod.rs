//! Stage 6: reduces the matches to what the caller asked for.
//!
//! The matches may be divided into disjoint parts, on any gateways. Each collector reduces a part to
//! a partial result, and these merge in any order and grouping.

mod facets;
mod field_order;
mod hits;
mod page;
mod partial;
mod relevance;

pub(super) use facets::FacetCollector;
pub use facets::{FacetCount, FacetRequest, Facets};
pub(super) use partial::{PageBasis, PartialResults, ResultCollector};
