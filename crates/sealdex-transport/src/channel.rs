//! Frames on one TLS stream.
//!
//! After the handshake, which agrees on the protocol version, the caller sends one byte with its
//! lane. Then both ends send frames: a little-endian `u32` payload length, a little-endian `u64`
//! call ID, and the payload.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::mem;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Buf;
use sealdex_protocol::codec;
use sealdex_protocol::limits::MAX_FRAME_BYTES;
use serde::Serialize;
use tokio::io::{AsyncBufRead, AsyncWrite, BufReader};
use tokio::net::TcpStream;
use tokio::time::{Instant, Sleep};
use tokio_rustls::TlsStream;

/// The period of [`Event::Tick`].
pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(250);
/// The call ID of a frame that only shows that the server is running.
pub(super) const HEARTBEAT_CALL_ID: u64 = 0;
/// The call ID of the only frame on a refused connection. Its payload answers every call.
pub(super) const REFUSAL_CALL_ID: u64 = u64::MAX;

/// See [`Event::Drained`].
pub(super) const BACKLOG_BYTES: usize = 256 << 10;

const LENGTH_BYTES: usize = 4;
pub(super) const HEADER_BYTES: usize = LENGTH_BYTES + 8;
/// rustls reads 4 KiB at a time. A buffer below it saves most of those system calls.
const SOCKET_BUFFER_BYTES: usize = 64 << 10;
/// Bytes that a connection transfers before it yields its thread to other connections.
const YIELD_INTERVAL_BYTES: usize = 256 << 10;
const MAX_FRAMES_PER_WRITE: usize = 64;
/// Idle time after which the kernel checks that the peer's machine still has the connection.
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(30);

/// Sets the options of a new connection's socket.
pub(super) fn configure_socket(socket: TcpStream) -> io::Result<BufReader<TcpStream>> {
    socket.set_nodelay(true)?;
    let keepalive = socket2::TcpKeepalive::new().with_time(KEEPALIVE_IDLE_TIME);
    socket2::SockRef::from(&socket).set_tcp_keepalive(&keepalive)?;
    Ok(BufReader::with_capacity(SOCKET_BUFFER_BYTES, socket))
}

/// Returns the bytes in the send buffer of `socket`, or 0 if the system does not tell.
fn count_unacknowledged_bytes(socket: &TcpStream) -> u64 {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: The descriptor is open, and this request writes at most one `c_int`.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut byte_count) };
    byte_count.try_into().unwrap_or(0)
}

#[derive(Debug, thiserror::Error)]
#[error("a message of {length} bytes exceeds the frame limit of {limit} bytes")]
pub(super) struct FrameTooLarge {
    length: usize,
    limit: usize,
}

fn check_length(length: usize, limit: usize) -> Result<usize, FrameTooLarge> {
    if length > limit { Err(FrameTooLarge { length, limit }) } else { Ok(length) }
}

/// Returns the most payload bytes that a frame with a call ID may have.
pub(super) type FrameLimit<'a> = &'a (dyn Fn(u64) -> usize + Sync);

/// An encoded frame whose call ID is not yet set.
pub(super) struct OutgoingFrame(Vec<u8>);

impl OutgoingFrame {
    /// Returns the payload length of `message` without copying its byte strings.
    pub fn measure_payload(message: &impl Serialize) -> Result<usize, FrameTooLarge> {
        let counter = postcard::ser_flavors::Size::default();
        let length = postcard::serialize_with_flavor(message, counter).unwrap_or(usize::MAX);
        check_length(length, MAX_FRAME_BYTES)
    }

    /// Encodes `message`, whose `length` is the result of [`Self::measure_payload`].
    pub fn encode(message: &impl Serialize, length: usize) -> Self {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + length);
        bytes.extend_from_slice(&(length as u32).to_le_bytes());
        bytes.resize(HEADER_BYTES, 0);
        codec::encode_into(message, &mut bytes);
        assert_eq!(bytes.len(), HEADER_BYTES + length, "the message changed while it was encoded");
        Self(bytes)
    }

    pub fn count_bytes(&self) -> usize {
        self.0.len()
    }
}

pub(super) enum Event {
    Frame {
        call_id: u64,
        payload: Vec<u8>,
    },
    /// Reports the traffic of the last [`TICK_INTERVAL`]. An idle connection has no ticks.
    Tick(Activity),
    /// The unwritten bytes fell below [`BACKLOG_BYTES`], so an owner that waits for that can resume.
    Drained,
}

#[derive(Default)]
pub(super) struct Activity {
    pub has_received: bool,
    pub has_sent: bool,
}

/// Reassembles frames from chunks of any size.
#[derive(Default)]
struct FrameDecoder {
    header: Vec<u8>,
    payload: Vec<u8>,
}

