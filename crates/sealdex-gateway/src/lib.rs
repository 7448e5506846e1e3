//! The Sealdex gateway crate.
