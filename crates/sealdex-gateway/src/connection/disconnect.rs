//! Detects that the client of a pending read has closed its connection.
//!
//! The end of the input does not show that: the client may have closed only its sending half, or its
//! close may wait behind a pipelined request. A closed socket answers any byte with a reset. So while
//! input is unread, single bytes of an interim response are sent, whose start is that of every response.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Instant, Interval, interval};

use super::arrival::is_closed_by_peer;
use crate::limits::{DISCONNECT_POLL_INTERVAL, DISCONNECT_PROBE_INTERVAL, READ_TIMEOUT};
use crate::pending_read::PendingRead;

/// A client of HTTP/1.1 must accept any number of these (RFC 9110, section 15.2).
const INTERIM_RESPONSE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";
/// The bytes of it that also begin a final response of either version.
const SHARED_PREFIX_BYTES: usize = "HTTP/1.".len();
/// Output is discarded instead of failing, so that an update behind an abandoned read still applies.
const MAX_DISCARDED_BYTES: usize = 64 << 10;

pub(super) struct MonitoredStream<'a, S> {
    stream: &'a mut S,
    socket: &'a Mutex<TcpStream>,
    read: &'a PendingRead,
    /// Set from the first unread input until the response.
    reset_timer: Option<Interval>,
    /// The bytes of an unfinished [`INTERIM_RESPONSE`] that are sent.
    sent_bytes: usize,
    /// When the last of those was, and whether the input had ended by then.
    last_probe: Option<(Instant, bool)>,
    discarded_bytes: usize,
}

impl<'a, S: AsyncWrite + Unpin> MonitoredStream<'a, S> {
    pub fn new(stream: &'a mut S, socket: &'a Mutex<TcpStream>, read: &'a PendingRead) -> Self {
        Self {
            stream,
            socket,
            read,
            reset_timer: None,
            sent_bytes: 0,
            last_probe: None,
            discarded_bytes: 0,
        }
    }

    /// Returns `Ready` once the client is gone.
    fn poll_disconnect(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let timer = match &mut self.reset_timer {
            Some(timer) => timer,
            None => {
                // Any input may be a close, because TLS announces it with a record.
                ready!(self.socket.lock().poll_peek(context, &mut ReadBuf::new(&mut [0])))?;
                self.reset_timer.insert(interval(DISCONNECT_POLL_INTERVAL))
            }
        };
        loop {
            let is_closed = is_closed_by_peer(&self.socket.lock());
            let has_input = |context: &mut Context| {
                self.socket.lock().poll_peek(context, &mut ReadBuf::new(&mut [0])).is_ready()
            };
            // Without interim responses, the intervals double, so that the shared prefix lasts for half of
            // the read's timeout.
            let probe_interval = match self.read.accepts_interim_responses() {
                true => DISCONNECT_PROBE_INTERVAL,
                false => READ_TIMEOUT / (1 << (SHARED_PREFIX_BYTES + 1 - self.sent_bytes)),
            };
            let is_due = self.last_probe.is_none_or(|(time, was_closed)| {
                is_closed != was_closed || time.elapsed() >= probe_interval && has_input(context)
            });
            if is_due
                && (self.sent_bytes < SHARED_PREFIX_BYTES || self.read.accepts_interim_responses())
            {
                let byte = &INTERIM_RESPONSE[self.sent_bytes..=self.sent_bytes];
                self.sent_bytes += ready!(Pin::new(&mut *self.stream).poll_write(context, byte))?;
                self.sent_bytes %= INTERIM_RESPONSE.len();
                self.last_probe = Some((Instant::now(), is_closed));
            }
            ready!(Pin::new(&mut *self.stream).poll_flush(context))?;
            if self.socket.lock().take_error()?.is_some() {
                return Poll::Ready(Ok(()));
            }
            ready!(timer.poll_tick(context));
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for MonitoredStream<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for MonitoredStream<'_, S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        (self.reset_timer, self.last_probe) = (None, None);
        while self.sent_bytes > SHARED_PREFIX_BYTES && !self.read.is_abandoned() {
            let rest = &INTERIM_RESPONSE[self.sent_bytes..];
            match ready!(Pin::new(&mut *self.stream).poll_write(context, rest))? {
                0 => return Poll::Ready(Ok(0)),
                length => self.sent_bytes = (self.sent_bytes + length) % INTERIM_RESPONSE.len(),
            }
        }
        if let sent_bytes @ 1..=SHARED_PREFIX_BYTES = std::mem::take(&mut self.sent_bytes) {
            debug_assert!(slices[0].starts_with(&INTERIM_RESPONSE[..sent_bytes]));
            return Poll::Ready(Ok(sent_bytes));
        }
        if self.read.is_abandoned() && self.discarded_bytes < MAX_DISCARDED_BYTES {
            let length = slices.iter().map(|slice| slice.len()).sum();
            self.discarded_bytes += length;
            return Poll::Ready(Ok(length));
        }
        Pin::new(&mut *self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    /// hyper calls this whenever it has nothing left to write, so no response is in progress if a
    /// read is pending.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        if self.read.is_abandoned() {
            return Poll::Ready(Ok(()));
        }
        if self.read.is_running() && self.poll_disconnect(context).is_ready() {
            self.read.mark_abandoned();
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        Pin::new(&mut *self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream).poll_shutdown(context)
    }
}
