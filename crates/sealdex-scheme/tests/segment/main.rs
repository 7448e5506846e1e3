//! Tests of the segment builder, the reader and the server-side evaluation together.

mod corpus;
mod model;
