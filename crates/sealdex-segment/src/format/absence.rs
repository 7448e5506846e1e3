//! The proof that a token has no list: all that a lookup of the token reads, in tagged units.
//!
//! A server runs the lookup to collect the units, and a client repeats it on the reply.

use super::blocks::PAYLOAD_BYTES;
use super::cipher::PublicHash;
use super::layout::{Layout, PAGE_BYTES};
use super::list::{DICTIONARY_CELL_BYTES, LIST_HEADER_BYTES, decode_header, expand_token};
use super::table::{find_cells, select_bucket};

/// Supplies the units of a proof, in the order in which a lookup reads them.
pub trait ProofSource {
    /// Why a unit is not available.
    type Error;
    /// Returns the dictionary bucket at `index`.
    fn read_bucket(&mut self, index: usize) -> Result<[u8; PAYLOAD_BYTES], Self::Error>;
    /// Returns the page at `index` of [`Layout::pages`].
    fn read_page(&mut self, index: usize) -> Result<[u8; PAGE_BYTES], Self::Error>;
}

/// Returns whether `token` has no list. For 98% of such tokens it reads only a bucket.
#[inline]
pub fn is_list_absent<S: ProofSource>(
    layout: &Layout,
    hash: &PublicHash,
    token: u128,
    source: &mut S,
) -> Result<bool, S::Error> {
    let [locator, header_mask] = expand_token(hash, token);
    let dictionary = &layout.dictionary;
    let bucket = source.read_bucket(select_bucket(locator, dictionary.bucket_count))?;
    for offset in dictionary.list_offsets(find_cells(&bucket, locator as u16)) {
        let cell = read_integer(layout, source, offset, DICTIONARY_CELL_BYTES)?;
        if let Some(offset) = layout.locate_header(locator, cell) {
            let header = read_integer(layout, source, offset, LIST_HEADER_BYTES)?;
            if decode_header(header, header_mask).is_some() {
                return Ok(false);
            }
        }
    }
    Ok(true)
}

/// Returns the little-endian integer of `length` bytes at the payload `offset`.
#[cold]
fn read_integer<S: ProofSource>(
    layout: &Layout,
    source: &mut S,
    offset: usize,
    length: usize,
) -> Result<u128, S::Error> {
    let index = (offset - layout.pages.start) / PAGE_BYTES;
    let start = (offset - layout.pages.start) % PAGE_BYTES;
    let mut pages = [source.read_page(index)?; 2];
    if start + length > PAGE_BYTES {
        pages[1] = source.read_page(index + 1)?;
    }
    let mut bytes = [0; 16];
    bytes[..length].copy_from_slice(&pages.as_flattened()[start..][..length]);
    Ok(u128::from_le_bytes(bytes))
}
