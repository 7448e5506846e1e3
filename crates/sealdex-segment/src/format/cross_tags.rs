//! The cross-tag table: a hash table of keyword-document pairs, whose buckets are encrypted.
//!
//! A probe names a bucket, and its reply is all of that bucket. Many pairs share one, and an absent
//! pair has one too, so a server cannot tell which pair is tested.

use super::blocks::PAYLOAD_BYTES;
use super::modular::TAG_BYTES;

/// The size of an encrypted bucket. Its tag follows it, and ends the block.
pub const BUCKET_BYTES: usize = PAYLOAD_BYTES - TAG_BYTES;
/// The size of a bucket's index in a request.
pub const ADDRESS_BYTES: usize = 3;
