//! A timer for delays of about a millisecond.
//!
//! tokio rounds a deadline up to a millisecond, and then the timeout of its poll. So its timers expire
//! up to 2 ms late (`journal/decisions/search/batch-pacing.md`).

use std::io;
use std::os::fd::OwnedFd;
use std::time::Duration;

use tokio::io::unix::AsyncFd;
use tokio::time::{Instant, sleep_until};

/// The default has the resolution of tokio's timers.
#[derive(Default)]
pub struct PreciseTimer {
    descriptor: Option<AsyncFd<OwnedFd>>,
    /// The deadline for which `descriptor` is set, and its expiry on a clock that tests cannot pause.
    setting: Option<(Instant, std::time::Instant)>,
}

impl PreciseTimer {
    /// Returns a timer of the current runtime. It is the default one unless the system has `timerfd`.
    pub fn open() -> Self {
        Self { descriptor: create_descriptor().ok(), setting: None }
    }

    /// Waits until `deadline`. After a cancellation, the same deadline needs no system call.
    pub async fn sleep_until(&mut self, deadline: Instant) {
        if self.wait_for_descriptor(deadline).await.is_err() {
            sleep_until(deadline).await;
        }
    }

    async fn wait_for_descriptor(&mut self, deadline: Instant) -> io::Result<()> {
        let descriptor = self.descriptor.as_ref().ok_or(io::ErrorKind::Unsupported)?;
        let expiry = match self.setting {
            Some((set_deadline, expiry)) if set_deadline == deadline => expiry,
            _ => {
                let delay = deadline.saturating_duration_since(Instant::now());
                let expiry = std::time::Instant::now() + delay;
                set_delay(descriptor.get_ref(), delay)?;
                self.setting.insert((deadline, expiry)).1
            }
        };
        // An earlier deadline may have left the descriptor ready. Each expiry is an event, also without a read.
        while std::time::Instant::now() < expiry {
            descriptor.readable().await?.clear_ready();
        }
        Ok(())
    }
}

#[cfg(target_os = "linux")]
fn create_descriptor() -> io::Result<AsyncFd<OwnedFd>> {
    use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
    let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
    let descriptor = timerfd_create(TimerfdClockId::Monotonic, flags)?;
    // SAFETY: an `OwnedFd` keeps its one descriptor open until it is dropped.
    Ok(unsafe { AsyncFd::register_with_interest(descriptor, tokio::io::Interest::READABLE) }?)
}

#[cfg(target_os = "linux")]
fn set_delay(descriptor: &OwnedFd, delay: Duration) -> io::Result<()> {
    use rustix::time::{Itimerspec, TimerfdTimerFlags, timerfd_settime};
    let it_value = delay.try_into().map_err(io::Error::other)?;
    let setting = Itimerspec { it_interval: Default::default(), it_value };
    Ok(timerfd_settime(descriptor, TimerfdTimerFlags::empty(), &setting).map(drop)?)
}

#[cfg(not(target_os = "linux"))]
fn create_descriptor() -> io::Result<AsyncFd<OwnedFd>> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(not(target_os = "linux"))]
fn set_delay(_: &OwnedFd, _: Duration) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test]
    async fn timer_is_neither_early_nor_lost_after_a_cancelled_wait() {
        assert_eq!(PreciseTimer::open().descriptor.is_some(), cfg!(target_os = "linux"));
        for mut timer in [PreciseTimer::open(), PreciseTimer::default()] {
            for delay_micros in [0, 1, 300, 300, 5000, 20] {
                let cancelled_deadline = Instant::now() + Duration::from_micros(200);
                _ = timer.sleep_until(cancelled_deadline).now_or_never();
                sleep(Duration::from_millis(1)).await;
                let deadline = Instant::now() + Duration::from_micros(delay_micros);
                _ = timer.sleep_until(deadline).now_or_never();
                let start_time = Instant::now();
                let limit = Duration::from_secs(30);
                timeout(limit, timer.sleep_until(deadline)).await.unwrap();
                assert!(Instant::now() >= deadline && start_time.elapsed() < limit);
            }
        }
    }
}
