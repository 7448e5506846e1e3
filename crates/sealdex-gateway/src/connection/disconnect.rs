//! Detects that the client of a pending read has closed its connection.
//!
//! The end of the input does not show that: the client may have closed only its sending half. So the
//! first bytes of the response, which are always the same, are sent early. A socket that is closed
//! before or without reading them answers with a reset.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Interval, interval};

use super::arrival::is_closed_by_peer;
use crate::limits::DISCONNECT_POLL_INTERVAL;
use crate::pending_read::PendingRead;

/// The first byte is sent at any unread input, behind which a close may wait in the client's buffer.
/// The client may read that byte, so the second is reserved for the end of the input.
const RESPONSE_PREFIX: &[u8; 2] = b"HT";
/// Output is discarded instead of failing, so that an update behind an abandoned read still applies.
const MAX_DISCARDED_BYTES: usize = 64 << 10;

pub(super) struct MonitoredStream<'a, S> {
    stream: &'a mut S,
    socket: &'a Mutex<TcpStream>,
    read: &'a PendingRead,
    /// Set from the first unread input until the response.
    reset_timer: Option<Interval>,
    /// The bytes of the prefix that are sent ahead of the response.
    sent_bytes: usize,
    discarded_bytes: usize,
}

impl<'a, S: AsyncWrite + Unpin> MonitoredStream<'a, S> {
    pub fn new(stream: &'a mut S, socket: &'a Mutex<TcpStream>, read: &'a PendingRead) -> Self {
        Self { stream, socket, read, reset_timer: None, sent_bytes: 0, discarded_bytes: 0 }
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
            let length = 1 + usize::from(is_closed_by_peer(&self.socket.lock()));
            if self.sent_bytes < length {
                let bytes = &RESPONSE_PREFIX[self.sent_bytes..length];
                self.sent_bytes += ready!(Pin::new(&mut *self.stream).poll_write(context, bytes))?;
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
        self.reset_timer = None;
        if self.sent_bytes > 0 {
            debug_assert!(slices[0].starts_with(RESPONSE_PREFIX));
            return Poll::Ready(Ok(std::mem::take(&mut self.sent_bytes)));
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
