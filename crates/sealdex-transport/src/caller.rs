//! The calling end of one connection.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use foldhash::HashMap;
use sealdex_protocol::message::Request;
use sealdex_protocol::reply_limits::SMALL_REPLY_BYTES;
use sealdex_protocol::{KeyFingerprint, ServerAddress};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::timeout;
use tokio_rustls::TlsConnector;

use super::channel::{
    BACKLOG_BYTES, Channel, Event, HEADER_BYTES, HEARTBEAT_CALL_ID, OutgoingFrame, REFUSAL_CALL_ID,
    TICK_INTERVAL, configure_socket,
};
use super::{CallError, Callee, GATEWAY_PREAMBLE, Lane};
use crate::negotiation::{describe_handshake_error, get_version};
use crate::tls::{compute_fingerprint, get_server_name};
use crate::traffic::{BULK_TRAFFIC, FOREGROUND_TRAFFIC};

/// Covers one retransmission of a SYN. A new attempt is faster than the kernel's later ones.
const CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);
/// Bytes of encoded requests that wait for one connection. A larger request waits alone.
const MAX_QUEUED_BYTES: usize = 8 << 20;
/// What a small request counts against `MAX_QUEUED_BYTES`.
const MIN_CALL_BYTES: usize = 256;

/// The payload of the response frame.
type CallResult = Result<Vec<u8>, CallError>;

struct QueuedCall {
    frame: OutgoingFrame,
    max_reply_bytes: usize,
    idle_timeout: Option<Duration>,
    result_sender: oneshot::Sender<CallResult>,
    _queue_permit: OwnedSemaphorePermit,
}

/// A call that has been passed to the channel. Times are those of [`CallerTask::clock`].
struct SentCall {
    max_reply_bytes: usize,
    /// Set for a transfer.
    idle_timeout: Option<Duration>,
    /// `None` after a timeout. The reply may still arrive.
    result_sender: Option<oneshot::Sender<CallResult>>,
    send_time: Duration,
    /// When the reply to a later call had arrived, which shows that the server has read this one.
    overtaken_time: Option<Duration>,
}

impl SentCall {
    fn send_result(&mut self, result: CallResult) {
        if let Some(sender) = self.result_sender.take() {
            _ = sender.send(result);
        }
    }
}

/// A handle to the task that owns a connection. Dropping it closes the connection.
pub(super) struct RpcCaller {
    /// The key in the server's certificate.
    pub server_key: KeyFingerprint,
    /// Bounded in bytes by `queue_capacity`.
    queue: mpsc::UnboundedSender<QueuedCall>,
    queue_capacity: Arc<Semaphore>,
    progress_bytes: Arc<AtomicU64>,
}

/// Tries `addresses` in order. Each has its own timeout, so one that drops packets hides no later one.
async fn connect_socket(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let mut last_error = io::Error::other("its name resolves to no address");
    for address in addresses {
        match timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await {
            Ok(Ok(socket)) => return Ok(socket),
            Ok(Err(error)) => last_error = error,
            Err(elapsed) => last_error = elapsed.into(),
        }
    }
    Err(last_error)
}

impl RpcCaller {
    /// Connects to `server` and verifies its certificate, which must have `expected_key`, if given.
    pub async fn connect(
        connector: &TlsConnector,
        callee: Callee,
        server: &ServerAddress,
        expected_key: Option<KeyFingerprint>,
        lane: Lane,
    ) -> io::Result<(Self, CallerTask)> {
        let addresses: Vec<_> = tokio::net::lookup_host(&server.address).await?.collect();
        let mut socket = connect_socket(&addresses).await?;
        if callee == Callee::Gateway {
            socket.write_u8(GATEWAY_PREAMBLE).await?;
        }
        let handshake =
            connector.connect(get_server_name(server.number), configure_socket(socket)?);
        let mut stream =
            timeout(HANDSHAKE_TIMEOUT, handshake).await?.map_err(describe_handshake_error)?;
        get_version(stream.get_ref().1)?;
        let server_key = stream.get_ref().1.peer_certificates().and_then(compute_fingerprint);
        let server_key = server_key
            .filter(|&key| expected_key.is_none_or(|expected| expected == key))
            .ok_or_else(|| io::Error::other("its key differs from the one in the membership"))?;
        stream.write_u8(lane as u8).await?;
        let (sender, queue) = mpsc::unbounded_channel();
        let (channel, progress_bytes) = (Channel::new(stream), Arc::<AtomicU64>::default());
        Ok((
            Self {
                server_key,
                queue: sender,
                queue_capacity: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
                progress_bytes: progress_bytes.clone(),
            },
            CallerTask {
                channel,
                lane,
                queue,
                unanswered_calls: HashMap::default(),
                clock: Duration::ZERO,
                latest_answered: (0, Duration::ZERO),
                reply_bytes: 0,
                progress_bytes,
            },
        ))
    }

