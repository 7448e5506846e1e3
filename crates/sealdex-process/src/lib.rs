//! Start-up code that the `sealdex` and `sealdex-server` binaries share.

// Unlike the standard macros, these do not panic on a closed pipe.
#[macro_use(eprintln)]
extern crate anstream;

mod address;
mod allocator;
pub mod files;
mod fork;
mod service;
mod startup;
pub mod supervisor_lock;
pub mod threads;
mod worker_scaling;

pub use address::Address;
pub use allocator::adapt_to_memory_budget;
pub use fork::fork_process;
pub use mimalloc::MiMalloc as Allocator;
pub use service::{DATA_DIRECTORY, ServiceArguments};
pub use startup::{is_hangup_fatal, report_result, run_main, watch_termination_signals};
