//! The body of a fork server.

use std::io::{self, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;

use rustix::io::retry_on_intr;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::process::{Pid, Signal, WaitOptions, getpid, getppid, kill_process, waitpid};
use rustix::stdio::{dup2_stderr, dup2_stdin, dup2_stdout};

use super::STREAM_COUNT;
use crate::dispatch::parse_stream;
use crate::format::Format;
use crate::worker::run_extraction_worker;

const MAX_REQUEST_BYTES: usize = 1024;

/// Parsing it compiles the patterns that most small files need, which every worker then inherits.
const SAMPLE_MESSAGE: &str = "From: \"Ann Lee\" <ann@a.example>\n\
    To: bob@b.example, Cy <cy@b.example>\n\
    Subject: =?utf-8?q?Lease_2?=\n\
    Date: Mon, 3 Feb 2020 10:00:00 +0000\n\
    Message-ID: <1@a.example>\n\
    Content-Type: multipart/alternative; boundary=b\n\n\
    --b\nContent-Type: text/plain; charset=utf-8\n\n\
    The rent of $1,200.50 is due on 1 March.\n\nOn Friday, Bob wrote:\n> When?\n\
    --b\nContent-Type: text/html\n\n\
    <html><body><p>The <b>rent</b> &amp; costs are due.</p></body></html>\n\
    --b--\n";

/// Serves a [`ForkServerPool`](crate::ForkServerPool) until it closes the socket. Also returns in
/// each worker, with its result. `fork_process` returns the child's ID, or `None` in the child.
pub fn run_fork_server(fork_process: fn() -> io::Result<Option<u32>>) -> io::Result<()> {
    // A short-lived worker would spend much of its time zeroing huge pages.
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(true);
    parse_stream(SAMPLE_MESSAGE.as_bytes(), Format::EmailOrMbox, false, &mut drop);
    let mut socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let server_id = getpid();
    while let Some((request, streams)) = receive_request(&socket)? {
        let Some(worker_id) = fork_process()? else {
            drop(socket);
            prepare_worker(server_id, streams)?;
            return run_extraction_worker(&request);
        };
        drop(streams);
        socket.write_all(&worker_id.to_ne_bytes())?;
        socket.read_exact(&mut [0])?;
        let worker_id = Pid::from_raw(worker_id.cast_signed()).expect("a child's ID is positive");
        kill_process(worker_id, Signal::KILL)?;
        let (_, status) = retry_on_intr(|| waitpid(Some(worker_id), WaitOptions::empty()))?
            .expect("a blocking wait returns a status");
        socket.write_all(&status.as_raw().to_ne_bytes())?;
    }
    Ok(())
}

/// Returns `None` if the pool has closed `socket`.
fn receive_request(socket: &UnixStream) -> io::Result<Option<(String, [OwnedFd; STREAM_COUNT])>> {
    let mut line = [0; MAX_REQUEST_BYTES];
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(STREAM_COUNT))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let message = retry_on_intr(|| {
        recvmsg(socket, &mut [IoSliceMut::new(&mut line)], &mut control, RecvFlags::empty())
    })?;
    if message.bytes == 0 {
        return Ok(None);
    }
    let streams = match control.drain().next() {
        Some(RecvAncillaryMessage::ScmRights(streams)) => Vec::from_iter(streams).try_into().ok(),
        _ => None,
    };
    let line = str::from_utf8(&line[..message.bytes]).unwrap_or_default();
    match line.strip_suffix('\n').zip(streams) {
        Some((request, streams)) => Ok(Some((request.to_owned(), streams))),
        None => Err(io::Error::other("the request or its descriptors are incomplete")),
    }
}

/// Replaces the standard streams, which closes the last copy of the server's socket in this process.
fn prepare_worker(server_id: Pid, streams: [OwnedFd; STREAM_COUNT]) -> io::Result<()> {
    let [input, output, error] = streams;
    dup2_stdin(input)?;
    dup2_stdout(output)?;
    dup2_stderr(error)?;
    // Only the server can enforce the worker's timeout.
    #[cfg(target_os = "linux")]
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    match getppid() == Some(server_id) {
        true => Ok(()),
        false => Err(io::Error::other("the fork server has ended")),
    }
}
