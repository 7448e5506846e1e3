//! Stores and reads objects and segments on the servers.

pub mod message;
