//! Parses the JSON of a reply while it arrives.

use std::borrow::Cow;

use serde::Deserialize;

use crate::search::ReplySummary;
use crate::{REPLY_START, needs_escape};

/// Accepts exactly the replies that `serde_json` accepts.
///
/// It removes the leading IDs from its buffer for as long as they are in the gateway's compact
/// form without escapes. `serde_json` parses whatever remains at the end.
#[derive(Default)]
pub struct ReplyParser {
    unparsed_json: Vec<u8>,
    is_deferring: bool,
}

#[derive(Deserialize)]
struct Reply<'a> {
    #[serde(borrow)]
    ids: Vec<BorrowedId<'a>>,
    #[serde(flatten)]
    summary: ReplySummary,
}

#[derive(Deserialize)]
struct BorrowedId<'a>(#[serde(borrow)] Cow<'a, str>);

/// Far above the length of an ID. A longer remainder is not scanned again for each chunk.
const MAX_REMAINDER_BYTES: usize = 16 << 10;

impl ReplyParser {
    /// Takes the next bytes of the reply, and passes zero or more of its next IDs to `visit_id`.
    /// The IDs are a result only once [`Self::finish_reply`] has succeeded.
    pub fn parse_chunk(&mut self, chunk: &[u8], visit_id: impl FnMut(&str)) {
        self.unparsed_json.extend_from_slice(chunk);
        if !self.is_deferring
            && let Some(elements) = self.unparsed_json.strip_prefix(REPLY_START)
        {
            let parsed_length = visit_plain_ids(elements, visit_id);
            self.unparsed_json.drain(REPLY_START.len()..REPLY_START.len() + parsed_length);
            self.is_deferring = self.unparsed_json.len() > MAX_REMAINDER_BYTES;
        }
    }

    /// Checks that the reply is complete, and passes its remaining IDs to `visit_id`.
    pub fn finish_reply(self, mut visit_id: impl FnMut(&str)) -> serde_json::Result<ReplySummary> {
        let Reply { ids, summary } = serde_json::from_slice(&self.unparsed_json)?;
        ids.iter().for_each(|id| visit_id(&id.0));
        Ok(summary)
    }
}

/// Visits each leading `"ID",` of `elements` that another string follows. Returns their length.
fn visit_plain_ids(elements: &[u8], mut visit_id: impl FnMut(&str)) -> usize {
    // A chunk may end inside a character, which then follows the last quote.
    let elements = &elements[..memchr::memrchr(b'"', elements).map_or(0, |index| index + 1)];
    let has_escape =
        elements.iter().fold(false, |found, &byte| found | (needs_escape(byte) & (byte != b'"')));
    let (false, Ok(text)) = (has_escape, str::from_utf8(elements)) else { return 0 };
    let Some(mut rest) = text.strip_prefix('"') else { return 0 };
    while let Some(id_length) = memchr::memchr(b'"', rest.as_bytes())
        && let (id, after_id) = rest.split_at(id_length)
        && let Some(next) = after_id.strip_prefix(r#"",""#)
    {
        visit_id(id);
        rest = next;
    }
    text.len() - rest.len() - 1
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Returns the IDs, the summary, and how many IDs were visited before the end.
    fn parse_in_chunks(
        json: &[u8],
        chunk_length: usize,
    ) -> Option<(Vec<String>, ReplySummary, usize)> {
        let (mut parser, mut ids) = (ReplyParser::default(), Vec::new());
        for chunk in json.chunks(chunk_length) {
            parser.parse_chunk(chunk, |id| ids.push(id.to_owned()));
        }
        let early_count = ids.len();
        let summary = parser.finish_reply(|id| ids.push(id.to_owned())).ok()?;
        Some((ids, summary, early_count))
    }

    #[test]
    fn all_plain_ids_but_the_last_are_visited_before_the_end() {
        let json = r#"{"ids":["a",",","é€","","z"],"count":5,"cursor":null}"#;
        for chunk_length in 1..=json.len() {
            assert_eq!(parse_in_chunks(json.as_bytes(), chunk_length).unwrap().2, 4);
        }
    }

    #[test]
    fn mutated_replies_give_the_same_result_as_serde_json() {
        let original = r#"{"ids":["a",",","é€","bc","]","d"],"count":6,"cursor":"x"}"#;
        let (mut rng, mut valid_count) = (StdRng::seed_from_u64(1), 0);
        for _ in 0..50_000 {
            let mut json = original.as_bytes().to_vec();
            for _ in 0..rng.random_range(1..=2) {
                let index = rng.random_range(0..json.len());
                let inserted = b"\"\\,] \nn\xC3".choose(&mut rng).filter(|_| rng.random());
                json.splice(index..index + rng.random_range(0..=1), inserted.copied());
            }
            let expected = serde_json::from_slice(&json).ok().map(|Reply { ids, summary }| {
                let ids = Vec::from_iter(ids.into_iter().map(|id| id.0.into_owned()));
                (ids, summary)
            });
            valid_count += usize::from(expected.is_some());
            let actual = parse_in_chunks(&json, rng.random_range(1..40));
            let actual = actual.map(|(ids, summary, _)| (ids, summary));
            assert_eq!(actual, expected, "{}", json.escape_ascii());
        }
        assert!((5000..45_000).contains(&valid_count), "valid_count = {valid_count}");
    }
}
