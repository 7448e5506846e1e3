//! Makes the allocators return free memory and address space to the operating system.

use std::time::Duration;

use rlimit::Resource;
use sealdex_transport::priority::{ThreadPriority, set_thread_priority};

const PURGE_INTERVAL: Duration = Duration::from_secs(1);
/// After this many milliseconds without a purge, mimalloc purges by itself.
const FALLBACK_PURGE_DELAY: std::ffi::c_long = 10_000;
/// `mi_option_purge_delay` in `mimalloc.h`, which the bindings omit.
const PURGE_DELAY_OPTION: libmimalloc_sys::mi_option_t = 15;
/// `mi_option_arena_max_object_size`, in KiB.
const MAX_ARENA_OBJECT_OPTION: libmimalloc_sys::mi_option_t = 45;
/// Under a limit on the address space or a small budget, a larger allocation gets its own mapping.
const MAX_ARENA_OBJECT_KIB: std::ffi::c_long = 4 << 10;
/// With a smaller memory budget, free memory is returned at once, which costs page faults.
const MIN_BUDGET_WITH_SLACK_BYTES: usize = 2 << 30;

/// Keeps the mapped size near the allocated size if `ulimit -v` or `ulimit -d` limits it. Call it
/// before the first thread starts.
pub fn adapt_to_address_space_limit() {
    let is_limited =
        |resource: &Resource| resource.get_soft().is_ok_and(|soft| soft != rlimit::INFINITY);
    if [Resource::AS, Resource::DATA].iter().any(is_limited) {
        restrict_arenas();
    }
}

/// Neither allocator unmaps its arenas (`journal/bugs/fixed/files/uploads-abort-under-address-limit.md`).
fn restrict_arenas() {
    // SAFETY: no other thread sets or reads this option yet.
    unsafe { libmimalloc_sys::mi_option_set(MAX_ARENA_OBJECT_OPTION, MAX_ARENA_OBJECT_KIB) };
    // glibc, from which C libraries allocate, would map an arena of 64 MiB for each thread.
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: no other thread allocates from glibc yet.
    unsafe {
        libc::mallopt(libc::M_ARENA_MAX, 2);
    }
}

/// Makes the resident size follow the allocated size if `budget_bytes` is small. Otherwise freed memory
/// and huge pages add hundreds of MiB (`journal/bugs/open/memory-budget-is-not-enforced.md`).
pub fn adapt_to_memory_budget(budget_bytes: usize) {
    if budget_bytes >= MIN_BUDGET_WITH_SLACK_BYTES {
        return;
    }
    // SAFETY: the option is initialized, so this stores one word. Other threads may use either value.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY_OPTION, 0) };
    // In an arena, a zeroed allocation such as a segment file is written at once, and so is resident.
    // SAFETY: as above.
    unsafe { libmimalloc_sys::mi_option_set(MAX_ARENA_OBJECT_OPTION, MAX_ARENA_OBJECT_KIB) };
    #[cfg(target_os = "linux")]
    // SAFETY: the call has no preconditions. After a failure the process keeps its huge pages.
    unsafe {
        libc::prctl(libc::PR_SET_THP_DISABLE, 1_usize, 0_usize, 0_usize, 0_usize);
    }
}

/// Purges free memory before mimalloc does. mimalloc purges on any thread that allocates, and after
/// a segment build that stops a search thread for up to 50 ms (`journal/decisions/search/search-path-tuning.md`).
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
        // SAFETY: no test sets this option.
        assert_eq!(unsafe { libmimalloc_sys::mi_option_get(super::PURGE_DELAY_OPTION) }, 1000);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn large_allocation_is_unmapped_when_it_is_freed() {
        const BYTES: usize = 64 << 20;
        super::restrict_arenas();
        // SAFETY: the block is freed once, and `msync` does not access it.
        unsafe {
            let block = libmimalloc_sys::mi_malloc_aligned(BYTES, 64 << 10);
            assert_eq!(libc::msync(block, BYTES, libc::MS_ASYNC), 0);
            libmimalloc_sys::mi_free(block);
            assert_eq!(libc::msync(block, BYTES, libc::MS_ASYNC), -1);
        }
    }
}
