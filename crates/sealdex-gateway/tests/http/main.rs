//! Tests of the gateway over real HTTP, against servers with real sockets and disks.

#![expect(clippy::disallowed_methods, reason = "a test that writes through a client is no request")]

mod access;
mod archives;
mod audit;
mod connections;
mod containers;
mod copies;
mod credentials;
mod directory;
mod documents;
mod expansions;
mod facets;
mod fairness;
mod fencing;
mod file_entries;
mod footnotes;
mod grammars;
mod harness;
mod holds;
mod interruptions;
mod invalid_input;
mod jobs;
mod key_rotation;
mod labels;
mod large_replies;
mod log_integrity;
mod multi_search;
mod operation;
mod provider;
mod queries;
mod query_model;
mod removed_directories;
mod restore_deletes;
mod restore_limits;
mod restored_access;
mod restored_sign_ins;
mod restores;
mod resumed_imports;
mod retries;
mod startup;
mod time_zone;
mod transfer;
mod undecided_proximity;
mod wall_labels;
mod walls;
