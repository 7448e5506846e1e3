//! Cuts a file of JSON Lines into batches that can be read repeatedly, and any input into blocks.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use serde::Deserialize;

/// For a line that does not begin with its ID, and so is not sent in fragments: the largest content in
/// base64, and its keywords.
const MAX_LINE_BYTES: u64 = sealdex_gateway::limits::MAX_DOCUMENT_JSON_BYTES as u64;
pub(super) const BLOCK_BYTES: usize = 4 << 20;
const MAX_BLOCK_LINES: usize = 1 << 15;

/// Consecutive lines of a file.
pub(super) struct LineBatch {
    file: Arc<File>,
    first_line: u64,
    pub range: Range<u64>,
}

/// Reads a regular file of UTF-8.
pub(super) struct BatchReader {
    file: Arc<File>,
    /// The greatest length that the file has had.
    length: u64,
    batch_bytes: u64,
    offset: u64,
}

/// Consecutive lines of a batch, or a fragment of one that is longer than a block. An exported
/// container of any size is one line.
pub(super) struct Block {
    pub first_line: u64,
    pub bytes: Vec<u8>,
    /// The start of each line, then the end of the last one.
    offsets: Vec<usize>,
    /// Set for a fragment, to the ID of its line.
    pub fragment_id: Option<String>,
    /// Whether the next block has more of its line.
    pub is_continued: bool,
}

pub(super) struct BlockReader {
    input: Box<dyn BufRead + Send>,
    block_bytes: usize,
    next_line: u64,
    /// The ID of the line that is sent in fragments, and its bytes that are read but not returned.
    long_line: Option<(String, Vec<u8>)>,
}

impl BatchReader {
    pub fn open(path: PathBuf, batch_bytes: u64, start_line: u64) -> io::Result<Self> {
        let file = Arc::new(File::open(path)?);
        let length = file.metadata()?.len();
        let offset = skip_to_line(&mut open_range(&file, 0..length), start_line)?;
        Ok(Self { file, length, batch_bytes, offset })
    }

    /// Returns `batch_bytes` of the file and the rest of their last line.
    pub fn read_batch(&mut self, first_line: u64) -> io::Result<Option<LineBatch>> {
        let start = self.offset;
        self.length = self.length.max(self.file.metadata()?.len());
        let end = self.length.min(start + self.batch_bytes);
        self.offset = end + open_range(&self.file, end..self.length).skip_until(b'\n')? as u64;
        let batch = LineBatch { file: self.file.clone(), first_line, range: start..self.offset };
        Ok((self.offset > start).then_some(batch))
    }
}

impl LineBatch {
    pub fn open_reader(&self) -> io::Result<BlockReader> {
        let input = Box::new(open_range(&self.file, self.range.clone()));
        Ok(BlockReader {
            input,
            block_bytes: BLOCK_BYTES,
            next_line: self.first_line,
            long_line: None,
        })
    }
}

impl BlockReader {
    /// Reads `input` from `start_line`, in blocks that are no larger than a batch.
    pub fn open(
        mut input: Box<dyn BufRead + Send>,
        batch_bytes: u64,
        start_line: u64,
    ) -> io::Result<Self> {
        skip_to_line(&mut input, start_line)?;
        let block_bytes = batch_bytes.min(BLOCK_BYTES as u64) as usize;
        Ok(Self { input, block_bytes, next_line: start_line, long_line: None })
    }

    pub fn read_block(&mut self) -> io::Result<Option<Block>> {
        if let Some((id, start)) = self.long_line.take() {
            return self.read_fragment(id, start).map(Some);
        }
        let mut block = Block {
            first_line: self.next_line,
            bytes: Vec::with_capacity(BLOCK_BYTES + BLOCK_BYTES / 8),
            offsets: vec![0],
            fragment_id: None,
            is_continued: false,
        };
        while block.bytes.len() < self.block_bytes && block.offsets.len() <= MAX_BLOCK_LINES {
            let start = block.bytes.len();
            if !self.read_line_part(BLOCK_BYTES as u64, &mut block.bytes)? {
                if let Some(id) = parse_leading_id(&block.bytes[start..]) {
                    self.long_line = Some((id, block.bytes.split_off(start)));
                    return if start == 0 { self.read_block() } else { Ok(Some(block)) };
                }
                if !self
                    .read_line_part(MAX_LINE_BYTES + 1 - BLOCK_BYTES as u64, &mut block.bytes)?
                {
                    let line_number = self.next_line;
                    let message = format!(
                        "line {line_number} exceeds the limit of {MAX_LINE_BYTES} bytes, and does \
                         not begin with the field id"
                    );
                    return Err(io::Error::other(message));
                }
            }
            if block.bytes.len() == start {
                break;
            }
            block.offsets.push(block.bytes.len());
            self.next_line += 1;
        }
        Ok((!block.bytes.is_empty()).then_some(block))
    }

