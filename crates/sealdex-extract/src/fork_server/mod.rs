//! Starts workers by forking a process that has loaded the program and compiled its patterns.
//!
//! Each file still gets a confined process of its own. A fork server only passes descriptors on and
//! reads no file, so a worker inherits nothing from an earlier one. It has one worker at a time:
//!
//! | Sender | Message on the server's standard input, a socket |
//! |---|---|
//! | Pool | the request as a line, with the worker's three standard streams |
//! | Server | the worker's process ID, as an `i32` |
//! | Pool | one byte, once the worker has closed its outputs or must end |
//! | Server | the worker's wait status, as an `i32` |

mod pool;
mod server;

pub use self::pool::ForkServerPool;
pub(crate) use self::pool::ForkedWorker;
pub use self::server::run_fork_server;

/// Standard input, output and error.
const STREAM_COUNT: usize = 3;
