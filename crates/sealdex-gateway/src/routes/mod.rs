//! Request handlers, each with its OpenAPI description.

pub(crate) mod archive;
pub(crate) mod audit;
pub(crate) mod backup;
pub(crate) mod by_query;
pub(crate) mod cluster;
pub(crate) mod directory;
pub(crate) mod documents;
pub(crate) mod drives;
pub(crate) mod export;
pub(crate) mod file_entries;
pub(crate) mod holds;
pub(crate) mod import;
pub(crate) mod jobs;
pub(crate) mod labels;
pub(crate) mod membership;
pub(crate) mod multi_search;
pub(crate) mod openapi;
mod restore;
pub(crate) mod search;
pub(crate) mod sign_in;
pub(crate) mod sign_on;
pub(crate) mod table;
pub(crate) mod term_report;
pub(crate) mod text;
pub(crate) mod time_zone;
pub(crate) mod updates;
pub(crate) mod web;
