//! Tests of the `sealdex` binary as a cluster of real processes. See `docs/internals/testing.md`.

mod availability;
mod containers;
mod durability;
mod leadership;
mod old_disks;
mod partitions;
mod privacy;
mod resources;
mod retries;
mod scenarios;
mod support;