impl FrameDecoder {
    /// Consumes `input` up to the end of the current frame, and returns the frame if complete.
    fn decode(
        &mut self,
        input: &mut &[u8],
        get_limit: FrameLimit,
    ) -> Result<Option<Event>, FrameTooLarge> {
        if !fill_buffer(&mut self.header, HEADER_BYTES, input) {
            return Ok(None);
        }
        let mut header = self.header.as_slice();
        let (length, call_id) = (header.get_u32_le() as usize, header.get_u64_le());
        check_length(length, get_limit(call_id))?;
        if !fill_buffer(&mut self.payload, length, input) {
            return Ok(None);
        }
        self.header.clear();
        Ok(Some(Event::Frame { call_id, payload: mem::take(&mut self.payload) }))
    }
}

/// Moves bytes from `input` to `buffer`, and returns whether `buffer` has reached `length`.
fn fill_buffer(buffer: &mut Vec<u8>, length: usize, input: &mut &[u8]) -> bool {
    let missing_bytes = length - buffer.len();
    buffer.reserve_exact(missing_bytes);
    let (available, rest) = input.split_at(missing_bytes.min(input.len()));
    buffer.extend_from_slice(available);
    *input = rest;
    buffer.len() == length
}

/// One end of a connection. Queued frames are written while [`Self::next_event`] is polled.
pub(super) struct Channel {
    stream: TlsStream<BufReader<TcpStream>>,
    decoder: FrameDecoder,
    /// Whether the current TLS record has more frames. Their responses share one write.
    has_buffered_input: bool,
    queue: VecDeque<io::Cursor<Vec<u8>>>,
    queued_bytes: usize,
    written_bytes: u64,
    bytes_since_yield: usize,
    activity: Activity,
    tick_timer: Pin<Box<Sleep>>,
    is_tick_scheduled: bool,
}

impl Channel {
    pub fn new(stream: impl Into<TlsStream<BufReader<TcpStream>>>) -> Self {
        let mut stream = stream.into();
        match &mut stream {
            TlsStream::Client(end) => end.get_mut().1.set_buffer_limit(Some(YIELD_INTERVAL_BYTES)),
            TlsStream::Server(end) => end.get_mut().1.set_buffer_limit(Some(YIELD_INTERVAL_BYTES)),
        }
        Self {
            stream,
            decoder: FrameDecoder::default(),
            has_buffered_input: false,
            queue: VecDeque::new(),
            queued_bytes: 0,
            written_bytes: 0,
            bytes_since_yield: 0,
            activity: Activity::default(),
            tick_timer: Box::pin(tokio::time::sleep(TICK_INTERVAL)),
            is_tick_scheduled: false,
        }
    }

    /// Bytes of frames that are not yet written. The owner of the channel bounds them.
    pub fn queued_bytes(&self) -> usize {
        self.queued_bytes
    }

    /// Returns about how many bytes of frames the peer's machine has acknowledged.
    pub fn count_delivered_bytes(&self) -> u64 {
        let socket = self.stream.get_ref().0.get_ref();
        self.written_bytes.saturating_sub(count_unacknowledged_bytes(socket))
    }

    /// Returns the call ID and the received payload bytes of the frame that is arriving.
    pub fn get_partial_frame(&self) -> Option<(u64, usize)> {
        let call_id = self.decoder.header.get(LENGTH_BYTES..HEADER_BYTES)?.get_u64_le();
        Some((call_id, self.decoder.payload.len()))
    }

    pub fn queue_frame(&mut self, call_id: u64, OutgoingFrame(mut bytes): OutgoingFrame) {
        bytes[LENGTH_BYTES..HEADER_BYTES].copy_from_slice(&call_id.to_le_bytes());
        self.queued_bytes += bytes.len();
        self.queue.push_back(io::Cursor::new(bytes));
        self.schedule_tick();
    }

    /// Requests an [`Event::Tick`] even if there is no traffic.
    pub fn schedule_tick(&mut self) {
        if !mem::replace(&mut self.is_tick_scheduled, true) {
            self.tick_timer.as_mut().reset(Instant::now() + TICK_INTERVAL);
        }
    }

    /// Writes queued frames until the next event, and reads only with a `frame_limit`. It is cancel-safe.
    pub async fn next_event(&mut self, frame_limit: Option<FrameLimit<'_>>) -> io::Result<Event> {
        let had_backlog = self.queued_bytes >= BACKLOG_BYTES;
        loop {
            if let Some(event) =
                poll_fn(|context| self.poll_event(context, frame_limit, had_backlog)).await?
            {
                return Ok(event);
            }
            self.bytes_since_yield = 0;
            tokio::task::yield_now().await;
        }
    }

