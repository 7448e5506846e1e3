//! Tests of the replicated log on real servers.

mod certificates;
mod cluster;
mod measurement;
mod membership;
mod permissions;
mod rejoin;
mod replication;
mod superseded;
