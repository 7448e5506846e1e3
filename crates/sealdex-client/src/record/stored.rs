//! The form of a record in a run's data, in which its words and its token stream are compressed.
//!
//! ```text
//! stored     = length:varint (record | compressed)      the lowest bit of length selects compressed
//! compressed = Compressed padding
//! ```
//!
//! Each of the two fields is compressed by itself, so no ID, label or other record affects its size.

use bytes::Bytes;
use sealdex_protocol::codec;
use sealdex_scheme::envelope::pad_length;
use sealdex_text::stream::{mark_first_occurrences, unmark_first_occurrences};
use serde::{Deserialize, Serialize};

use super::layout::Record;
use crate::compression::{compress_bytes, decompress_bytes};
use crate::error::{Error, Result};

/// Padding keeps a record within this multiple of its stored size, which a run's table has.
pub(crate) const MAX_RECORD_EXPANSION: usize = 3;
/// Padding takes what compression saves of fewer bytes.
const MIN_COMPRESSED_BYTES: usize = 512;
/// Ends each word instead of the length before it, which compresses worse. UTF-8 has no such byte.
const WORD_TERMINATOR: u8 = 0xff;

/// A record is the concatenation of `plain[0]`, the words, `plain[1]`, the stream and `plain[2]`.
#[derive(Serialize, Deserialize)]
struct Compressed<'a> {
    record_bytes: usize,
    #[serde(borrow)]
    plain: [&'a serde_bytes::Bytes; 3],
    words: &'a serde_bytes::Bytes,
    stream: &'a serde_bytes::Bytes,
}

impl Record {
    /// Appends the stored form to `output`. Returns whether it ends with this record, verbatim.
    pub fn append_stored(&self, output: &mut Vec<u8>) -> bool {
        let compressed = self.compress().filter(|compressed| compressed.len() < self.0.len());
        let bytes = compressed.as_deref().unwrap_or(&self.0);
        codec::encode_into(&(bytes.len() << 1 | usize::from(compressed.is_some())), output);
        output.extend_from_slice(bytes);
        compressed.is_none()
    }

    /// Splits the first record off concatenated stored `records`, which a failure leaves unchanged.
    pub fn split_from_stored(records: &mut Bytes) -> Result<Self> {
        let mut rest = &records[..];
        let prefix: usize = codec::decode_next(&mut rest)?;
        let bytes = rest.split_off(..prefix >> 1).ok_or_else(|| describe_damage("is truncated"))?;
        let record = match prefix & 1 {
            0 => Self(records.slice_ref(bytes)),
            _ => Self::decompress(&codec::decode(bytes)?)?,
        };
        record.check_format()?;
        *records = records.slice(records.len() - rest.len()..);
        Ok(record)
    }

    fn compress(&self) -> Option<Vec<u8>> {
        let details = self.get_details().filter(|_| self.0.len() >= MIN_COMPRESSED_BYTES)?;
        let words = self.get_header().iter_keywords().take(details.word_count as usize);
        let words_start = self.0.element_offset(words.clone().next()?.first()?)? - 1;
        let stream_start = self.0.element_offset(details.stream.first()?)?;
        let mut terminated = Vec::with_capacity(stream_start);
        for word in words {
            terminated.extend_from_slice(word);
            terminated.push(WORD_TERMINATOR);
        }
        let terminator_count = terminated.iter().filter(|&&byte| byte == WORD_TERMINATOR).count();
        if terminator_count != details.word_count as usize {
            return None;
        }
        let plain = [
            &self.0[..words_start],
            &self.0[words_start + terminated.len()..stream_start],
            &self.0[stream_start + details.stream.len()..],
        ];
        let fields = [terminated, mark_first_occurrences(details.stream)?];
        let [words, stream] = fields.map(|field| compress_bytes(&field));
        let mut bytes = codec::encode(&Compressed {
            record_bytes: self.0.len(),
            plain: plain.map(Into::into),
            words: words[..].into(),
            stream: stream[..].into(),
        });
        let field_bytes = words.len() + stream.len();
        let padded_bytes = bytes.len() - field_bytes + pad_length(field_bytes);
        bytes.resize(padded_bytes.max(self.0.len().div_ceil(MAX_RECORD_EXPANSION)), 0);
        Some(bytes)
    }

