//! Detects that the client of a pending read has closed its connection.
//!
//! The end of the input does not show that: the client may have closed only its sending half. So the
//! first byte of the response, which is always the same, is sent early. A closed socket answers it
//! with a reset.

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

const RESPONSE_PREFIX: &[u8; 1] = b"H";
/// Output is discarded instead of failing, so that an update behind an abandoned read still applies.
const MAX_DISCARDED_BYTES: usize = 64 << 10;

pub(super) struct MonitoredStream<'a, S> {
    stream: &'a mut S,
    socket: &'a Mutex<TcpStream>,
    read: &'a PendingRead,
    /// Set once unread input has hidden the end of the input.
    close_timer: Option<Interval>,
    /// Set while the prefix is sent, but the response is not.
    reset_timer: Option<Interval>,
    discarded_bytes: usize,
}

impl<'a, S: AsyncWrite + Unpin> MonitoredStream<'a, S> {
    pub fn new(stream: &'a mut S, socket: &'a Mutex<TcpStream>, read: &'a PendingRead) -> Self {
        Self { stream, socket, read, close_timer: None, reset_timer: None, discarded_bytes: 0 }
    }

    /// Returns `Ready` once the client is gone.
    fn poll_disconnect(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let timer = match &mut self.reset_timer {
            Some(timer) => timer,
            None => {
                // Any input may be a close, because TLS announces it with a record.
                ready!(self.socket.lock().poll_peek(context, &mut ReadBuf::new(&mut [0])))?;
                // It may also be a body or a request. A client that reads the prefix sends no reset.
                while !is_closed_by_peer(&self.socket.lock()) {
                    let create_timer = || interval(DISCONNECT_POLL_INTERVAL);
                    ready!(self.close_timer.get_or_insert_with(create_timer).poll_tick(context));
                }
                ready!(Pin::new(&mut *self.stream).poll_write(context, RESPONSE_PREFIX))?;
                self.reset_timer.insert(interval(DISCONNECT_POLL_INTERVAL))
            }
        };
        ready!(Pin::new(&mut *self.stream).poll_flush(context))?;
        while self.socket.lock().take_error()?.is_none() {
            ready!(timer.poll_tick(context));
        }
        Poll::Ready(Ok(()))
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
        self.close_timer = None;
        if self.reset_timer.take().is_some() {
            debug_assert!(slices[0].starts_with(RESPONSE_PREFIX));
            return Poll::Ready(Ok(RESPONSE_PREFIX.len()));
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
