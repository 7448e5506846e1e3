//! Honors `Content-Length`, which delimits the bodies of a mailbox that does not escape `From `.
//!
//! The header can be stale, so it counts only if it ends exactly where a message may begin, and the
//! first section is not complete by itself.

use std::collections::VecDeque;

use crate::error::Result;
use crate::limits::MAX_MEMBER_BYTES;
use crate::mail::headers::{decode_headers, parse_headers, split_headers};
use crate::mail::mime::{find_parts, get_parameter};
use crate::mail_syntax::{get_header_name, split_lines, strip_envelope};

/// Joins the sections of a mailbox that are one message.
pub(super) struct SectionJoiner<F> {
    consume_message: F,
    /// The sections that are not consumed yet, each with the offset of its end in the mailbox.
    sections: VecDeque<(Vec<u8>, usize)>,
    /// Where the body of the first one ends by its header.
    declared_end: Option<usize>,
    offset: usize,
}

/// Returns by how many bytes the declared body exceeds `section`, if that is truncated.
fn count_missing_bytes(section: &[u8]) -> Option<usize> {
    let (header_bytes, body) = split_headers(strip_envelope(section).1);
    let line = split_lines(header_bytes).find(|line| {
        get_header_name(line).is_some_and(|name| name.eq_ignore_ascii_case(b"content-length"))
    })?;
    let length: usize = str::from_utf8(line).ok()?.split_once(':')?.1.trim().parse().ok()?;
    let missing_bytes = length.checked_sub(body.len())?;
    // The length may date from before a conversion of line ends, or the removal of an attachment.
    let line_count = memchr::memchr_iter(b'\n', body).count();
    let header_text = decode_headers(header_bytes, |_, _, _| {}).ok()?;
    let is_closed = parse_headers(&header_text).is_some_and(|headers| {
        get_parameter(&headers, "boundary").is_some_and(|next| find_parts(body, Some(next)).1)
    });
    let is_converted = !body.contains(&b'\r') && missing_bytes.abs_diff(line_count) <= 4;
    (missing_bytes > 0 && length as u64 <= MAX_MEMBER_BYTES && !is_converted && !is_closed)
        .then_some(missing_bytes)
}

impl<F: FnMut(&[u8], &[&[u8]]) -> Result> SectionJoiner<F> {
    pub fn new(consume_message: F) -> Self {
        Self { consume_message, sections: VecDeque::new(), declared_end: None, offset: 0 }
    }

    pub fn add_section(&mut self, section: &[u8]) -> Result {
        self.offset += section.len();
        if self.sections.is_empty() && count_missing_bytes(section).is_none() {
            return (self.consume_message)(section, &[]);
        }
        self.sections.push_back((section.to_vec(), self.offset));
        self.consume_sections(false)
    }

    pub fn finish(mut self) -> Result {
        self.consume_sections(true)
    }

    fn consume_sections(&mut self, is_end: bool) -> Result {
        while let Some((first, first_end)) = self.sections.front() {
            let find_end = || first_end + count_missing_bytes(first).unwrap_or(0);
            let declared_end = *self.declared_end.get_or_insert_with(find_end);
            let index = self.sections.partition_point(|&(_, end)| end < declared_end);
            let has_exact_end = match self.sections.get(index) {
                Some((last, end)) => {
                    let rest = &last[last.len().saturating_sub(end - declared_end)..];
                    rest.len() <= 4 && rest.trim_ascii().is_empty()
                }
                None if is_end => false,
                None => return Ok(()),
            };
            self.declared_end = None;
            let count = if has_exact_end { index + 1 } else { 1 };
            let drained = Vec::from_iter(self.sections.drain(..count));
            match &Vec::from_iter(drained.iter().map(|(section, _)| &section[..]))[..] {
                [only] => (self.consume_message)(only, &[])?,
                pieces => (self.consume_message)(&pieces.concat(), pieces)?,
            }
        }
        Ok(())
    }
}