    fn decompress(&Compressed { record_bytes, plain, words, stream }: &Compressed) -> Result<Self> {
        // A marked number is at most one byte longer.
        let decompress_field = |field: &[u8]| {
            decompress_bytes(field, 2 * record_bytes)
                .map_err(|error| describe_damage(&format!("does not decompress: {error}")))
        };
        let mut bytes = Vec::with_capacity(record_bytes);
        bytes.extend_from_slice(plain[0]);
        for word in decompress_field(words)?.split(|&byte| byte == WORD_TERMINATOR) {
            bytes.extend(word.len().checked_sub(1).map(|length| length as u8));
            bytes.extend_from_slice(word);
        }
        bytes.extend_from_slice(plain[1]);
        unmark_first_occurrences(&decompress_field(stream)?, &mut bytes);
        bytes.extend_from_slice(plain[2]);
        if bytes.len() != record_bytes {
            return Err(describe_damage(&format!("has {} of {record_bytes} bytes", bytes.len())));
        }
        Ok(Self(bytes.into()))
    }
}

fn describe_damage(symptom: &str) -> Error {
    Error::Corrupt { reason: format!("a stored record {symptom}") }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::document::{Body, Document};

    fn encode_text(id: &str, label: &str, text: String) -> Record {
        let document =
            Document { id: id.into(), keywords: vec![label.into()], body: Body::Text(text) };
        let mut record = Record::encode(&document).unwrap();
        record.set_content(super::super::ContentLocation::Inline(Bytes::new()));
        record
    }

    fn generate_text(rng: &mut StdRng, token_count: usize) -> String {
        let forms = ["U.S.C.", "co-\noperate", "契約書", "Straße", "a:b", &"x".repeat(255)];
        let words = (0..token_count).map(|_| match rng.random_range(0..40) {
            index @ ..6 => forms[index].to_owned(),
            _ => format!("word{}", rng.random_range(1.0..400f64).powi(2) as u32 / 7),
        });
        Vec::from_iter(words).join(" ")
    }

    fn store_record(record: &Record) -> Vec<u8> {
        let mut stored = Vec::new();
        record.append_stored(&mut stored);
        stored
    }

    #[test]
    fn stored_records_are_read_back_unchanged() {
        let rng = &mut StdRng::seed_from_u64(1);
        let counts = (0..120).chain([1000, 40_000]);
        let records =
            Vec::from_iter(counts.map(|count| encode_text("a", "b:c", generate_text(rng, count))));
        let mut stored = Bytes::from_iter(records.iter().flat_map(store_record));
        let record_bytes: usize = records.iter().map(|record| record.0.len()).sum();
        assert!(stored.len() < record_bytes * 3 / 4, "{} of {record_bytes}", stored.len());
        for record in records {
            assert_eq!(Record::split_from_stored(&mut stored).unwrap().0, record.0);
        }
        assert!(stored.is_empty());
    }

    #[test]
    fn truncated_record_fails_and_leaves_its_input() {
        let text = generate_text(&mut StdRng::seed_from_u64(2), 500);
        let stored = Bytes::from(store_record(&encode_text("a", "b:c", text)));
        for length in 0..stored.len() {
            let mut truncated = stored.slice(..length);
            assert!(Record::split_from_stored(&mut truncated).is_err());
            assert_eq!(truncated.len(), length);
        }
    }

    #[test]
    fn size_does_not_show_whether_the_id_or_a_label_repeats_the_text() {
        let secret = "qzjxkvbpwmfgyhdl".repeat(12);
        let text = format!("{} {secret}", generate_text(&mut StdRng::seed_from_u64(3), 500));
        let sizes = [&secret, &secret.chars().rev().collect()].map(|guess: &String| {
            store_record(&encode_text(guess, &format!("b:{guess}"), text.clone())).len()
        });
        assert_eq!(sizes[0], sizes[1]);
    }

    #[test]
    fn repetitive_record_stays_within_the_expansion_limit() {
        let record = encode_text("a", "b:c", "again ".repeat(100_000));
        let stored_bytes = store_record(&record).len();
        assert!(stored_bytes < record.0.len() / 2);
        assert!(stored_bytes * MAX_RECORD_EXPANSION >= record.0.len());
    }
}
