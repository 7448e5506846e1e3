//! Moves each large `content_base64` of an import into a file, and leaves a marker in its line.

use std::collections::HashMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use base64::prelude::{BASE64_STANDARD, Engine};
use memchr::memmem::Finder;
use sealdex_protocol::limits::MAX_CONTENT_BYTES;
use tempfile::NamedTempFile;

use crate::containers::members::check_spooled_length;
use crate::error::ApiError;

const FIELD_NAME: &[u8] = br#""content_base64""#;
static FIELD_FINDER: LazyLock<Finder> = LazyLock::new(|| Finder::new(FIELD_NAME));
/// The length of `\u002B`.
const MAX_ESCAPE_BYTES: usize = 6;

pub(crate) struct SpooledContent {
    pub file: NamedTempFile,
    pub length: usize,
    /// The bytes that it had in its line.
    pub encoded_length: usize,
}

/// By the marker that stands for each.
pub(crate) type SpooledContents = HashMap<String, SpooledContent>;

enum State {
    /// Holds the end of the output, where a field name may begin.
    Searching(Vec<u8>),
    AfterName,
    InValue(Value),
}

#[derive(Default)]
struct Value {
    /// JSON text that is neither output nor decoded yet.
    encoded: Vec<u8>,
    /// Base64 of an incomplete or final group.
    remainder: Vec<u8>,
    content: Option<SpooledContent>,
}

pub(crate) struct ContentSpooler {
    directory: PathBuf,
    max_inline_bytes: usize,
    state: State,
    /// The complete contents whose markers have been output.
    pub contents: SpooledContents,
}

impl ContentSpooler {
    /// Spools the values of more than `max_inline_bytes` in `directory`.
    pub fn new(directory: PathBuf, max_inline_bytes: usize) -> Self {
        let state = State::Searching(Vec::new());
        // Only a streamed content may be larger, as a container.
        let max_inline_bytes = max_inline_bytes.min(MAX_CONTENT_BYTES as usize);
        Self { directory, max_inline_bytes, state, contents: SpooledContents::new() }
    }

    /// Returns the bytes that are in memory, but not output yet.
    pub fn count_buffered_bytes(&self) -> usize {
        if let State::InValue(value) = &self.state { value.encoded.len() } else { 0 }
    }

    /// Appends the result of `input`, which has a line end only as its last byte, to `output`.
    pub fn filter_input(&mut self, mut input: &[u8], output: &mut Vec<u8>) -> Result<(), ApiError> {
        while !input.is_empty() {
            let length = match &mut self.state {
                State::Searching(tail) => match find_field_end(tail, input) {
                    Some(length) => {
                        self.state = State::AfterName;
                        length
                    }
                    None => input.len(),
                },
                State::AfterName => {
                    match input[0] {
                        b':' | b' ' | b'\t' | b'\r' => {}
                        b'"' => self.state = State::InValue(Value::default()),
                        _ => self.state = State::Searching(Vec::new()),
                    }
                    1
                }
                State::InValue(value) => {
                    let end = memchr::memchr2(b'"', b'\n', input);
                    let (part, rest) = input.split_at(end.unwrap_or(input.len()));
                    value.encoded.extend_from_slice(part);
                    if value.content.is_some() || value.encoded.len() > self.max_inline_bytes {
                        value.spool_encoded(&self.directory, end.is_some())?;
                    }
                    if end.is_some() {
                        output.append(&mut value.encoded);
                        if let Some(content) = value.content.take() {
                            let marker = format!("@{:032x}", rand::random::<u128>());
                            output.extend_from_slice(marker.as_bytes());
                            self.contents.insert(marker, content);
                        }
                        self.state = State::Searching(Vec::new());
                    }
                    input = rest;
                    continue;
                }
            };
            output.extend_from_slice(&input[..length]);
            input = &input[length..];
        }
        Ok(())
    }
}

