//! Access control: API keys, signed-in people, and the documents that each may access.

mod api_key;
mod authenticator;
mod built_in_key;
mod caller;
mod capacity;
mod checked_body;
mod directory;
mod entry;
mod index;
mod person;
mod principal;
mod provider;
mod restore;
mod rule;
mod token;
mod walls;

pub use api_key::generate_api_key;
pub(crate) use authenticator::{CallerAuthenticator, is_bearer_of};
pub(crate) use built_in_key::BuiltInKey;
pub(crate) use caller::{BUILT_IN_KEY_NAME, Caller, CallerKind};
pub(crate) use checked_body::check_access_at_end;
pub(crate) use directory::{DirectoryStore, list_snapshot_entries};
pub(crate) use entry::{DirectoryEntry, DirectoryEntryId, Format1Key, StoredWall, normalize_name};
pub(crate) use provider::{AttemptSecret, Provider};
pub(crate) use restore::RestoreOutcome;
pub(crate) use token::TokenClaims;
