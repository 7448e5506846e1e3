//! Zstandard, with one context for each thread.

use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};

/// See `packs.md` and `record-compression.md` in `journal/decisions/storage`.
const COMPRESSION_LEVEL: i32 = 1;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        RefCell::new(Compressor::new(COMPRESSION_LEVEL).expect("the level is valid"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Returns one frame.
pub(crate) fn compress_bytes(bytes: &[u8]) -> Vec<u8> {
    let frame = COMPRESSOR.with_borrow_mut(|context| context.compress(bytes));
    frame.expect("the buffer has the bound of the compressed size")
}

/// Fails if `frame` is invalid, or has more than `max_length` bytes.
pub(crate) fn decompress_bytes(frame: &[u8], max_length: usize) -> std::io::Result<Vec<u8>> {
    DECOMPRESSOR.with_borrow_mut(|context| context.decompress(frame, max_length))
}
