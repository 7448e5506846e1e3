//! The encodings of a segment file and of its requests and replies, and the steps of a search that
//! a client repeats to verify a reply.

pub mod bits;
pub mod blocks;
pub mod cipher;
mod crc;
pub mod cross_tags;
pub mod filter;
pub mod layout;
pub mod list;
pub mod loops;
pub mod modular;
pub mod table;
pub mod text_blocks;
pub mod wire;
