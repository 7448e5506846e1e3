//! The cryptography of Sealdex: key derivation, encryption, segment building and search tokens.
//! This crate does no I/O.

#![forbid(unsafe_code)]

pub mod content_cipher;
pub mod envelope;
pub mod facets;
pub mod keys;
pub mod ordinals;
pub mod ranking;
pub mod resident;
pub mod search;
pub mod segment;
