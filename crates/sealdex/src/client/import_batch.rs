//! Cuts JSON Lines into batches, and each batch into one partition for each gateway.

use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufRead, Read};

use bytes::Bytes;
use serde::Deserialize;

/// The gateway's limit: the largest content in base64, and its keywords.
const MAX_LINE_BYTES: u64 = 1536 << 20;

/// Consecutive lines of the input.
pub(super) struct Batch {
    pub first_line: u64,
    /// The number of the line after this batch.
    pub end_line: u64,
    /// Bytes of input up to the end of this batch.
    pub end_offset: u64,
    /// All lines with one ID are in one partition, in input order. Each partition has an empty
    /// line for each line of another, so that a gateway's line numbers are those of the batch.
    pub partitions: Vec<Bytes>,
}

pub(super) struct BatchReader<R> {
    input: R,
    partition_count: usize,
    partition_bytes: usize,
    next_line: u64,
    offset: u64,
    hasher: RandomState,
}

impl<R: BufRead> BatchReader<R> {
    pub fn new(input: R, partition_count: usize, partition_bytes: usize) -> Self {
        let hasher = RandomState::new();
        Self { input, partition_count, partition_bytes, next_line: 1, offset: 0, hasher }
    }

    pub fn skip_to_line(&mut self, line_number: u64) -> io::Result<()> {
        while self.next_line < line_number {
            let length = self.input.skip_until(b'\n')?;
            if length == 0 {
                return Err(io::Error::other(format!("the input ends before line {line_number}")));
            }
            self.offset += length as u64;
            self.next_line += 1;
        }
        Ok(())
    }

    pub fn read_batch(&mut self) -> io::Result<Option<Batch>> {
        let first_line = self.next_line;
        let mut partitions = vec![Vec::new(); self.partition_count];
        let mut line = Vec::new();
        while self.read_line(&mut line)? {
            let index = self.choose_partition(&line);
            partitions[index].extend_from_slice(line.strip_suffix(b"\n").unwrap_or(&line));
            partitions.iter_mut().for_each(|partition| partition.push(b'\n'));
            if partitions[index].len() >= self.partition_bytes {
                break;
            }
        }
        Ok((self.next_line > first_line).then(|| Batch {
            first_line,
            end_line: self.next_line,
            end_offset: self.offset,
            partitions: partitions.into_iter().map(Bytes::from).collect(),
        }))
    }

    /// Replaces the content of `line`. Returns false at the end of the input.
    fn read_line(&mut self, line: &mut Vec<u8>) -> io::Result<bool> {
        line.clear();
        let length = self.input.by_ref().take(MAX_LINE_BYTES + 1).read_until(b'\n', line)? as u64;
        if length > MAX_LINE_BYTES {
            let line_number = self.next_line;
            let message = format!("line {line_number} exceeds the limit of {MAX_LINE_BYTES} bytes");
            return Err(io::Error::other(message));
        }
        self.offset += length;
        self.next_line += u64::from(length > 0);
        Ok(length > 0)
    }

    /// A line without a valid ID goes to any gateway, which names its defect.
    fn choose_partition(&self, line: &[u8]) -> usize {
        match self.partition_count {
            1 => 0,
            count => self.hasher.hash_one(parse_id(line)) as usize % count,
        }
    }
}

fn parse_id(line: &[u8]) -> Option<String> {
    #[derive(Deserialize)]
    struct Document {
        id: String,
    }
    // Concatenated files can have a byte order mark on any line.
    let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line).trim_ascii();
    match line.strip_prefix(br#"{"id":"#) {
        // The ID usually comes first, and then the rest of the line need not be parsed.
        Some(value) => String::deserialize(&mut serde_json::Deserializer::from_slice(value)).ok(),
        None => serde_json::from_slice(line).ok().map(|document: Document| document.id),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_an_id_is_parsed_alike() {
        for line in [
            r#"{"id":"a/é"}"#,
            r#"{"id": "a\/\u00e9", "text": "x"}"#,
            r#" { "text": "\"id\":\"b\"", "id" : "a/é" }"#,
            "\u{feff}{\"id\":\"a/é\"}\r\n",
        ] {
            assert_eq!(parse_id(line.as_bytes()).as_deref(), Some("a/é"), "{line}");
        }
    }

    #[test]
    fn each_line_is_in_one_partition_at_its_own_line_number() {
        let lines: Vec<_> = (1..=200).map(|number| format!(r#"{{"id":"{number}"}}"#)).collect();
        let input = lines.join("\n");
        let mut reader = BatchReader::new(input.as_bytes(), 3, 100);
        reader.skip_to_line(11).unwrap();
        let mut line_numbers = Vec::new();
        while let Some(batch) = reader.read_batch().unwrap() {
            for partition in &batch.partitions {
                let lines = (batch.first_line..).zip(partition.split(|&byte| byte == b'\n'));
                for (number, line) in lines.filter(|(_, line)| !line.is_empty()) {
                    assert_eq!(parse_id(line), Some(number.to_string()));
                    line_numbers.push(number);
                }
            }
        }
        line_numbers.sort_unstable();
        assert_eq!(line_numbers, (11..=200).collect::<Vec<_>>());
    }
}
