//! Cuts JSON Lines into batches that can be read repeatedly, and each batch into blocks.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::PathBuf;

use bytes::Bytes;

/// The gateway's limit: the largest content in base64, and its keywords.
const MAX_LINE_BYTES: u64 = sealdex_gateway::limits::MAX_DOCUMENT_JSON_BYTES as u64;
pub(super) const BLOCK_BYTES: usize = 4 << 20;
const MAX_BLOCK_LINES: usize = 1 << 15;

pub(super) enum Input {
    /// A regular file of UTF-8, whose batches are byte ranges.
    File(PathBuf),
    /// Anything else, whose batches are held in memory.
    Stream(Box<dyn BufRead + Send>),
}

/// Consecutive lines of the input.
pub(super) struct LineBatch {
    pub first_line: u64,
    /// Its bytes in the input.
    pub range: Range<u64>,
    source: BatchSource,
}

enum BatchSource {
    File(PathBuf),
    Memory(Bytes),
}

pub(super) struct BatchReader {
    pub input: Input,
    pub batch_bytes: u64,
    pub offset: u64,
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
    pub next_line: u64,
}

impl BatchReader {
    /// Call this before the first batch.
    pub fn skip_to_line(&mut self, line_number: u64) -> io::Result<()> {
        let input: &mut dyn BufRead = match &mut self.input {
            Input::File(path) => &mut open_range(path, 0..u64::MAX)?,
            Input::Stream(stream) => stream,
        };
        for _ in 1..line_number {
            let length = input.skip_until(b'\n')?;
            if length == 0 {
                return Err(io::Error::other(format!("the input ends before line {line_number}")));
            }
            self.offset += length as u64;
        }
        Ok(())
    }

    /// Returns `batch_bytes` of the input and the rest of their last line. The caller sets
    /// `first_line`.
    pub fn read_batch(&mut self) -> io::Result<Option<LineBatch>> {
        let start = self.offset;
        let source = match &mut self.input {
            Input::File(path) => {
                let end = std::fs::metadata(&path)?.len().min(start + self.batch_bytes);
                self.offset = end + open_range(path, end..u64::MAX)?.skip_until(b'\n')? as u64;
                BatchSource::File(path.clone())
            }
            Input::Stream(stream) => {
                let mut bytes = Vec::new();
                stream.take(self.batch_bytes).read_to_end(&mut bytes)?;
                stream.take(MAX_LINE_BYTES + 1).read_until(b'\n', &mut bytes)?;
                self.offset += bytes.len() as u64;
                BatchSource::Memory(bytes.into())
            }
        };
        Ok((self.offset > start).then_some(LineBatch {
            first_line: 0,
            range: start..self.offset,
            source,
        }))
    }
}

impl LineBatch {
    pub fn open_reader(&self) -> io::Result<BlockReader> {
        let input: Box<dyn BufRead + Send> = match &self.source {
            BatchSource::File(path) => Box::new(open_range(path, self.range.clone())?),
            BatchSource::Memory(bytes) => Box::new(Cursor::new(bytes.clone())),
        };
        Ok(BlockReader { input, next_line: self.first_line })
    }
}

impl BlockReader {
    pub fn read_block(&mut self) -> io::Result<Option<Block>> {
        let bytes = Vec::with_capacity(BLOCK_BYTES + BLOCK_BYTES / 8);
        let mut block = Block { first_line: self.next_line, bytes, offsets: vec![0] };
        while block.bytes.len() < BLOCK_BYTES && block.offsets.len() <= MAX_BLOCK_LINES {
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

fn open_range(path: &PathBuf, range: Range<u64>) -> io::Result<impl BufRead + use<>> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(range.start))?;
    Ok(BufReader::with_capacity(BLOCK_BYTES / 16, file.take(range.end - range.start)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_line_of_a_file_or_stream_is_in_one_batch_at_its_own_line_number() {
        let text = Vec::from_iter((1..=200).map(|number| number.to_string())).join("\n");
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, &text).unwrap();
        for input in [Input::File(file.path().into()), Input::Stream(Box::new(Cursor::new(text)))] {
            let mut reader = BatchReader { input, batch_bytes: 100, offset: 0 };
            reader.skip_to_line(11).unwrap();
            let mut first_line = 11;
            while let Some(batch) = reader.read_batch().unwrap() {
                let mut blocks = LineBatch { first_line, ..batch }.open_reader().unwrap();
                while let Some(block) = blocks.read_block().unwrap() {
                    for (number, line) in (block.first_line..).zip(block.iter_lines()) {
                        assert_eq!(line.trim_ascii(), number.to_string().as_bytes());
                    }
                }
                first_line = blocks.next_line;
            }
            assert_eq!(first_line, 201);
        }
    }
}