    /// Returns the bytes of requests and replies that the connection has carried. A transfer waits
    /// behind other calls, so their bytes are its progress too. Heartbeats are not.
    pub fn count_progress_bytes(&self) -> u64 {
        self.progress_bytes.load(Ordering::Relaxed)
    }

    /// Queues `request`, which is a transfer if it has an `idle_timeout`. If this future is dropped, the request is not sent.
    pub async fn send_request(
        &self,
        request: &Request,
        max_reply_bytes: usize,
        idle_timeout: Option<Duration>,
    ) -> Result<oneshot::Receiver<CallResult>, CallError> {
        let length = OutgoingFrame::measure_payload(request)
            .map_err(|error| CallError::NotSent { reason: error.to_string() })?;
        let permit_count = length.clamp(MIN_CALL_BYTES, MAX_QUEUED_BYTES) as u32;
        let permit = self.queue_capacity.clone().acquire_many_owned(permit_count).await;
        let (result_sender, result_receiver) = oneshot::channel();
        let call = QueuedCall {
            frame: OutgoingFrame::encode(request, length),
            max_reply_bytes,
            idle_timeout,
            result_sender,
            _queue_permit: permit.expect("the semaphore is never closed"),
        };
        self.queue
            .send(call)
            .map_err(|_| CallError::NotSent { reason: "the connection closed".into() })?;
        Ok(result_receiver)
    }
}

/// The state of the task that owns a connection.
pub(super) struct CallerTask {
    channel: Channel,
    lane: Lane,
    queue: mpsc::UnboundedReceiver<QueuedCall>,
    /// Includes cancelled calls. The server bounds their number: it stops reading.
    unanswered_calls: HashMap<u64, SentCall>,
    /// A sum of ticks, not elapsed time: a pause of this process is not the server's delay.
    clock: Duration,
    /// The highest ID of an answered call, and when that was sent.
    latest_answered: (u64, Duration),
    /// The payload bytes of the answered calls.
    reply_bytes: u64,
    /// See [`RpcCaller::count_progress_bytes`].
    progress_bytes: Arc<AtomicU64>,
}

