//! Loads the state of a connection into the CPU cache.
//!
//! Between two polls, that state is evicted or is left in another core's cache. Nested futures would
//! then miss its cache lines one after another (`journal/search-cpu.md`).

const CACHE_LINE_BYTES: usize = 64;

/// Starts loading all of `value` for writing. Does nothing on processors other than x86-64.
pub(super) fn prefetch_for_writing<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).addr();
    for address in (start..start + size_of_val(value)).step_by(CACHE_LINE_BYTES) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: a prefetch has no visible effect. Intel processors from Core 2 to Haswell, which
        // lack this instruction, ignore it.
        unsafe {
            std::arch::asm!("prefetchw [{}]", in(reg) address, options(readonly, nostack, preserves_flags));
        }
        #[cfg(not(target_arch = "x86_64"))]
        let _ = address;
    }
}