    /// Returns `None` when the task must yield.
    fn poll_event(
        &mut self,
        context: &mut Context<'_>,
        frame_limit: Option<FrameLimit>,
        had_backlog: bool,
    ) -> Poll<io::Result<Option<Event>>> {
        if !(frame_limit.is_some() && self.has_buffered_input) {
            // A full socket must not stop reading: the peer may be blocked on its own write.
            let _ = self.poll_write_queue(context)?;
        }
        if let Some(get_limit) = frame_limit
            && let Poll::Ready(Some(frame)) = self.poll_read_frame(context, get_limit)?
        {
            return Poll::Ready(Ok(Some(frame)));
        }
        if self.is_tick_scheduled && self.tick_timer.as_mut().poll(context).is_ready() {
            self.is_tick_scheduled = false;
            return Poll::Ready(Ok(Some(Event::Tick(mem::take(&mut self.activity)))));
        }
        if had_backlog && self.queued_bytes < BACKLOG_BYTES {
            return Poll::Ready(Ok(Some(Event::Drained)));
        }
        if self.must_yield() { Poll::Ready(Ok(None)) } else { Poll::Pending }
    }

    fn must_yield(&self) -> bool {
        self.bytes_since_yield >= YIELD_INTERVAL_BYTES
    }

    fn poll_write_queue(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.queue.is_empty() {
            let mut slices = [IoSlice::new(&[]); MAX_FRAMES_PER_WRITE];
            for (slice, frame) in slices.iter_mut().zip(&self.queue) {
                *slice = IoSlice::new(frame.chunk());
            }
            let slices = &slices[..self.queue.len().min(MAX_FRAMES_PER_WRITE)];
            let written = ready!(Pin::new(&mut self.stream).poll_write_vectored(context, slices))?;
            self.advance_queue(written);
            if self.must_yield() {
                break;
            }
        }
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn advance_queue(&mut self, mut byte_count: usize) {
        self.activity.has_sent = true;
        self.queued_bytes -= byte_count;
        self.written_bytes += byte_count as u64;
        self.bytes_since_yield += byte_count;
        while let Some(frame) = self.queue.front_mut() {
            if byte_count < frame.remaining() {
                return frame.advance(byte_count);
            }
            byte_count -= frame.remaining();
            self.queue.pop_front();
        }
    }

    /// Returns `None` when the task must yield.
    fn poll_read_frame(
        &mut self,
        context: &mut Context<'_>,
        get_limit: FrameLimit,
    ) -> Poll<io::Result<Option<Event>>> {
        loop {
            let chunk = ready!(Pin::new(&mut self.stream).poll_fill_buf(context))?;
            if chunk.is_empty() {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            let mut rest = chunk;
            let frame = self.decoder.decode(&mut rest, get_limit).map_err(io::Error::other)?;
            let consumed = chunk.len() - rest.len();
            self.has_buffered_input = !rest.is_empty();
            Pin::new(&mut self.stream).consume(consumed);
            self.activity.has_received = true;
            self.bytes_since_yield += consumed;
            self.schedule_tick();
            if frame.is_some() || self.must_yield() {
                return Poll::Ready(Ok(frame));
            }
            // The record ended inside a frame. Earlier responses must not wait for the rest of it.
            let _ = self.poll_write_queue(context)?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_header(length: usize, call_id: u64) -> Vec<u8> {
        [&(length as u32).to_le_bytes()[..], &call_id.to_le_bytes()].concat()
    }

    #[test]
    fn frames_are_reassembled_from_chunks_of_every_size() {
        let expected = [(7, vec![1; 30]), (HEARTBEAT_CALL_ID, Vec::new()), (u64::MAX, vec![2])];
        let encode_frame =
            |(call_id, payload): (u64, Vec<u8>)| [encode_header(payload.len(), call_id), payload];
        let stream = expected.clone().map(encode_frame).concat().concat();
        for chunk_size in 1..=stream.len() {
            let (mut decoder, mut frames) = (FrameDecoder::default(), Vec::new());
            for mut chunk in stream.chunks(chunk_size) {
                while let Some(Event::Frame { call_id, payload }) =
                    decoder.decode(&mut chunk, &|_| MAX_FRAME_BYTES).unwrap()
                {
                    frames.push((call_id, payload));
                }
            }
            assert_eq!(frames, expected, "chunk_size = {chunk_size}");
        }
    }

    #[test]
    fn fuzz_transport_frames() {
        let stream = [encode_header(3, 7), vec![1; 3], encode_header(0, 0)].concat();
        sealdex_fuzz::fuzz_decoder(&[stream], |input| {
            let mut decoder = FrameDecoder::default();
            let mut decoded = Vec::new();
            for mut chunk in input.chunks(1 + input.len() % 17) {
                while !chunk.is_empty() {
                    let Ok(event) = decoder.decode(&mut chunk, &|_| MAX_FRAME_BYTES) else {
                        return;
                    };
                    if let Some(Event::Frame { call_id, payload }) = event {
                        decoded.extend([encode_header(payload.len(), call_id), payload]);
                    }
                }
            }
            decoded.extend([decoder.header, decoder.payload]);
            assert_eq!(decoded.concat(), input);
        });
    }

    #[test]
    fn an_oversize_length_is_rejected_before_allocation() {
        let mut decoder = FrameDecoder::default();
        let get_limit = |call_id| 100 * call_id as usize;
        assert!(decoder.decode(&mut encode_header(201, 2).as_slice(), &get_limit).is_err());
        assert_eq!(decoder.payload.capacity(), 0);
    }
}
