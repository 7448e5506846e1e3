//! The Sealdex scheme crate.
