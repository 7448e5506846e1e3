//! Writes the JSON of a reply.

use serde::Serialize;

use crate::search::ReplySummary;
use crate::{REPLY_START, needs_escape};

/// Appends the parts of one reply to buffers, which the caller may send and empty between calls.
pub struct ReplyEncoder {
    has_ids: bool,
}

impl ReplyEncoder {
    /// Appends the start of the reply.
    pub fn start_reply(json: &mut Vec<u8>) -> Self {
        json.extend_from_slice(REPLY_START);
        Self { has_ids: false }
    }

    /// Appends the IDs of `list_ids`, which is called again if one of them needs an escape.
    pub fn append_ids<'a, I: Iterator<Item = &'a str>>(
        &mut self,
        json: &mut Vec<u8>,
        list_ids: impl Fn() -> I,
    ) {
        let (start, mut id_count) = (json.len(), 0);
        for id in list_ids() {
            json.extend_from_slice(b",\"");
            json.extend_from_slice(id.as_bytes());
            json.push(b'"');
            id_count += 1;
        }
        if count_bytes_to_escape(&json[start..]) != 2 * id_count {
            json.truncate(start);
            list_ids().for_each(|id| append_value(json, b",", id));
        }
        if id_count > 0 && !std::mem::replace(&mut self.has_ids, true) {
            json.remove(start);
        }
    }

    /// Appends the end of the reply.
    pub fn finish_reply(self, json: &mut Vec<u8>, summary: &ReplySummary) {
        let brace_index = json.len() + 1;
        append_value(json, b"]", summary);
        json[brace_index] = b',';
    }
}

fn count_bytes_to_escape(bytes: &[u8]) -> usize {
    // A sum of 128 bytes fits in `u8`, which keeps every vector lane one byte wide.
    let count_block = |block: &[u8]| block.iter().map(|&byte| u8::from(needs_escape(byte))).sum();
    bytes.chunks(128).map(count_block).map(|count: u8| usize::from(count)).sum()
}

fn append_value(json: &mut Vec<u8>, prefix: &[u8], value: impl Serialize) {
    json.extend_from_slice(prefix);
    serde_json::to_writer(json, &value).expect("API types serialize to JSON");
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn batches_with_and_without_escapes_form_one_array() {
        let batches: [&[&str]; 6] = [&[], &["a\"", "b"], &["é", ","], &[], &["\\"], &["\n", "c"]];
        for first_index in 0..=batches.len() {
            let (batches, mut output) = (&batches[first_index..], Vec::new());
            let mut encoder = ReplyEncoder::start_reply(&mut output);
            for ids in batches {
                encoder.append_ids(&mut output, || ids.iter().copied());
            }
            let summary = ReplySummary {
                count: Some(7),
                trace: Some(vec![json!(1)]),
                ..ReplySummary::default()
            };
            encoder.finish_reply(&mut output, &summary);
            let expected =
                json!({"ids": batches.concat(), "count": 7, "cursor": null, "trace": [1]});
            assert_eq!(serde_json::from_slice::<Value>(&output).unwrap(), expected);
        }
    }
}
