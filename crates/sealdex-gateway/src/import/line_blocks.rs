//! Cuts a request body into blocks of whole lines, which can be parsed independently.

use axum::body::{Body, HttpBody};
use bytes::{Buf, Bytes};
use sealdex_client::{MemoryAccount, MemoryReservation};

use crate::error::ApiError;
use crate::import::content_spooler::{ContentSpooler, SpooledContents};
use crate::request::{UTF8_BOM, read_chunk};
use crate::reservation::resize_reservation;

pub(crate) struct LineBlockReader {
    body: Body,
    spooler: ContentSpooler,
    block_bytes: usize,
    max_line_bytes: usize,
    max_body_bytes: u64,
    read_bytes: u64,
    /// The rest of the last chunk.
    unread: Bytes,
    next_line_number: u64,
    has_ended: bool,
}

pub(crate) struct LineBlock {
    bytes: Vec<u8>,
    first_line_number: u64,
    pub contents: SpooledContents,
    pub reservation: MemoryReservation,
}

impl LineBlockReader {
    pub fn new(
        body: Body,
        spooler: ContentSpooler,
        block_bytes: usize,
        max_line_bytes: usize,
    ) -> Self {
        Self {
            body,
            spooler,
            block_bytes,
            max_line_bytes,
            max_body_bytes: u64::MAX,
            read_bytes: 0,
            unread: Bytes::new(),
            next_line_number: 1,
            has_ended: false,
        }
    }

    /// Makes a body of more than `max_body_bytes` an error.
    pub fn limit_body(self, max_body_bytes: usize) -> Self {
        Self { max_body_bytes: max_body_bytes as u64, ..self }
    }

    /// Returns about `block_bytes` of lines, or more if one line is longer. A line with a spooled
    /// content ends its block.
    pub async fn read_block(
        &mut self,
        account: &MemoryAccount,
    ) -> Result<Option<LineBlock>, ApiError> {
        let first_line_number = self.next_line_number;
        let mut reservation = account.try_reserve(0)?;
        let mut bytes = Vec::with_capacity(2 * self.block_bytes);
        let mut line_start = 0;
        while line_start < self.block_bytes
            && (line_start < bytes.len() || self.spooler.contents.is_empty())
            && self.fill_unread().await?
        {
            let buffered_bytes = bytes.len() + self.spooler.count_buffered_bytes();
            let memory_bytes = buffered_bytes + self.unread.len();
            if memory_bytes > reservation.get_bytes() {
                resize_reservation(&mut reservation, memory_bytes).await?;
            }
            let line_end = memchr::memchr(b'\n', &self.unread);
            let part = &self.unread[..line_end.map_or(self.unread.len(), |offset| offset + 1)];
            let result = self.spooler.filter_input(part, &mut bytes);
            self.unread.advance(part.len());
            result.map_err(|error| self.locate_error(error))?;
            if bytes.len() - line_start > self.max_line_bytes + usize::from(line_end.is_some()) {
                return Err(self.locate_error(ApiError::too_large("the line", self.max_line_bytes)));
            }
            if line_end.is_some() {
                line_start = bytes.len();
                self.next_line_number += 1;
            }
        }
        let contents = std::mem::take(&mut self.spooler.contents);
        Ok((!bytes.is_empty()).then_some(LineBlock {
            bytes,
            first_line_number,
            contents,
            reservation,
        }))
    }

    /// Returns `false` after the end of the body, to which this adds a line end.
    async fn fill_unread(&mut self) -> Result<bool, ApiError> {
        while self.unread.is_empty() && !self.has_ended {
            if self.read_bytes.saturating_add(self.body.size_hint().lower()) > self.max_body_bytes {
                return Err(ApiError::too_large("the request body", self.max_body_bytes));
            }
            let chunk = read_chunk(&mut self.body).await?;
            self.read_bytes += chunk.as_ref().map_or(0, |chunk| chunk.len() as u64);
            self.has_ended = chunk.is_none();
            self.unread = chunk.unwrap_or(Bytes::from_static(b"\n"));
        }
        Ok(!self.unread.is_empty())
    }

    fn locate_error(&self, error: ApiError) -> ApiError {
        error.with_location(format_args!("line {}", self.next_line_number))
    }
}

impl LineBlock {
    pub fn byte_count(&self) -> usize {
        self.bytes.len()
    }

    /// Iterates over the lines that are not blank, with their numbers in the body.
    pub fn lines(&self) -> impl Iterator<Item = (u64, &[u8])> {
        let mut start = 0;
        let lines = memchr::memchr_iter(b'\n', &self.bytes).map(move |end| {
            let line = &self.bytes[std::mem::replace(&mut start, end + 1)..end];
            line.strip_prefix(UTF8_BOM).unwrap_or(line).trim_ascii_end()
        });
        (self.first_line_number..).zip(lines).filter(|(_, line)| !line.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_reader(body: Body, block_bytes: usize) -> LineBlockReader {
        LineBlockReader::new(body, ContentSpooler::new(std::env::temp_dir(), 8), block_bytes, 8)
    }

    async fn read_lines(
        input: &str,
        chunk_bytes: usize,
        block_bytes: usize,
    ) -> Result<Vec<String>, ApiError> {
        let chunks = input.as_bytes().chunks(chunk_bytes).map(|chunk| Ok(chunk.to_vec()));
        let chunks: Vec<std::io::Result<_>> = chunks.collect();
        let body = Body::from_stream(futures::stream::iter(chunks));
        let (mut reader, account) = (
            create_reader(body, block_bytes),
            sealdex_client::MemoryBudget::new(1 << 20).get_account("user"),
        );
        let mut lines = Vec::new();
        while let Some(block) = reader.read_block(&account).await? {
            let format_line =
                |(number, line): (_, &[u8])| format!("{number}:{}", line.escape_ascii());
            lines.extend(block.lines().map(format_line));
        }
        Ok(lines)
    }

    #[tokio::test]
    async fn body_limit_is_exact_for_a_body_of_unknown_length() {
        for (max_body_bytes, is_accepted) in [(3, false), (4, true)] {
            let chunks = futures::stream::iter(["a\n", "b\n"].map(std::io::Result::Ok));
            let mut reader = create_reader(Body::from_stream(chunks), 8).limit_body(max_body_bytes);
            assert_eq!(
                reader
                    .read_block(&sealdex_client::MemoryBudget::new(1 << 20).get_account("user"))
                    .await
                    .is_ok(),
                is_accepted
            );
        }
    }

    #[tokio::test]
    async fn lines_and_errors_do_not_depend_on_chunk_or_block_boundaries() {
        for (chunk_bytes, block_bytes) in (1..30).flat_map(|a| (1..30).map(move |b| (a, b))) {
            let input = "\u{feff}a\r\n\r\n \t\n12345678\nbc\n\nlast";
            let lines = read_lines(input, chunk_bytes, block_bytes).await.unwrap();
            assert_eq!(lines, ["1:a", "4:12345678", "5:bc", "7:last"]);
            let error = read_lines("a\n\n123456789\nb", chunk_bytes, block_bytes).await;
            assert_eq!(error.unwrap_err().message, "line 3: the line exceeds the limit of 8 bytes");
        }
    }
}
