//! The gateway's side of the fork servers.

use std::io::{self, IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{Child, ExitStatus, Stdio};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::thread;
use std::time::{Duration, Instant};

use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use rustix::process::Signal;

use super::STREAM_COUNT;
use crate::worker_command::build_worker_command;

/// An older server gets no further request. That frees its memory, and limits the time for which
/// workers share a randomized address layout.
const SERVER_LIFETIME: Duration = Duration::from_secs(10);
/// A server that takes longer to reply has been stopped.
const REPLY_TIMEOUT: Duration = Duration::from_secs(60);

/// The idle fork servers of one worker program. It starts a server whenever none is idle.
#[derive(Clone, Default)]
pub struct ForkServerPool {
    idle_servers: Arc<Mutex<Vec<ForkServer>>>,
}

/// Dropping it kills the server and its worker.
struct ForkServer {
    process: Child,
    socket: UnixStream,
    expiry_time: Instant,
}

/// Its process ID is not reused before [`Self::kill_and_wait`], unless its server is killed.
pub(crate) struct ForkedWorker<'a> {
    pool: &'a ForkServerPool,
    server: ForkServer,
    pub process_id: u32,
}

impl ForkServerPool {
    pub(crate) fn fork_worker(
        &self,
        program: &Path,
        request: &str,
        streams: [OwnedFd; STREAM_COUNT],
    ) -> io::Result<ForkedWorker<'_>> {
        let mut server = match self.take_idle_server() {
            Some(server) => server,
            None => self.start_server(program)?,
        };
        let descriptors = streams.each_ref().map(AsFd::as_fd);
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(STREAM_COUNT))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        assert!(control.push(SendAncillaryMessage::ScmRights(&descriptors)));
        let line = [request.as_bytes(), b"\n"].map(IoSlice::new);
        sendmsg(&server.socket, &line, &mut control, SendFlags::empty())?;
        let process_id = server.read_reply()?.cast_unsigned();
        Ok(ForkedWorker { pool: self, server, process_id })
    }

    fn lock_idle_servers(&self) -> MutexGuard<'_, Vec<ForkServer>> {
        self.idle_servers.lock().expect("no holder panics")
    }

    fn take_idle_server(&self) -> Option<ForkServer> {
        loop {
            let mut server = self.lock_idle_servers().pop()?;
            if !server.is_expired() && matches!(server.process.try_wait(), Ok(None)) {
                return Some(server);
            }
        }
    }

    fn start_server(&self, program: &Path) -> io::Result<ForkServer> {
        let (socket, server_socket) = UnixStream::pair()?;
        socket.set_read_timeout(Some(REPLY_TIMEOUT))?;
        let process = build_worker_command(program)
            .stdin(OwnedFd::from(server_socket))
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()?;
        let server = ForkServer { process, socket, expiry_time: Instant::now() + SERVER_LIFETIME };
        let idle_servers = Arc::downgrade(&self.idle_servers);
        thread::Builder::new().spawn(move || {
            thread::sleep(SERVER_LIFETIME);
            if let Some(idle_servers) = Weak::upgrade(&idle_servers) {
                Self { idle_servers }.remove_expired_servers();
            }
        })?;
        Ok(server)
    }

    fn remove_expired_servers(&self) {
        // They are dropped after the lock is released, since that waits for their exit.
        let _expired_servers =
            Vec::from_iter(self.lock_idle_servers().extract_if(.., |server| server.is_expired()));
    }
}

impl ForkServer {
    fn is_expired(&self) -> bool {
        Instant::now() >= self.expiry_time
    }

    fn read_reply(&mut self) -> io::Result<i32> {
        let mut bytes = [0; size_of::<i32>()];
        self.socket
            .read_exact(&mut bytes)
            .map_err(|error| io::Error::other(format!("the fork server did not reply: {error}")))?;
        Ok(i32::from_ne_bytes(bytes))
    }
}

impl Drop for ForkServer {
    fn drop(&mut self) {
        let _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

impl ForkedWorker<'_> {
    pub fn kill_and_wait(self) -> io::Result<ExitStatus> {
        let Self { pool, mut server, .. } = self;
        server.socket.write_all(&[0])?;
        let status = ExitStatus::from_raw(server.read_reply()?);
        // A crash may be a wrong guess of an address, so the next file gets another layout.
        if status.success() || status.signal() == Some(Signal::KILL.as_raw()) {
            pool.lock_idle_servers().push(server);
            pool.remove_expired_servers();
        }
        Ok(status)
    }
}
