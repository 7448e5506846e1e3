//! The allocator under a small memory budget. Its options are global, so this is the only test here.

#![cfg(target_os = "linux")]

use std::hint::black_box;

use sealdex_process::{Allocator, adapt_to_memory_budget};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

fn read_resident_kib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    line.trim_end_matches("kB").trim().parse().unwrap()
}

#[test]
fn zeroed_allocation_is_not_resident_before_it_is_written() {
    const BYTES: usize = 64 << 20;
    adapt_to_memory_budget(128 << 20);
    drop(black_box(vec![1_u8; BYTES]));
    let _zeroed = black_box(vec![0_u8; BYTES]);
    let resident_kib = read_resident_kib();
    assert!(resident_kib << 10 < BYTES / 2, "resident_kib = {resident_kib}");
}