/// Returns the end in `input` of the first field name, which may begin in `tail`. Without one, this
/// moves `tail` to the end of `input`.
fn find_field_end(tail: &mut Vec<u8>, input: &[u8]) -> Option<usize> {
    let tail_length = tail.len();
    tail.extend_from_slice(&input[..input.len().min(FIELD_NAME.len())]);
    if let Some(start) = FIELD_FINDER.find(tail) {
        return Some(start + FIELD_NAME.len() - tail_length);
    } else if let Some(start) = FIELD_FINDER.find(input) {
        return Some(start + FIELD_NAME.len());
    }
    tail.truncate(tail_length);
    tail.extend_from_slice(&input[input.len().saturating_sub(FIELD_NAME.len())..]);
    tail.drain(..tail.len().saturating_sub(FIELD_NAME.len() - 1));
    None
}

impl Value {
    /// Decodes `encoded` into the file. Unless `is_complete`, an escape and a group may remain.
    fn spool_encoded(&mut self, directory: &Path, is_complete: bool) -> Result<(), ApiError> {
        let content = match &mut self.content {
            Some(content) => content,
            absent => {
                let file = NamedTempFile::new_in(directory).map_err(ApiError::from_spool_error)?;
                absent.insert(SpooledContent { file, length: 0, encoded_length: 0 })
            }
        };
        let last_escape = memchr::memrchr(b'\\', &self.encoded);
        let end = last_escape
            .filter(|start| !is_complete && start + MAX_ESCAPE_BYTES > self.encoded.len())
            .unwrap_or(self.encoded.len());
        let json = [b"\"", &self.encoded[..end], b"\""].concat();
        self.encoded = self.encoded.split_off(end);
        let base64: String = serde_json::from_slice(&json).map_err(|_| build_error())?;
        self.remainder.extend_from_slice(base64.as_bytes());
        // The last group stays, so that padding is valid only at the end of the value.
        let length = self.remainder.len();
        let rest = self.remainder.split_off(match is_complete {
            true => length,
            false => length.saturating_sub(1) / 4 * 4,
        });
        let groups = std::mem::replace(&mut self.remainder, rest);
        if !is_complete && groups.ends_with(b"=") {
            return Err(build_error());
        }
        let bytes = BASE64_STANDARD.decode(groups).map_err(|_| build_error())?;
        content.encoded_length += end;
        let old_length = content.length as u64;
        content.length += bytes.len();
        check_spooled_length("content", content.file.path(), (old_length, content.length as u64))?;
        content.file.write_all(&bytes).map_err(ApiError::from_spool_error)
    }
}

fn build_error() -> ApiError {
    ApiError::invalid_input("file.content_base64: the value is not valid base64")
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the output, with the bytes of each spooled content in place of its marker.
    fn filter_line(line: &str, chunk_bytes: usize) -> Result<String, ApiError> {
        let mut spooler = ContentSpooler::new(std::env::temp_dir(), 8);
        let mut output = Vec::new();
        for chunk in line.as_bytes().chunks(chunk_bytes) {
            spooler.filter_input(chunk, &mut output)?;
        }
        let mut output = String::from_utf8(output).unwrap();
        for (marker, content) in spooler.contents {
            output = output.replace(&marker, &std::fs::read_to_string(&content.file).unwrap());
        }
        Ok(output)
    }

    #[test]
    fn only_large_values_are_spooled_however_the_input_is_divided() {
        for chunk_bytes in 1..60 {
            for unchanged in [
                r#"{"file":{"content_base64":"SGk="}}"#,
                r#"{"text":"\"content_base64\": \"YWJjZGVmZ2hp\""}"#,
                r#"{"id":"content_base64","text":"YWJjZGVmZ2hp"}"#,
                r#"{"keywords":["content_base64", "YWJjZGVmZ2hp"]}"#,
            ] {
                assert_eq!(filter_line(unchanged, chunk_bytes).unwrap(), unchanged);
            }
            let escaped = r#"{"content_base64" : "Pz8\/Pj4\u002BYWJjZA\u003d=", "name":"a"}"#;
            let expected = r#"{"content_base64" : "???>>>abcd", "name":"a"}"#;
            assert_eq!(filter_line(escaped, chunk_bytes).unwrap(), expected);
            for invalid in ["YWJjZA==YWJjZA==", "YWJjZGVmZ2h", "YWJj ZGVmZ2hp", r"YWJjZGVmZ2hp\"] {
                let line = format!(r#"{{"content_base64":"{invalid}"}}"#);
                assert!(filter_line(&line, chunk_bytes).is_err(), "{invalid}");
            }
        }
    }
}
