//! The client commands, run as a user runs them, against local clusters of real processes.

mod files;
mod harness;
mod import;
mod operation;