impl CallerTask {
    /// Runs until the connection fails or its [`RpcCaller`] is dropped.
    pub async fn exchange_frames(&mut self) -> io::Result<()> {
        let traffic = if self.lane == Lane::Bulk { &BULK_TRAFFIC } else { &FOREGROUND_TRAFFIC };
        let mut last_call_id = HEARTBEAT_CALL_ID;
        let mut silence = Duration::ZERO;
        loop {
            let get_limit = |call_id| {
                self.unanswered_calls
                    .get(&call_id)
                    .map_or(SMALL_REPLY_BYTES, |call| call.max_reply_bytes)
            };
            tokio::select! {
                biased;
                // Behind a backlog, calls stay in the queue, where they can still be cancelled.
                call = self.queue.recv(), if self.channel.queued_bytes() < BACKLOG_BYTES => {
                    let Some(call) = call else { return Ok(()) };
                    if !call.result_sender.is_closed() {
                        last_call_id += 1;
                        traffic.record_request(call.frame.count_bytes());
                        self.channel.queue_frame(last_call_id, call.frame);
                        self.unanswered_calls.insert(last_call_id, SentCall {
                            max_reply_bytes: call.max_reply_bytes,
                            idle_timeout: call.idle_timeout,
                            result_sender: Some(call.result_sender),
                            send_time: self.clock,
                            overtaken_time: None,
                        });
                    }
                }
                event = self.channel.next_event(Some(&get_limit)) => match event? {
                    Event::Frame { call_id: REFUSAL_CALL_ID, payload } => {
                        self.refuse_calls(&payload).await;
                        return Err(io::ErrorKind::PermissionDenied.into());
                    }
                    Event::Frame { call_id, payload } => {
                        traffic.record_response(HEADER_BYTES + payload.len());
                        if let Some(mut call) = self.unanswered_calls.remove(&call_id) {
                            self.latest_answered = self.latest_answered.max((call_id, call.send_time));
                            self.reply_bytes += payload.len() as u64;
                            call.send_result(Ok(payload));
                        }
                    }
                    Event::Drained => {}
                    Event::Tick(_) if self.unanswered_calls.is_empty() => silence = Duration::ZERO,
                    Event::Tick(activity) => {
                        self.record_tick();
                        silence += TICK_INTERVAL;
                        if activity.has_received {
                            silence = Duration::ZERO;
                        } else if silence >= self.lane.get_silence_timeout() {
                            let message = format!("the server sent nothing for {silence:?}");
                            return Err(io::Error::new(io::ErrorKind::TimedOut, message));
                        }
                        self.channel.schedule_tick();
                    }
                },
            }
        }
    }

    /// Publishes the progress, and fails the transfers that the server itself delays. On a busy
    /// connection, the bytes of later calls would keep those waiting without end.
    fn record_tick(&mut self) {
        self.clock += TICK_INTERVAL;
        let arriving = self.channel.get_partial_frame();
        let arriving = arriving.filter(|(call_id, _)| self.unanswered_calls.contains_key(call_id));
        let received_bytes = self.reply_bytes + arriving.map_or(0, |(_, length)| length as u64);
        let byte_count = received_bytes + self.channel.count_delivered_bytes();
        self.progress_bytes.store(byte_count, Ordering::Relaxed);
        let (latest_id, latest_send_time) = self.latest_answered;
        for (&call_id, call) in &mut self.unanswered_calls {
            if let Some(idle_timeout) = call.idle_timeout
                && call_id < latest_id
                && arriving.is_none_or(|(arriving_id, _)| arriving_id != call_id)
                && latest_send_time >= *call.overtaken_time.get_or_insert(self.clock) + idle_timeout
            {
                call.send_result(Err(CallError::Timeout));
            }
        }
    }

    /// Answers all calls of one tick with `refusal`, which also limits the rate of handshakes.
    async fn refuse_calls(&mut self, refusal: &[u8]) {
        for (_, mut call) in self.unanswered_calls.drain() {
            call.send_result(Ok(refusal.to_vec()));
        }
        let answer_queued = async {
            while let Some(call) = self.queue.recv().await {
                let _ = call.result_sender.send(Ok(refusal.to_vec()));
            }
        };
        let _ = timeout(TICK_INTERVAL, answer_queued).await;
    }

    /// Closes the connection and reports `reason` to each of its calls.
    pub fn fail_calls(mut self, reason: &str) {
        self.queue.close();
        while let Ok(call) = self.queue.try_recv() {
            let _ = call.result_sender.send(Err(CallError::NotSent { reason: reason.into() }));
        }
        for mut call in self.unanswered_calls.into_values() {
            call.send_result(Err(CallError::Disconnected { reason: reason.into() }));
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn address_that_drops_packets_does_not_hide_the_next_one() {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        // Linux drops each SYN once the accept queue has one connection more than the backlog.
        let full_listener = socket.listen(0).unwrap();
        let full_address = full_listener.local_addr().unwrap();
        let _queued = TcpStream::connect(full_address).await.unwrap();
        let error = connect_socket(&[full_address]).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);

        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let socket = connect_socket(&[full_address, address]).await.unwrap();
        assert_eq!(socket.peer_addr().unwrap(), address);
    }
}
