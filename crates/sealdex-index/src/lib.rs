//! The Sealdex index crate.
