//! `relay DELAY_MS JITTER_MS PORT...` forwards each port of 127.0.0.1 to the same one of 127.0.0.2.
//!
//! Each direction takes `DELAY_MS`, plus an exponentially distributed time with the mean `JITTER_MS`.

use std::io;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const MAX_QUEUED_CHUNKS: usize = 256;

#[derive(Clone, Copy)]
struct Link {
    delay_ms: f64,
    jitter_ms: f64,
}

async fn copy_delayed(
    mut source: OwnedReadHalf,
    mut destination: OwnedWriteHalf,
    link: Link,
) -> io::Result<()> {
    let (sender, mut receiver) = mpsc::channel(MAX_QUEUED_CHUNKS);
    let read_chunks = async move {
        let mut buffer = vec![0; 64 << 10];
        while let Ok(length @ 1..) = source.read(&mut buffer).await {
            let millis = link.delay_ms - link.jitter_ms * (1.0 - rand::random::<f64>()).ln();
            let arrival_time = Instant::now() + Duration::from_secs_f64(millis / 1e3);
            _ = sender.send((arrival_time, buffer[..length].to_vec())).await;
        }
        Ok(())
    };
    let write_chunks = async move {
        while let Some((arrival_time, bytes)) = receiver.recv().await {
            sleep_until(arrival_time).await;
            destination.write_all(&bytes).await?;
        }
        destination.shutdown().await
    };
    tokio::try_join!(read_chunks, write_chunks).map(drop)
}

async fn relay_connection(inbound: TcpStream, port: u16, link: Link) -> io::Result<()> {
    let outbound = TcpStream::connect(("127.0.0.2", port)).await?;
    inbound.set_nodelay(true)?;
    outbound.set_nodelay(true)?;
    let (inbound, outbound) = (inbound.into_split(), outbound.into_split());
    let requests = copy_delayed(inbound.0, outbound.1, link);
    tokio::try_join!(requests, copy_delayed(outbound.0, inbound.1, link)).map(drop)
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [delay, jitter, ports @ ..] = &arguments[..] else {
        return Err("usage: relay DELAY_MS JITTER_MS PORT...".into());
    };
    let link = Link { delay_ms: delay.parse()?, jitter_ms: jitter.parse()? };
    let mut listeners = JoinSet::new();
    for port in ports {
        let port = port.parse()?;
        let listener = TcpListener::bind(("127.0.0.1", port)).await?;
        listeners.spawn(async move {
            while let Ok((inbound, _)) = listener.accept().await {
                tokio::spawn(relay_connection(inbound, port, link));
            }
        });
    }
    listeners.join_all().await;
    Ok(())
}
