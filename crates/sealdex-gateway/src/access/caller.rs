//! Who sent a request, and which documents they may access with it.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::SystemTime;

use sealdex_api::access::{ApiKeyDescription, Permission, Scope};
use sealdex_client::Restriction;

use super::api_key::hash_secret;
use super::directory::Directory;
use super::entry::{DirectoryEntry, parse_expiry};
use super::index::DirectoryIndex;
use super::principal::Principal;
use super::token::TokenClaims;
use crate::error::{ApiError, ErrorCode};

pub(crate) const BUILT_IN_KEY_NAME: &str = "admin";

/// An API key or a signed-in person, with their rights for one [`Permission`].
pub(crate) struct Caller {
    /// The name of the API key, or else of the person.
    pub name: String,
    pub kind: CallerKind,
    pub person: Option<String>,
    /// Set for [`CallerKind::SignedIn`].
    pub claims: Option<TokenClaims>,
    pub expiry: Option<SystemTime>,
    pub restriction: Restriction,
    /// Why the caller lacks the permission.
    pub(super) refusal: Option<String>,
    pub(super) permission: Permission,
    pub(super) token: Arc<[u8]>,
    pub(super) directory_version: u64,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum CallerKind {
    BuiltInKey,
    ApiKey,
    SignedIn,
}

impl Caller {
    pub(super) fn from_built_in_key(token: &[u8], permission: Permission) -> Self {
        Self {
            name: BUILT_IN_KEY_NAME.to_owned(),
            kind: CallerKind::BuiltInKey,
            person: None,
            claims: None,
            expiry: None,
            restriction: Restriction::default(),
            refusal: None,
            permission,
            token: token.into(),
            directory_version: 0,
        }
    }

    /// Finds the holder of the bearer `token` in `directory`.
    pub(super) fn from_directory(
        directory: &Directory,
        token: &[u8],
        permission: Permission,
    ) -> Result<Self, ApiError> {
        let index = &directory.index;
        let mut caller = Self::from_built_in_key(token, permission);
        caller.directory_version = directory.version;
        let restriction = if let Some(indexed) = index.keys_by_secret.get(&hash_secret(token))
            && let DirectoryEntry::ApiKey { description: key, grammar, .. } = &*indexed.entry
        {
            caller.name = key.name.clone();
            caller.kind = CallerKind::ApiKey;
            caller.person = key.person.clone();
            caller.expiry = key.expires.as_deref().map(parse_expiry).transpose()?;
            // An older version accepted rules that have no safe reading. They permit nothing.
            let parse = || Restriction::from_stored(&key.require, &key.deny, (*grammar).into());
            match indexed.restriction.get_or_init(parse) {
                Ok(own) => Principal::from_key(index, key).resolve_rights(own.clone(), permission),
                Err(error) => {
                    Err(format!("an administrator must correct this API key's rule: {error}"))
                }
            }
        } else if let Some((person, claims)) = index.verify_token(token) {
            caller.name = person.name.clone();
            caller.kind = CallerKind::SignedIn;
            caller.person = Some(person.name.clone());
            caller.expiry = Some(claims.expiry);
            caller.claims = Some(claims);
            let principal = Principal { index, key: None, people: vec![person] };
            principal.resolve_rights(Restriction::default(), permission)
        } else {
            let message = "unknown or revoked API key or sign-in";
            return Err(ApiError::new(ErrorCode::Unauthorized, message));
        };
        match restriction {
            Ok(restriction) => caller.restriction = restriction,
            Err(refusal) => caller.refusal = Some(refusal),
        }
        Ok(caller)
    }

    pub(super) fn check_not_expired(&self) -> Result<(), ApiError> {
        let Some(expiry) = self.expiry.filter(|&expiry| expiry <= SystemTime::now()) else {
            return Ok(());
        };
        let credential = if self.kind == CallerKind::SignedIn { "sign-in" } else { "API key" };
        let message =
            format!("the {credential} expired at {}", humantime::format_rfc3339_seconds(expiry));
        Err(ApiError::new(ErrorCode::Unauthorized, message))
    }

