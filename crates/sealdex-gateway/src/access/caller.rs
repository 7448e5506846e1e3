//! Who sent a request, and which documents they may access with it.

use std::sync::Arc;
use std::time::SystemTime;

use sealdex_api::access::{Permission, Scope, Wall};

use super::api_key::hash_secret;
use super::directory::Directory;
use super::entry::{DirectoryEntry, DirectoryEntryId, normalize_name, parse_expiry};
use super::rule::AccessRule;
use super::token::TokenClaims;
use crate::error::{ApiError, ErrorCode};

pub(crate) const BUILT_IN_KEY_NAME: &str = "admin";

/// An API key or a signed-in person, with their rights for one [`Permission`].
pub(crate) struct Caller {
    /// The name of the API key, or else of the person.
    pub name: String,
    pub kind: CallerKind,
    pub person: Option<String>,
    pub groups: Vec<String>,
    pub expiry: Option<SystemTime>,
    pub has_permission: bool,
    pub rule: AccessRule,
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
            groups: Vec::new(),
            expiry: None,
            has_permission: true,
            rule: AccessRule::default(),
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
        let base = Self {
            directory_version: directory.version,
            ..Self::from_built_in_key(token, permission)
        };
        let key = directory.keys_by_secret.get(&hash_secret(token));
        let mut caller = match key
            .or(directory.entries.get(&DirectoryEntryId::SignOn))
            .map(Arc::as_ref)
        {
            Some(DirectoryEntry::ApiKey { description: key, .. }) => Self {
                name: key.name.clone(),
                kind: CallerKind::ApiKey,
                person: key.person.clone(),
                expiry: key.expires.as_deref().map(parse_expiry).transpose()?,
                has_permission: includes_permission(
                    key.scope,
                    key.export != Some(false),
                    permission,
                ),
                rule: AccessRule::from_stored(key.require.clone(), key.deny.clone()),
                ..base
            },
            Some(DirectoryEntry::SignOn { token_key, .. })
                if let Some(claims) = TokenClaims::decode_token(token, token_key) =>
            {
                Self::from_claims(directory, claims, base)
            }
            _ => return Err(ApiError::new(ErrorCode::Unauthorized, "unknown or revoked API key")),
        };
        let name = normalize_name(&caller.name);
        for entry in directory.entries.values() {
            let DirectoryEntry::Wall(wall) = &**entry else { break };
            if caller.is_behind_wall(&name, wall) {
                caller.rule.deny.extend_from_slice(&wall.deny);
            }
        }
        Ok(caller)
    }

    /// Only the groups that have the permission grant documents, so that reading everything
    /// through one group does not widen the writes of another.
    fn from_claims(directory: &Directory, claims: TokenClaims, base: Self) -> Self {
        let find_group = |name: &String| match &**directory
            .entries
            .get(&DirectoryEntryId::Group(name.clone()))?
        {
            DirectoryEntry::Group(group)
                if includes_permission(group.scope, group.export, base.permission) =>
            {
                Some(group)
            }
            _ => None,
        };
        let groups = Vec::from_iter(claims.groups.iter().filter_map(find_group));
        let mut rule = AccessRule::default();
        if !groups.iter().any(|group| group.all_documents) {
            rule.grant = groups.iter().flat_map(|group| group.grant.clone()).collect();
        }
        Self {
            name: claims.person.clone(),
            kind: CallerKind::SignedIn,
            person: Some(claims.person),
            groups: claims.groups,
            expiry: Some(claims.expiry),
            has_permission: !groups.is_empty(),
            rule,
            ..base
        }
    }

    fn is_behind_wall(&self, normalized_name: &String, wall: &Wall) -> bool {
        let is_named_in = |names: &[String]| {
            self.person.iter().chain([normalized_name]).any(|name| names.contains(name))
        };
        let is_in_group = || self.groups.iter().any(|group| wall.groups.contains(group));
        is_named_in(&wall.people) || (wall.everyone || is_in_group()) && !is_named_in(&wall.except)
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
        if self.has_permission {
            return Ok(());
        }
        let noun = if self.permission == Permission::Export { "permission" } else { "scope" };
        let message = format!(
            "this request needs the {noun} {}, which {:?} lacks",
            serde_json::json!(self.permission),
            self.name
        );
        Err(ApiError::new(ErrorCode::Forbidden, message))
    }

    /// Refuses `feature`, which describes all documents, to a caller who may see only some.
    pub fn check_unrestricted(&self, feature: &str) -> Result<(), ApiError> {
        if self.rule.is_restricted() {
            let message =
                format!("{feature} is not available with a wall, a grant, require or deny");
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        Ok(())
    }

    pub fn get_key_name(&self) -> Option<&str> {
        (self.kind != CallerKind::SignedIn).then_some(&self.name)
    }

    /// Maps an `Idempotency-Key` into this caller's own namespace, which outlasts a sign-in.
    pub fn scope_idempotency_key(&self, idempotency_key: &[u8]) -> String {
        let owner =
            if self.kind == CallerKind::SignedIn { self.name.as_bytes() } else { &self.token };
        blake3::keyed_hash(&hash_secret(owner), idempotency_key).to_string()
    }
}

fn includes_permission(scope: Scope, can_export: bool, permission: Permission) -> bool {
    match permission {
        Permission::Read => true,
        Permission::Export => can_export,
        Permission::Write => scope >= Scope::Write,
        Permission::Admin => scope == Scope::Admin,
    }
}
