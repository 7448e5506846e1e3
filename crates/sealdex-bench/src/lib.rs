//! Seeded workloads and an answer-checking load generator for Sealdex.

pub mod workload;
