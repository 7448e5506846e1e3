//! The `zstd` content coding of a streamed reply: an independent, padded frame for each chunk.

use std::io::{self, Write};
use std::net::IpAddr;

use bytes::Bytes;
use zstd::stream::write::Decoder;

/// The name of the coding in `Accept-Encoding` and `Content-Encoding`.
pub const ZSTD_CODING: &str = "zstd";

const COMPRESSION_LEVEL: i32 = 1;
/// TLS does not hide lengths, and an exact compressed length would depend on every ID. So a frame
/// is padded to a multiple of its input's length divided by this. That narrows the leakage but does
/// not remove it, which is why a client has to opt in.
const PADDING_DIVISOR: usize = 4;
/// Keeps the steps coarse for a short last chunk.
const MIN_PADDING_STEP_BYTES: usize = 64 << 10;
/// RFC 8878, section 3.1.2. The magic number is followed by the length of the skipped bytes.
const SKIPPABLE_FRAME_MAGIC: u32 = 0x184D_2A50;
const SKIPPABLE_HEADER_BYTES: usize = 8;

/// Whether the `Accept-Encoding` value lists zstd first, with a weight above 0.
///
/// Browsers and HTTP libraries list it last by default, and so do not opt in.
pub fn prefers_zstd(accept_encoding: &str) -> bool {
    let first_coding = accept_encoding.split(',').next().unwrap_or_default();
    let (name, parameter) = first_coding.split_once(';').unwrap_or((first_coding, "q=1"));
    let weight = parameter.split_once('=').and_then(|(_, weight)| weight.trim().parse().ok());
    name.trim().eq_ignore_ascii_case(ZSTD_CODING) && weight.is_some_and(|weight: f32| weight > 0.0)
}

/// Whether `host`, as a URL spells it, is this machine. There, compression only costs time.
pub fn is_loopback_host(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse();
    host == "localhost" || address.is_ok_and(|address: IpAddr| address.is_loopback())
}

/// Compresses and pads `chunk`. The outputs for consecutive chunks concatenate to a zstd stream.
pub fn compress_chunk(chunk: &[u8]) -> io::Result<Vec<u8>> {
    let mut frames = zstd::bulk::compress(chunk, COMPRESSION_LEVEL)?;
    let step_length = (chunk.len() / PADDING_DIVISOR).max(MIN_PADDING_STEP_BYTES);
    let unpadded_length = frames.len() + SKIPPABLE_HEADER_BYTES;
    let padded_length = unpadded_length.next_multiple_of(step_length);
    let skipped_length =
        u32::try_from(padded_length - unpadded_length).map_err(io::Error::other)?;
    frames.extend(SKIPPABLE_FRAME_MAGIC.to_le_bytes());
    frames.extend(skipped_length.to_le_bytes());
    frames.resize(padded_length, 0);
    Ok(frames)
}

/// Removes the content coding of a body. A truncated stream gives truncated output, not an error.
pub struct Decompressor(Option<Decoder<'static, Vec<u8>>>);

impl Decompressor {
    /// Creates the decompressor for the value of a `Content-Encoding` header, if there is one.
    pub fn new(content_encoding: Option<impl AsRef<[u8]>>) -> io::Result<Self> {
        let is_zstd = content_encoding
            .is_some_and(|coding| coding.as_ref().eq_ignore_ascii_case(ZSTD_CODING.as_bytes()));
        is_zstd.then(|| Decoder::new(Vec::new())).transpose().map(Self)
    }

    /// Takes the next bytes of the body, and returns the output that they complete.
    pub fn decompress_chunk(&mut self, chunk: Bytes) -> io::Result<Bytes> {
        let Some(decoder) = &mut self.0 else { return Ok(chunk) };
        decoder.get_mut().reserve(PADDING_DIVISOR * chunk.len());
        decoder.write_all(&chunk)?;
        decoder.flush()?;
        Ok(std::mem::take(decoder.get_mut()).into())
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn generate_ids(seed: u64, id_count: usize) -> Vec<u8> {
        let mut rng = StdRng::seed_from_u64(seed);
        let ids =
            (0..id_count).map(|_| format!("\"file-{:015}\",", rng.random_range(0..1_000_000)));
        ids.collect::<String>().into()
    }

    #[test]
    fn frames_decompress_wherever_the_stream_is_split() {
        let chunks = [generate_ids(1, 20_000), Vec::new(), generate_ids(2, 3)];
        let stream = chunks.each_ref().map(|chunk| compress_chunk(chunk).unwrap()).concat();
        for split_length in [1, 1000, stream.len()] {
            let mut decompressor = Decompressor::new(Some("zstd")).unwrap();
            let parts = stream.chunks(split_length).map(Bytes::copy_from_slice);
            let output = parts.map(|part| decompressor.decompress_chunk(part).unwrap());
            assert!(Vec::from_iter(output).concat() == chunks.concat(), "{split_length}");
        }
    }

    #[test]
    fn padded_length_is_equal_for_different_ids_of_one_format() {
        for (id_count, expected_length) in [(3, MIN_PADDING_STEP_BYTES), (20_000, 115_000)] {
            for seed in 0..5 {
                let frames = compress_chunk(&generate_ids(seed, id_count)).unwrap();
                assert_eq!(frames.len(), expected_length);
            }
        }
    }

    #[test]
    fn only_a_leading_zstd_with_a_positive_weight_opts_in() {
        for value in ["zstd", "ZSTD, gzip", " zstd ; q=0.5 , identity;q=0.1"] {
            assert!(prefers_zstd(value), "{value}");
        }
        for value in ["", "*", "gzip, deflate, br, zstd", "zstd;q=0", "zstd;q=0.000", "zstdx"] {
            assert!(!prefers_zstd(value), "{value}");
        }
    }
}
