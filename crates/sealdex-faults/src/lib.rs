//! Fault injection and history checking for Sealdex clusters of real processes.
//!
//! A [`workload`] sends requests to gateways and records a [`history`], which the [`checker`] tests
//! against the product's promises. A [`campaign`] does so while it injects [`faults`] into a
//! [`cluster`]. See `docs/testing.md`.

#![forbid(unsafe_code)]

pub mod campaign;
pub mod checker;
pub mod cluster;
pub mod faults;
pub mod gateway_client;
pub mod heavy;
pub mod history;
mod matters;
pub mod model;
pub mod report;
pub mod retry;
pub mod workload;
