//! The Sealdex bench crate.
