//! Access control: API keys, their scopes and their keyword rules.

mod api_key;
mod key_store;
mod rule;

pub use api_key::generate_api_key;
pub(crate) use api_key::{ApiKey, Scope};
pub(crate) use key_store::KeyStore;
pub(crate) use rule::AccessRule;
