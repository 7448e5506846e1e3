//! Tests of the gateway over real HTTP, against servers with real sockets and disks.

mod access;
mod connections;
mod directory;
mod documents;
mod fairness;
mod harness;
mod holds;
mod invalid_input;
mod labels;
mod large_replies;
mod log_integrity;
mod multi_search;
mod operation;
mod queries;
mod query_model;
mod transfer;
mod wall_labels;
mod walls;
