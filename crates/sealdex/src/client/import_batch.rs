//! Cuts a file of JSON Lines into batches that can be read repeatedly, and any input into blocks.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

/// The gateway's limit: the largest content in base64, and its keywords.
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

/// Consecutive lines of a batch.
pub(super) struct Block {
    pub first_line: u64,
    pub bytes: Vec<u8>,
    /// The start of each line, then the end of the last one.
    offsets: Vec<usize>,
}

pub(super) struct BlockReader {
    input: Box<dyn BufRead + Send>,
    block_bytes: usize,
    next_line: u64,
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
        Ok(BlockReader { input, block_bytes: BLOCK_BYTES, next_line: self.first_line })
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
        Ok(Self { input, block_bytes, next_line: start_line })
    }

    pub fn read_block(&mut self) -> io::Result<Option<Block>> {
        let bytes = Vec::with_capacity(BLOCK_BYTES + BLOCK_BYTES / 8);
        let mut block = Block { first_line: self.next_line, bytes, offsets: vec![0] };
        while block.bytes.len() < self.block_bytes && block.offsets.len() <= MAX_BLOCK_LINES {
            let mut line = self.input.by_ref().take(MAX_LINE_BYTES + 1);
            match line.read_until(b'\n', &mut block.bytes)? as u64 {
                0 => break,
                1..=MAX_LINE_BYTES => block.offsets.push(block.bytes.len()),
                _ => {
                    let line_number = self.next_line;
                    let message =
                        format!("line {line_number} exceeds the limit of {MAX_LINE_BYTES} bytes");
                    return Err(io::Error::other(message));
                }
            }
            self.next_line += 1;
        }
        Ok((!block.bytes.is_empty()).then_some(block))
    }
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
}