    /// Returns `bytes` and the next ones of the line of the document `id`.
    fn read_fragment(&mut self, id: String, mut bytes: Vec<u8>) -> io::Result<Block> {
        let is_continued = !self.read_line_part(BLOCK_BYTES as u64, &mut bytes)?;
        let (first_line, offsets) = (self.next_line, vec![0, bytes.len()]);
        self.next_line += u64::from(!is_continued);
        self.long_line = is_continued.then(|| (id.clone(), Vec::new()));
        Ok(Block { first_line, bytes, offsets, fragment_id: Some(id), is_continued })
    }

    /// Appends up to `max_bytes` of the current line to `output`. Returns whether the line has ended.
    fn read_line_part(&mut self, max_bytes: u64, output: &mut Vec<u8>) -> io::Result<bool> {
        let length = self.input.by_ref().take(max_bytes).read_until(b'\n', output)?;
        Ok((length as u64) < max_bytes || output.ends_with(b"\n"))
    }
}

/// Returns the ID at the start of `line`, whose rest need not be parsed.
pub(super) fn parse_leading_id(line: &[u8]) -> Option<String> {
    // Concatenated files can have a byte order mark on any line.
    let mut rest = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
    for token in ["{", "\"id\"", ":"] {
        rest = rest.trim_ascii_start().strip_prefix(token.as_bytes())?;
    }
    String::deserialize(&mut serde_json::Deserializer::from_slice(rest)).ok()
}

impl Block {
    pub fn iter_lines(&self) -> impl ExactSizeIterator<Item = &[u8]> {
        self.offsets.windows(2).map(|pair| &self.bytes[pair[0]..pair[1]])
    }
}

/// Returns the number of skipped bytes.
fn skip_to_line(input: &mut impl BufRead, line_number: u64) -> io::Result<u64> {
    let skip_line = |_| match input.skip_until(b'\n')? {
        0 => Err(io::Error::other(format!("the input ends before line {line_number}"))),
        length => Ok(length as u64),
    };
    (1..line_number).map(skip_line).sum()
}

fn open_range(file: &Arc<File>, range: Range<u64>) -> impl BufRead + use<> {
    BufReader::with_capacity(BLOCK_BYTES / 16, RangeReader { file: file.clone(), range })
}

/// Fails if `file` ends within `range`.
struct RangeReader {
    file: Arc<File>,
    range: Range<u64>,
}

impl Read for RangeReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let max_length = (self.range.end - self.range.start).min(buffer.len() as u64) as usize;
        let length = self.file.read_at(&mut buffer[..max_length], self.range.start)?;
        if length == 0 && max_length > 0 {
            return Err(io::Error::other("the input was truncated during the import"));
        }
        self.range.start += length as u64;
        Ok(length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_line_of_a_file_or_stream_is_in_one_batch_at_its_own_line_number() {
        let text = Vec::from_iter((1..=200).map(|number| number.to_string())).join("\n");
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, &text).unwrap();
        let check_blocks = |mut blocks: BlockReader| {
            while let Some(block) = blocks.read_block().unwrap() {
                for (number, line) in (block.first_line..).zip(block.iter_lines()) {
                    assert_eq!(line.trim_ascii(), number.to_string().as_bytes());
                }
            }
            blocks.next_line
        };
        let mut reader = BatchReader::open(file.path().into(), 100, 11).unwrap();
        let mut first_line = 11;
        while let Some(batch) = reader.read_batch(first_line).unwrap() {
            first_line = check_blocks(batch.open_reader().unwrap());
        }
        assert_eq!(first_line, 201);
        let stream = Box::new(io::Cursor::new(text));
        assert_eq!(check_blocks(BlockReader::open(stream, 100, 11).unwrap()), 201);
    }

    #[test]
    fn long_line_is_read_in_fragments_with_its_id_and_line_number() {
        for (text_bytes, ending) in [(3 * BLOCK_BYTES, "\nlast"), (3 * BLOCK_BYTES - 22, "")] {
            let long_line = format!(r#"{{"id": "a","text":"{}"}}"#, "x".repeat(text_bytes));
            let input = format!("first\n{long_line}{ending}");
            let stream = Box::new(io::Cursor::new(input.clone()));
            let mut reader = BlockReader::open(stream, u64::MAX, 1).unwrap();
            let mut output = Vec::new();
            while let Some(block) = reader.read_block().unwrap() {
                assert!(block.bytes.len() <= 2 * BLOCK_BYTES);
                assert_eq!(block.fragment_id.as_deref(), (block.first_line == 2).then_some("a"));
                output.extend(block.bytes);
            }
            assert!(output == input.as_bytes());
            assert_eq!(reader.next_line, if ending.is_empty() { 3 } else { 4 });
        }
    }
}