    pub fn check_permission(&self) -> Result<(), ApiError> {
        match &self.refusal {
            Some(refusal) => Err(ApiError::new(ErrorCode::Forbidden, refusal)),
            None => Ok(()),
        }
    }

    /// Refuses `feature`, which describes all documents, to a caller who may see only some.
    pub fn check_unrestricted(&self, feature: &str) -> Result<(), ApiError> {
        if !self.restriction.is_empty() {
            let message =
                format!("{feature} is not available with a wall, a grant, require or deny");
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        Ok(())
    }

    /// Fails if the new `key` could read documents that a wall hides from this caller.
    pub fn check_new_key(
        &self,
        index: &DirectoryIndex,
        key: &ApiKeyDescription,
    ) -> Result<(), ApiError> {
        if key.scope == Scope::Monitor || self.restriction.is_empty() {
            return Ok(());
        }
        let mut restriction = Restriction::new(&[], &key.deny)?;
        Principal::from_key(index, key).apply_walls(&mut restriction);
        let denied: HashSet<_> = restriction.iter_denied().collect();
        if self.restriction.iter_denied().all(|query| denied.contains(query)) {
            return Ok(());
        }
        let message = format!(
            "the API key {:?} would be outside a wall of {:?}; create it with person {:?}, or \
             deny the labels of that wall",
            key.name,
            self.name,
            self.person.as_ref().unwrap_or(&self.name)
        );
        Err(ApiError::new(ErrorCode::Forbidden, message))
    }

    /// Returns the groups that the identity provider gave this caller or the key's person.
    pub fn list_groups(&self, index: &DirectoryIndex) -> Vec<String> {
        let name = self.claims.as_ref().map(|claims| &claims.person_id).or(self.person.as_ref());
        let people = name.map(|name| index.find_people(name)).unwrap_or_default();
        Principal { index, key: None, people }.iter_groups().cloned().collect()
    }

    pub fn get_key_name(&self) -> Option<&str> {
        (self.kind != CallerKind::SignedIn).then_some(&self.name)
    }

    /// Maps an `Idempotency-Key` into this caller's own namespace, which outlasts a sign-in.
    pub fn scope_idempotency_key(&self, idempotency_key: &[u8]) -> String {
        let owner = self.claims.as_ref().map_or(&*self.token, |claims| claims.person_id.as_bytes());
        blake3::keyed_hash(&hash_secret(owner), idempotency_key).to_string()
    }

    /// Identifies the owner of the caller's jobs: whoever can resume them.
    pub fn get_job_owner(&self) -> String {
        self.scope_idempotency_key(b"")
    }

    /// Returns the input from which a retry computes the secret of a new API key. Unlike
    /// `idempotency_key`, it needs the caller's bearer token, and does not follow from its stored hash.
    pub fn derive_secret_seed(&self, idempotency_key: &str) -> String {
        let key = blake3::derive_key("sealdex API key seed 1", &self.token);
        blake3::keyed_hash(&key, idempotency_key.as_bytes()).to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stored_entries_and_a_guessed_idempotency_key_do_not_yield_a_secret() {
        let create_key = |name: &str, idempotency_key: Option<&str>| {
            let description = serde_json::json!({"name": name, "scope": "admin"});
            let description = serde_json::from_value(description).unwrap();
            DirectoryEntry::create_api_key(description, idempotency_key).ok().unwrap()
        };
        let (creator_entry, creator_secret) = create_key("creator", None);
        let creator = Caller::from_built_in_key(creator_secret.as_bytes(), Permission::Admin);
        let seed = creator.derive_secret_seed(&creator.scope_idempotency_key(b"1"));
        let (entry, secret) = create_key("created", Some(&seed));
        assert_eq!(entry.recover_secret(&seed), Some(secret));

        let DirectoryEntry::ApiKey { secret_hash, .. } = creator_entry else { unreachable!() };
        let guess = blake3::keyed_hash(&secret_hash, b"1").to_string();
        let impostor = Caller::from_built_in_key(&secret_hash, Permission::Admin);
        for seed in [impostor.derive_secret_seed(&guess), guess] {
            assert!(entry.recover_secret(&seed).is_none(), "the stored entries yield the secret");
        }
    }
}
