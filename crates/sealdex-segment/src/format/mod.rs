//! The encodings of a segment file and of its requests and replies.

pub mod bits;
pub mod blocks;
pub mod cipher;
mod crc;
pub mod layout;
pub mod list;
pub mod loops;
pub mod positions;
pub mod table;
pub mod wire;
