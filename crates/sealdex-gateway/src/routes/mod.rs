//! Request handlers, each with its OpenAPI description.

pub(crate) mod archive;
pub(crate) mod backup;
pub(crate) mod by_query;
pub(crate) mod cluster;
pub(crate) mod conditions;
pub(crate) mod directory;
pub(crate) mod documents;
pub(crate) mod export;
pub(crate) mod extraction;
pub(crate) mod holds;
pub(crate) mod import;
mod manifest;
mod matches;
pub(crate) mod membership;
pub(crate) mod multi_search;
pub(crate) mod openapi;
pub(crate) mod restore;
pub(crate) mod search;
mod search_explanation;
mod search_reply;
mod search_request;
pub(crate) mod sign_on;
pub(crate) mod table;
pub(crate) mod text;
pub(crate) mod updates;
mod upload;
pub(crate) mod web;
