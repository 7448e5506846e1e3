//! The client commands, run as a user runs them, against local clusters of real processes.

mod addresses;
mod backup;
mod bench;
mod deletions;
mod deployment;
mod drives;
mod files;
mod harness;
mod import;
mod key_protection;
mod key_rotation;
mod label_variants;
mod local;
mod membership;
mod operation;
mod process;
mod queries;
mod records;
mod request_proxy;
mod retries;
mod sync_deletions;
mod sync_evidence;
mod sync_model;
mod sync_moves;
mod sync_walls;
