//! Tests of the segment builder, the reader and the server-side evaluation together.

mod corpus;
mod corruption;
mod formulas;
mod lying_server;
mod memory_tiers;
mod model;
mod privacy_at_rest;
mod privacy_of_requests;
mod text_lists;
