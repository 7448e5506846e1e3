//! Measures the latency of a fan-out to echo servers, which no search on that network can beat.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::{Args, Parser};
use rand::seq::index;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader, copy_buf};
use tokio::net::tcp::OwnedWriteHalf;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::timeout;

const BUFFER_BYTES: usize = 256 << 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Parser)]
enum Command {
    /// Echo every byte that arrives at ADDRESS
    Serve { address: SocketAddr },
    /// Send requests at Poisson arrivals, and print percentiles of their latency
    Measure(Load),
}

#[derive(Args)]
struct Load {
    /// The echo servers, as HOST:PORT
    #[arg(required = true, value_delimiter = ',')]
    servers: Vec<String>,
    /// Requests a second
    #[arg(long, default_value = "375")]
    rate: NonZeroU32,
    /// Random servers whose echoes each round waits for
    #[arg(long, default_value = "14")]
    fan_out: NonZeroUsize,
    /// Consecutive rounds of each request
    #[arg(long, default_value = "2")]
    rounds: NonZeroUsize,
    /// Length of each message
    #[arg(long, default_value = "512")]
    bytes: NonZeroUsize,
    /// Seconds of load
    #[arg(long, default_value = "10")]
    duration: NonZeroU32,
}

/// Echoes arrive in the order of the messages, and so of `waiters`.
struct Connection {
    writer: OwnedWriteHalf,
    waiters: mpsc::UnboundedSender<oneshot::Sender<()>>,
}

struct Generator {
    load: Load,
    message: Vec<u8>,
    connections: Vec<Mutex<Connection>>,
}

impl Connection {
    async fn open(address: &str, mut buffer: Vec<u8>) -> Result<Self> {
        let stream = TcpStream::connect(address).await;
        let stream = stream.with_context(|| format!("cannot connect to {address}"))?;
        stream.set_nodelay(true)?;
        let (reader, writer) = stream.into_split();
        let mut reader = BufReader::with_capacity(BUFFER_BYTES, reader);
        let (waiters, mut queue) = mpsc::unbounded_channel::<oneshot::Sender<()>>();
        tokio::spawn(async move {
            while reader.read_exact(&mut buffer).await.is_ok()
                && let Some(waiter) = queue.recv().await
            {
                _ = waiter.send(());
            }
        });
        Ok(Self { writer, waiters })
    }
}

impl Generator {
    async fn run_rounds(self: Arc<Self>, scheduled: Instant) -> Result<Duration> {
        for _ in 0..self.load.rounds.get() {
            let indexes =
                index::sample(&mut rand::rng(), self.connections.len(), self.load.fan_out.get());
            let mut echoes = Vec::new();
            for index in indexes {
                let (waiter, echo) = oneshot::channel();
                let mut connection = self.connections[index].lock().await;
                _ = connection.waiters.send(waiter);
                connection.writer.write_all(&self.message).await?;
                echoes.push(echo);
            }
            for echo in echoes {
                echo.await.context("a server closed its connection")?;
            }
        }
        Ok(scheduled.elapsed())
    }
}

async fn serve_echoes(address: SocketAddr) -> Result<()> {
    let listener = TcpListener::bind(address).await?;
    loop {
        let (stream, _) = listener.accept().await?;
        stream.set_nodelay(true)?;
        let (reader, mut writer) = stream.into_split();
        let mut reader = BufReader::with_capacity(BUFFER_BYTES, reader);
        tokio::spawn(async move { copy_buf(&mut reader, &mut writer).await });
    }
}

async fn measure_latency(load: Load) -> Result<()> {
    let Load { rate, fan_out, rounds, bytes, duration, .. } = load;
    let server_count = load.servers.len();
    ensure!(fan_out.get() <= server_count, "--fan-out {fan_out} exceeds {server_count} servers");
    let message = vec![0; bytes.get()];
    let mut connections = Vec::new();
    for address in &load.servers {
        connections.push(Mutex::new(Connection::open(address, message.clone()).await?));
    }
    let generator = Arc::new(Generator { load, message, connections });
    let mut requests = Vec::new();
    let mut scheduled = Instant::now();
    for _ in 0..rate.saturating_mul(duration).get() {
        scheduled += Duration::from_secs_f64(-(-rand::random::<f64>()).ln_1p()) / rate.get();
        // This thread is no worker, and Tokio's timer has a resolution of one millisecond.
        std::thread::sleep(scheduled.saturating_duration_since(Instant::now()));
        let request = generator.clone().run_rounds(scheduled);
        requests.push(tokio::spawn(timeout(REQUEST_TIMEOUT, request)));
    }
    let mut latencies = Vec::new();
    for request in requests {
        latencies.push(request.await???);
    }
    latencies.sort_unstable();
    let [p50, p90, p99] =
        [50, 90, 99].map(|rank| latencies[latencies.len() * rank / 100].as_secs_f64() * 1e3);
    println!(
        "{rate}/s, {rounds} rounds of {bytes} bytes to {fan_out} servers: \
         p50 {p50:.2}  p90 {p90:.2}  p99 {p99:.2} ms"
    );
    Ok(())
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    match Command::parse() {
        Command::Serve { address } => serve_echoes(address).await,
        Command::Measure(load) => measure_latency(load).await,
    }
}
