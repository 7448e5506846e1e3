//! What happens after a panic. Locks do not poison, so a process cannot go on without a task that
//! others depend on.
//!
//! | Work | Function | After a panic |
//! |---|---|---|
//! | A task or a thread whose result nobody awaits | [`spawn_supervised`], [`run_supervised`] | The process exits |
//! | One request, job, build or document | [`catch_panic`] | That attempt has failed |

use std::panic::{AssertUnwindSafe, Location, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, Ordering};

use futures::FutureExt;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

/// The status of a Rust program whose main thread has panicked. An abort could dump keys to a core file.
const PANIC_EXIT_STATUS: i32 = 101;

static EXITS_ON_PANIC: AtomicBool = AtomicBool::new(false);

/// A panic that [`catch_panic`] has caught. Its message may have a user's text, so only the standard
/// error stream has it.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("a task has panicked; the log has the location")]
pub struct Panic;

/// Makes a supervised panic end the process, until it is dropped. A program that only links the
/// library keeps its process.
pub struct ExitOnPanic(());

impl ExitOnPanic {
    /// Also logs the location of every later panic.
    pub fn install() -> Self {
        let print_message = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |info| {
            tracing::error!(location = info.location().map(tracing::field::display), "panicked");
            print_message(info);
        }));
        EXITS_ON_PANIC.store(true, Ordering::Relaxed);
        Self(())
    }
}

impl Drop for ExitOnPanic {
    /// The timers of a runtime that is shutting down panic in the tasks of the other runtimes.
    fn drop(&mut self) {
        EXITS_ON_PANIC.store(false, Ordering::Relaxed);
    }
}

fn exit_after_panic(caller: &Location) {
    if EXITS_ON_PANIC.load(Ordering::Relaxed) {
        tracing::error!(%caller, "exiting, because a background task has panicked");
        std::process::exit(PANIC_EXIT_STATUS);
    }
}

/// Runs `task` on `runtime` until it ends or `shutdown` is cancelled. If it panics, this ends the
/// process, or without [`ExitOnPanic`] cancels `shutdown`.
#[track_caller]
pub fn spawn_supervised(
    runtime: &Handle,
    shutdown: &CancellationToken,
    task: impl Future + Send + 'static,
) -> JoinHandle<()> {
    let (caller, shutdown) = (Location::caller(), shutdown.clone());
    // Combinators store `task` once. An `async` block would store it twice.
    let task = catch_panic(task.map(drop));
    runtime.spawn(shutdown.clone().run_until_cancelled_owned(task).map(move |result| {
        if result == Some(Err(Panic)) {
            exit_after_panic(caller);
            shutdown.cancel();
        }
    }))
}

/// Like [`spawn_supervised`], for the body of a thread. Without [`ExitOnPanic`], the panic continues.
#[track_caller]
pub fn run_supervised<T>(body: impl FnOnce() -> T) -> T {
    let caller = Location::caller();
    catch_unwind(AssertUnwindSafe(body)).unwrap_or_else(|payload| {
        exit_after_panic(caller);
        resume_unwind(payload)
    })
}

/// Returns the output of `attempt`, or its panic as an error.
pub fn catch_panic<F: Future>(attempt: F) -> impl Future<Output = Result<F::Output, Panic>> {
    AssertUnwindSafe(attempt).catch_unwind().map(|result| result.map_err(|_| Panic))
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    const MODE_VARIABLE: &str = "SEALDEX_TEST_PANIC";

    /// Panics as [`MODE_VARIABLE`] says, in a process that the next test starts.
    #[tokio::test]
    async fn panic_in_child_process() {
        let Ok(mode) = std::env::var(MODE_VARIABLE) else { return };
        let (_policy, shutdown) = (ExitOnPanic::install(), CancellationToken::new());
        match &*mode {
            "task" => _ = spawn_supervised(&Handle::current(), &shutdown, async { panic!() }).await,
            "thread" => _ = std::thread::spawn(|| run_supervised(|| panic!())).join(),
            _ => assert_eq!(catch_panic(async { panic!() }).await, Err::<(), _>(Panic)),
        }
        std::process::exit(7);
    }

    #[test]
    fn supervised_panic_ends_the_process_and_a_caught_one_does_not() {
        for (mode, expected) in
            [("task", PANIC_EXIT_STATUS), ("thread", PANIC_EXIT_STATUS), ("attempt", 7)]
        {
            let mut command = Command::new(std::env::current_exe().unwrap());
            let child = command.arg("panic_in_child_process").env(MODE_VARIABLE, mode);
            let output = child.output().unwrap();
            assert_eq!(output.status.code(), Some(expected), "mode = {mode}");
            assert!(!String::from_utf8_lossy(&output.stdout).contains("test result"));
        }
    }

    #[tokio::test]
    async fn supervised_panic_in_a_library_stops_its_other_tasks() {
        let (runtime, shutdown) = (Handle::current(), CancellationToken::new());
        spawn_supervised(&runtime, &shutdown, async {}).await.unwrap();
        assert!(!shutdown.is_cancelled());
        spawn_supervised(&runtime, &shutdown, async { panic!() }).await.unwrap();
        assert!(shutdown.is_cancelled());
    }
}
