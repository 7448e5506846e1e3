//! Tests of the segment builder, the reader and the server-side evaluation together.

mod corpus;
mod corruption;
mod model;
mod paging;
mod pair_matrices;
mod plans;
mod privacy_at_rest;
mod privacy_of_requests;
