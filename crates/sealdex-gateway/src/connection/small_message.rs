//! The subset of HTTP/1.1 that the gateway frames without hyper.

use std::cell::{Cell, RefCell};
use std::mem::MaybeUninit;
use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

use httparse::{Header, Status};

use crate::endpoint::SEARCH;
use crate::response::JSON_MEDIA_TYPE;
use crate::router::SearchHeaders;

const MAX_HEADER_COUNT: usize = 32;
const MAX_RETAINED_RESPONSE_BYTES: usize = 32 << 10;
const HEAD_END: &[u8] = b"\r\n\r\n";

/// A keep-alive request whose length is unambiguous, and at most [`Self::MAX_BYTES`].
pub(super) struct SmallRequest<'a> {
    pub is_search: bool,
    pub headers: SearchHeaders<'a>,
    /// The offsets of the body, which may not have arrived yet.
    pub body: Range<usize>,
}

impl<'a> SmallRequest<'a> {
    pub const MAX_BYTES: usize = 8 << 10;

    /// Returns `None` unless `input` starts with the complete and valid head of such a request.
    pub fn parse_head(input: &'a [u8]) -> Option<Self> {
        let mut header_slots = [MaybeUninit::uninit(); MAX_HEADER_COUNT];
        let mut head = httparse::Request::new(&mut []);
        let status = head.parse_with_uninit_headers(input, &mut header_slots);
        let (Ok(Status::Complete(head_length)), Some(1)) = (status, head.version) else {
            return None;
        };
        let (mut headers, mut content_length) = (SearchHeaders::default(), None);
        for &Header { name, value } in head.headers.iter() {
            let has_name = |expected: &str| name.eq_ignore_ascii_case(expected);
            if has_name("authorization") {
                headers.authorization.get_or_insert(value);
            } else if has_name("accept-encoding") {
                headers.accept_encoding.get_or_insert(value);
            } else if has_name("content-length") && content_length.replace(value).is_some()
                || has_name("connection") && !value.eq_ignore_ascii_case(b"keep-alive")
                || ["transfer-encoding", "expect", "upgrade"].into_iter().any(has_name)
            {
                return None;
            }
        }
        let body = head_length..head_length + content_length.map_or(Some(0), parse_length)?;
        let is_search = head.method == Some("POST") && head.path == Some(SEARCH.path);
        (body.end <= Self::MAX_BYTES && head.method != Some("CONNECT")).then_some(Self {
            is_search,
            headers,
            body,
        })
    }
}

fn parse_length(digits: &[u8]) -> Option<usize> {
    // `str::parse` accepts a sign, and HTTP does not.
    let digits = str::from_utf8(digits).ok().filter(|digits| !digits.starts_with('+'))?;
    digits.parse::<u16>().ok().map(usize::from)
}

thread_local! {
    /// The buffer of this thread's last response. Unlike a connection's own, it is in the CPU cache.
    static SPARE_BYTES: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// A response with status 200 and a JSON body, in a buffer that its thread reuses.
#[derive(Default)]
pub(super) struct ResponseBuffer {
    bytes: Vec<u8>,
    content_length_offset: usize,
}

impl ResponseBuffer {
    /// Returns the buffer to which the caller appends the body.
    pub fn start_response(&mut self) -> &mut Vec<u8> {
        thread_local! {
            /// A Unix time in seconds, and the head with that date.
            static HEAD: RefCell<(Option<u64>, String)> = RefCell::default();
        }
        let time = SystemTime::now().max(UNIX_EPOCH);
        let second = time.duration_since(UNIX_EPOCH).ok().map(|elapsed| elapsed.as_secs());
        self.bytes = SPARE_BYTES.take();
        self.bytes.clear();
        HEAD.with_borrow_mut(|(cached_second, head)| {
            if std::mem::replace(cached_second, second) != second {
                *head = format!(
                    "HTTP/1.1 200 OK\r\ncontent-type: {JSON_MEDIA_TYPE}\r\n\
                     cache-control: no-store\r\ndate: {}\r\ncontent-length: ",
                    httpdate::HttpDate::from(time)
                );
            }
            self.bytes.extend_from_slice(head.as_bytes());
        });
        self.content_length_offset = self.bytes.len();
        self.bytes.extend_from_slice(HEAD_END);
        &mut self.bytes
    }

    /// Inserts the length of the body, and returns the whole response.
    pub fn finish_response(&mut self) -> &[u8] {
        let (offset, end) = (self.content_length_offset, self.bytes.len());
        let mut digit_buffer = itoa::Buffer::new();
        let digits = digit_buffer.format(end - offset - HEAD_END.len()).bytes();
        self.bytes.splice(offset..offset, digits);
        &self.bytes
    }

    /// Keeps a small buffer for this thread's next response.
    pub fn release_buffer(self) {
        if self.bytes.capacity() <= MAX_RETAINED_RESPONSE_BYTES {
            SPARE_BYTES.set(self.bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_head_with_other_framing_is_left_to_hyper() {
        let parse_body_length = |version: &str, headers: &str| {
            let head = format!("POST /v1/search HTTP/{version}\r\n{headers}\r\n\r\n");
            SmallRequest::parse_head(head.as_bytes()).map(|request| request.body.len())
        };
        assert_eq!(
            parse_body_length("1.1", "CONTENT-LENGTH: 7\r\nConnection: Keep-Alive"),
            Some(7)
        );
        assert_eq!(parse_body_length("1.1", "Host: a"), Some(0));
        assert_eq!(parse_body_length("1.0", "Content-Length: 7"), None);
        for headers in [
            "Content-Length: +7",
            "Content-Length: 7, 7",
            "Content-Length:",
            "Content-Length : 7",
            "Content-Length: 8192",
            "Content-Length: 18446744073709551615",
            "Content-Length: 7\r\nContent-Length: 8",
            "Content-Length: 7\r\nTransfer-Encoding: chunked",
            "Connection: keep-alive, close",
            "Expect: 100-continue",
            "Upgrade: h2c",
        ] {
            assert_eq!(parse_body_length("1.1", headers), None, "{headers}");
        }
    }
}
