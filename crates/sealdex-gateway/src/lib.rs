//! The Sealdex gateway: the client library behind an HTTP API, with API keys, an audit log,
//! export, backup and the web page.
//!
//! A request passes through `connection` (HTTP), `router` (admission, authentication, audit
//! and metrics, driven by the table in `routes::table`) and one handler in `routes`.

#![forbid(unsafe_code)]

mod access;
mod admission;
mod audit;
mod backup;
mod conditions;
mod config;
mod connection;
mod containers;
mod content_encoding;
mod context;
mod data_directory;
mod document;
mod drives;
mod endpoint;
mod error;
mod export;
mod extraction;
mod head_exchange;
mod import;
mod jobs;
mod key_files;
pub mod limits;
mod metadata;
mod metrics;
mod pending_read;
mod public_url;
mod readable_text;
mod request;
mod reservation;
mod response;
mod router;
mod routes;
mod search;
mod server;
mod shared_barrier;
mod slow_searches;
mod startup_listener;
mod upload;

pub use access::generate_api_key;
pub use backup::stores::{BackupStoreConfig, Credential, S3Config, STORE_MARKER_NAME};
pub use config::{GatewayConfig, GatewayError, HttpsConfig};
pub use key_files::KeyFiles;
pub use server::{Gateway, run_gateway};
