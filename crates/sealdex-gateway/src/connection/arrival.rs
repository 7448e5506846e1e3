//! Determines a moment before each request arrived, however long it waited in a socket buffer.
//!
//! Bytes that are read from a socket arrived after every moment that was sampled before a system
//! call found the socket empty. The same holds for connections in the listen backlog.
//!
//! Bytes also wait while this process runs but does not read: behind another request of their
//! connection, or for a connection slot. So each read also has a reception time.

use std::io::{self, IoSlice};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::BoxStream;
use parking_lot::{Mutex, MutexGuard};
use rustix::event::{PollFd, PollFlags, Timespec};
use sealdex_client::Arrival;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

/// A write checks that the socket is empty only if the reception time is older than this.
const RECEPTION_TIME_TOLERANCE: Duration = Duration::from_millis(5);

/// Follows the last moment at which one socket was empty.
pub(crate) struct ArrivalTracker {
    receiver: watch::Receiver<Arrival>,
    changes: BoxStream<'static, Arrival>,
    latest: Arrival,
    last_empty: Arrival,
    /// Unread input has not waited for a reader since before this time.
    reception_time: Instant,
    /// Whether the reader waits for input, and so reads it as soon as it arrives.
    is_waiting: bool,
}

/// A socket whose state the task of a request can also read.
pub(crate) type SharedSocket = Arc<Mutex<TcpStream>>;

pub(crate) struct ArrivalStream {
    pub socket: SharedSocket,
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
        Self {
            receiver,
            changes: changes.fuse().boxed(),
            latest: last_empty,
            last_empty,
            reception_time: Instant::now(),
            is_waiting: false,
        }
    }

    /// Accepts a connection from `listener`, which is the tracked socket.
    pub async fn accept_connection(
        &mut self,
        listener: &TcpListener,
    ) -> io::Result<(ArrivalStream, SocketAddr)> {
        let (socket, peer) = std::future::poll_fn(|context| {
            let poll = listener.poll_accept(context);
            self.record_read(listener, poll.is_pending(), context);
            poll
        })
        .await?;
        let mut tracker = Self::new(self.receiver.clone(), self.last_empty);
        tracker.reception_time = self.reception_time;
        let arrival = Arc::new(tracker.get_arrival().into());
        Ok((ArrivalStream { socket: Arc::new(socket.into()), tracker, arrival }, peer))
    }

    fn get_arrival(&self) -> Arrival {
        self.last_empty.with_reception_time(self.reception_time)
    }

    fn record_read(&mut self, socket: impl AsFd, is_pending: bool, context: &mut Context) {
        if is_pending {
            self.advance_if_empty(socket, context);
        } else if self.is_waiting {
            self.reception_time = Instant::now();
        }
        self.is_waiting = is_pending;
    }

    /// The next request may follow a response at once, and must not inherit the waits before it.
    fn record_write(&mut self, socket: &TcpStream, context: &mut Context) {
        self.advance_if_empty(socket, context);
        self.is_waiting = false;
        let now = Instant::now();
        if now - self.reception_time >= RECEPTION_TIME_TOLERANCE && is_empty(socket) {
            self.reception_time = now;
        }
    }

    /// Also makes the next moment wake the task.
    fn advance_if_empty(&mut self, socket: impl AsFd, context: &mut Context) {
        while let Poll::Ready(Some(latest)) = self.changes.poll_next_unpin(context) {
            self.latest = latest;
        }
        if self.last_empty != self.latest && is_empty(socket) {
            self.last_empty = self.latest;
        }
    }
}

fn is_empty(socket: impl AsFd) -> bool {
    count_ready(socket, PollFlags::IN) == Ok(0)
}

/// Whether the peer has closed `socket`, or at least its sending half. Unread input does not hide that.
pub(super) fn is_closed_by_peer(socket: &TcpStream) -> bool {
    count_ready(socket, PollFlags::RDHUP) == Ok(1)
}

/// tokio's readiness is cached, and is out of date right after a pause.
fn count_ready(socket: impl AsFd, events: PollFlags) -> rustix::io::Result<usize> {
    rustix::event::poll(&mut [PollFd::new(&socket, events)], Some(&Timespec::default()))
}

impl AsyncRead for ArrivalStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let Self { socket, tracker, arrival } = self.get_mut();
        let socket = &mut *socket.lock();
        let poll = Pin::new(&mut *socket).poll_read(context, buffer);
        tracker.record_read(socket, poll.is_pending(), context);
        if poll.is_ready() {
            *arrival.lock() = tracker.get_arrival();
        }
        poll
    }
}

impl ArrivalStream {
    /// Waits for input, and returns its first byte without consuming it.
    pub async fn peek_byte(&mut self) -> io::Result<Option<u8>> {
        let mut byte = [0];
        let length = std::future::poll_fn(|context| {
            let socket = self.socket.lock();
            let poll = socket.poll_peek(context, &mut ReadBuf::new(&mut byte));
            self.tracker.record_read(&*socket, poll.is_pending(), context);
            poll
        });
        Ok((length.await? > 0).then_some(byte[0]))
    }

    fn prepare_write(&mut self, context: &mut Context) -> Pin<MutexGuard<'_, TcpStream>> {
        let socket = self.socket.lock();
        self.tracker.record_write(&socket, context);
        Pin::new(socket)
    }
}

impl AsyncWrite for ArrivalStream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.prepare_write(context).as_mut().poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.prepare_write(context).as_mut().poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.lock().is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.socket.lock()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.socket.lock()).poll_shutdown(context)
    }
}
