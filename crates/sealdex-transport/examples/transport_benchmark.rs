//! Measures the CPU time and latency of calls from one process to five server processes.
//!
//! ```text
//! cargo run --release -p sealdex-protocol --example transport_benchmark -- \
//!     CALLER_THREADS SERVER_THREADS CONCURRENCY BODY_BYTES ROUND_COUNT
//! ```
//!
//! Each of `CONCURRENCY` tasks runs `ROUND_COUNT` rounds. A round sends `BODY_BYTES` to every
//! server and waits until all have sent them back, like one round of a search.

use std::error::Error;
use std::io::{BufRead, BufReader, Write};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use cpu_time::ProcessTime;
use futures::future::try_join_all;
use sealdex_protocol::message::{Request, Response, Role, ServerError, ServerStatus};
use sealdex_protocol::{ServerAddress, codec};
use sealdex_transport::tls::CertificateAuthority;
use sealdex_transport::{Connections, Handler, Lane, serve};
use tokio::runtime::{Builder, Runtime};
use tokio_util::sync::CancellationToken;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SERVER_COUNT: u16 = 5;
const TIMEOUT: Duration = Duration::from_secs(10);

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

struct EchoHandler;

impl Handler for EchoHandler {
    async fn handle(
        self: &Arc<Self>,
        _: Role,
        _: Lane,
        request: Request,
    ) -> std::result::Result<Response, ServerError> {
        Ok(match request {
            Request::Consensus(body) => Response::Consensus(body),
            _ => {
                let cpu_seconds = ProcessTime::now().as_duration().as_secs_f64();
                Response::Status(ServerStatus { cpu_seconds, ..ServerStatus::default() })
            }
        })
    }
}

#[derive(Clone)]
struct Servers {
    connections: Connections,
    addresses: Vec<ServerAddress>,
}

impl Servers {
    async fn call_all(&self, request: &Request) -> Result<Vec<Response>> {
        let call = |server| self.connections.call(server, Lane::Interactive, request, TIMEOUT);
        Ok(try_join_all(self.addresses.iter().map(call)).await?)
    }

    async fn get_cpu_seconds(&self) -> Result<f64> {
        let responses = self.call_all(&Request::GetStatus).await?.into_iter();
        let seconds = responses.map(|response| match response {
            Response::Status(status) => Ok(status.cpu_seconds),
            _ => Err("expected a Status response".into()),
        });
        seconds.sum()
    }

    async fn time_rounds(self, request: Request, round_count: usize) -> Result<Vec<Duration>> {
        let mut latencies = Vec::with_capacity(round_count);
        for _ in 0..round_count {
            let start_time = Instant::now();
            self.call_all(&request).await?;
            latencies.push(start_time.elapsed());
        }
        Ok(latencies)
    }
}

fn main() -> Result<()> {
    let arguments = std::env::args().skip(1).map(|argument| Ok(argument.parse()?));
    match arguments.collect::<Result<Vec<usize>>>()?[..] {
        [server_threads] => run_server(server_threads),
        [caller_threads, server_threads, concurrency, body_bytes, round_count] => {
            let (servers, _children) = start_servers(server_threads)?;
            let measurement = measure_calls(servers, concurrency, body_bytes, round_count);
            build_runtime(caller_threads)?.block_on(measurement)
        }
        _ => Err("usage: CALLER_THREADS SERVER_THREADS CONCURRENCY BODY_BYTES ROUND_COUNT".into()),
    }
}

fn build_runtime(thread_count: usize) -> Result<Runtime> {
    Ok(Builder::new_multi_thread().worker_threads(thread_count).enable_all().build()?)
}

/// Reads an identity from standard input, prints its address, and serves until the input ends.
fn run_server(thread_count: usize) -> Result<()> {
    let mut lines = std::io::stdin().lines();
    let identity = codec::decode(&hex::decode(lines.next().ok_or("expected an identity")??)?)?;
    let runtime = build_runtime(thread_count)?;
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))?;
    println!("{}", listener.local_addr()?);
    let shutdown = CancellationToken::new();
    runtime.spawn(async move { serve(listener, &identity, Arc::new(EchoHandler), shutdown).await });
    lines.next();
    Ok(())
}

fn start_servers(thread_count: usize) -> Result<(Servers, Vec<std::process::Child>)> {
    let authority = CertificateAuthority::generate()?;
    let (mut addresses, mut children) = (Vec::new(), Vec::new());
    for number in 1..=SERVER_COUNT {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg(thread_count.to_string()).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn()?;
        let identity = hex::encode(codec::encode(&authority.issue_server(number)?));
        writeln!(child.stdin.as_mut().expect("stdin is piped"), "{identity}")?;
        let output = BufReader::new(child.stdout.as_mut().expect("stdout is piped"));
        let address = output.lines().next().ok_or("the server exited")??;
        addresses.push(ServerAddress { number, address });
        children.push(child);
    }
    let connections = Connections::new(&authority.issue_server(0)?)?;
    Ok((Servers { connections, addresses }, children))
}

async fn measure_calls(
    servers: Servers,
    concurrency: usize,
    body_bytes: usize,
    round_count: usize,
) -> Result<()> {
    let request = Request::Consensus(vec![1; body_bytes].into());
    let initial_server_seconds = servers.get_cpu_seconds().await?;
    let (start_time, start_cpu_time) = (Instant::now(), ProcessTime::now());
    let spawn_task = |_| tokio::spawn(servers.clone().time_rounds(request.clone(), round_count));
    let results = try_join_all((0..concurrency).map(spawn_task)).await?;
    let (elapsed, caller_time) = (start_time.elapsed(), start_cpu_time.elapsed());
    let server_seconds = servers.get_cpu_seconds().await? - initial_server_seconds;

    let mut latencies = results.into_iter().collect::<Result<Vec<_>>>()?.concat();
    latencies.sort_unstable();
    let call_count = latencies.len() as f64 * f64::from(SERVER_COUNT);
    println!(
        "{:.0} calls/s; CPU per call: caller {:.1} us, server {:.1} us; round p50 {} us, p99 {} us",
        call_count / elapsed.as_secs_f64(),
        caller_time.as_secs_f64() * 1e6 / call_count,
        server_seconds * 1e6 / call_count,
        latencies[latencies.len() / 2].as_micros(),
        latencies[latencies.len() * 99 / 100].as_micros(),
    );
    Ok(())
}
