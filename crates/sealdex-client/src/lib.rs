//! The Sealdex client crate.
