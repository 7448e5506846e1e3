//! Tests of the segment builder, the reader and the server-side evaluation together.

mod corpus;
mod corruption;
mod lying_server;
mod model;
mod pair_matrices;
mod privacy_at_rest;
mod privacy_of_requests;
