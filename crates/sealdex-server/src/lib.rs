//! The Sealdex server: one member of the replicated log, and a store of encrypted objects and
//! segments. It handles no key that protects documents.

pub mod bundle;
mod config;
mod error;
mod gateway_contacts;
pub mod log;
mod service;
mod storage;

pub use config::{LogOptions, ServerConfig};
pub use error::Error;
pub use log::format_data_directory;
pub use service::{Service, run_server, run_wrapped_server};
