//! Determines a moment before each request arrived, however long it waited in a socket buffer.
//!
//! Bytes that are read from a socket arrived after every moment that was sampled before a system
//! call found the socket empty. The same holds for connections in the listen backlog.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec};
use sealdex_client::Arrival;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// Follows the last moment at which one socket was empty.
pub(crate) struct ArrivalTracker {
    receiver: watch::Receiver<Arrival>,
    changes: BoxStream<'static, Arrival>,
    latest: Arrival,
    last_empty: Arrival,
}

pub(crate) struct ArrivalStream {
    pub socket: TcpStream,
    tracker: ArrivalTracker,
    /// A moment before the bytes of the last read arrived.
    pub arrival: Arc<Mutex<Arrival>>,
}

impl ArrivalTracker {
    /// Tracks a socket that has received nothing before `last_empty`.
    pub fn new(receiver: watch::Receiver<Arrival>, last_empty: Arrival) -> Self {
        let mut subscription = receiver.clone();
        subscription.mark_changed();
        let changes = futures::stream::unfold(subscription, async |mut subscription| {
            subscription.changed().await.ok()?;
            let latest = *subscription.borrow_and_update();
            Some((latest, subscription))
        });
        Self { receiver, changes: changes.fuse().boxed(), latest: last_empty, last_empty }
    }

    /// Accepts a connection from `listener`, which is the tracked socket.
    pub async fn accept_connection(
        &mut self,
        listener: &TcpListener,
    ) -> io::Result<(ArrivalStream, SocketAddr)> {
        let (socket, peer) = std::future::poll_fn(|context| {
            let poll = listener.poll_accept(context);
            if poll.is_pending() {
                self.advance_if_empty(listener, context);
            }
            poll
        })
        .await?;
        let tracker = Self::new(self.receiver.clone(), self.last_empty);
        Ok((ArrivalStream { socket, tracker, arrival: Arc::new(self.last_empty.into()) }, peer))
    }

    /// Also makes the next moment wake the task.
    fn advance_if_empty(&mut self, socket: impl AsFd, context: &mut Context) {
        while let Poll::Ready(Some(latest)) = self.changes.poll_next_unpin(context) {
            self.latest = latest;
        }
        // tokio's readiness is cached, and is out of date right after a pause.
        let descriptors = &mut [PollFd::new(&socket, PollFlags::IN)];
        if self.last_empty != self.latest
            && rustix::event::poll(descriptors, Some(&Timespec::default())) == Ok(0)
        {
            self.last_empty = self.latest;
        }
    }
}

impl AsyncRead for ArrivalStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let Self { socket, tracker, arrival } = self.get_mut();
        let poll = Pin::new(&mut *socket).poll_read(context, buffer);
        match poll {
            Poll::Ready(_) => *arrival.lock() = tracker.last_empty,
            Poll::Pending => tracker.advance_if_empty(socket, context),
        }
        poll
    }
}

impl ArrivalStream {
    /// The next request may follow a response at once, and must not inherit the pauses before it.
    fn prepare_write(&mut self, context: &mut Context) -> Pin<&mut TcpStream> {
        self.tracker.advance_if_empty(&self.socket, context);
        Pin::new(&mut self.socket)
    }
}

impl AsyncWrite for ArrivalStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.prepare_write(context).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.prepare_write(context).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
