//! The thread that returns the allocator's free memory to the operating system.

use std::time::Duration;

use sealdex_transport::priority::{ThreadPriority, set_thread_priority};

const PURGE_INTERVAL: Duration = Duration::from_secs(1);
/// After this many milliseconds without a purge, mimalloc purges by itself.
const FALLBACK_PURGE_DELAY: std::ffi::c_long = 10_000;
/// `mi_option_purge_delay` in `mimalloc.h`, which the bindings omit.
const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t = 15;

/// Purges free memory before mimalloc does. mimalloc purges on any thread that allocates, and after
/// a segment build that stops a search thread for up to 50 ms (`journal/search-path-tuning.md`).
pub fn start_purge_thread() {
    // SAFETY: `main` calls this before it starts another thread.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY_OPTION, FALLBACK_PURGE_DELAY) };
    std::thread::spawn(|| {
        set_thread_priority(ThreadPriority::Bulk);
        // `mi_collect` does nothing on a thread that has never allocated.
        drop(std::hint::black_box(Box::new(0)));
        loop {
            std::thread::sleep(PURGE_INTERVAL);
            // SAFETY: the call has no preconditions.
            unsafe { libmimalloc_sys::mi_collect(true) };
        }
    });
}

#[cfg(test)]
mod tests {
    #[test]
    fn option_number_names_the_purge_delay_with_its_default_of_one_second() {
        // SAFETY: no test sets an option.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(super::PURGE_DELAY_OPTION) }, 1000);
    }
}
