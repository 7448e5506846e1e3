//! The Sealdex text crate.
