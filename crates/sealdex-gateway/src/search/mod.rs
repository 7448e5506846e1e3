//! Turns a request into a search, and its results into a reply.

pub(crate) mod explanation;
pub(crate) mod facets;
pub(crate) mod hits;
pub(crate) mod matches;
pub(crate) mod query_parsing;
pub(crate) mod reply;
pub(crate) mod request;
pub(crate) mod source_scan;
