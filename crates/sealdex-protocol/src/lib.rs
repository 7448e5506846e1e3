//! The Sealdex protocol crate.
