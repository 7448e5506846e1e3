//! The Sealdex server crate.
