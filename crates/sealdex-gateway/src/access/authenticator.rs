//! Turns a bearer token into a caller, and notices when the caller's rights have changed.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use parking_lot::RwLock;
use sealdex_api::access::Permission;
use sealdex_client::{Client, Restriction};

use super::api_key::{SecretHash, hash_secret};
use super::built_in_key::BuiltInKey;
use super::caller::{Caller, CallerKind};
use super::directory::DirectoryStore;
use crate::error::{ApiError, ErrorCode};
use crate::limits::MAX_CACHED_CALLERS;
use crate::shared_barrier::SharedBarrier;

pub(crate) struct CallerAuthenticator {
    pub directory: DirectoryStore,
    client: Client,
    barrier: SharedBarrier,
    built_in_key: BuiltInKey,
    built_in_caller: Arc<Caller>,
    cached_callers: RwLock<HashMap<(SecretHash, Permission), Arc<Caller>>>,
}

impl CallerAuthenticator {
    pub fn new(client: Client, built_in_key: BuiltInKey) -> Self {
        Self {
            directory: DirectoryStore::new(client.clone()),
            client,
            barrier: SharedBarrier::default(),
            built_in_caller: Caller::from_built_in_key(
                built_in_key.secret.as_bytes(),
                Permission::Admin,
            )
            .into(),
            built_in_key,
            cached_callers: RwLock::default(),
        }
    }

    /// Returns the caller that the `Authorization` header names, who may lack `permission`.
    pub async fn authenticate_caller(
        &self,
        authorization: Option<&[u8]>,
        permission: Permission,
    ) -> Result<Arc<Caller>, ApiError> {
        let token = authorization.and_then(parse_bearer_token).ok_or_else(|| {
            ApiError::new(ErrorCode::Unauthorized, "send the header `Authorization: Bearer KEY`")
        })?;
        if let Ok(caller) = self.find_caller(token, permission)
            && caller.refusal.is_none()
        {
            return Ok(caller);
        }
        // The key or the group may have just been created through another gateway.
        Box::pin(self.barrier.synchronize(&self.client)).await?;
        self.find_caller(token, permission)
    }

    /// Checks `caller` against this gateway's replica, which is as recent as its last read barrier.
    /// Returns its successor if it may now access other documents.
    pub fn refresh_caller(&self, caller: &Caller) -> Result<Option<Arc<Caller>>, ApiError> {
        if caller.kind != CallerKind::BuiltInKey
            && caller.directory_version >= self.client.count_setting_writes()
        {
            return caller.check_not_expired().map(|()| None);
        }
        let current = self.find_caller(&caller.token, caller.permission)?;
        current.check_permission()?;
        Ok(Some(current).filter(|current| current.restriction != caller.restriction))
    }

    /// Fails if `caller` has lost its permission, or if its rule has changed.
    pub fn check_not_revoked(&self, caller: &Caller) -> Result<(), ApiError> {
        match self.refresh_caller(caller)? {
            Some(_) => Err(ApiError::new(
                ErrorCode::Unavailable,
                "a wall or a group changed during the request",
            )),
            None => Ok(()),
        }
    }

    pub fn list_permissions(&self, caller: &Caller) -> Vec<Permission> {
        let mut permissions =
            vec![Permission::Read, Permission::Export, Permission::Write, Permission::Admin];
        permissions.retain(|&permission| self.find_restriction(caller, permission).is_some());
        permissions
    }

    /// Returns the documents for which `caller` has `permission`, or `None` if it lacks that.
    pub fn find_restriction(&self, caller: &Caller, permission: Permission) -> Option<Restriction> {
        let caller = self.find_caller(&caller.token, permission).ok()?;
        caller.refusal.is_none().then(|| caller.restriction.clone())
    }

    /// Returns a hash of the rules by which `caller` reads and writes. It is keyed and includes the
    /// caller's name, so that nobody can test guesses of a wall's labels, or compare two callers.
    pub fn compute_rights_digest(&self, caller: &Caller) -> String {
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let rules = [Permission::Read, Permission::Write].map(|permission| {
            self.find_restriction(caller, permission).map(|rule| {
                // A sum is independent of the order in which a gateway has loaded the walls.
                let denied = rule.iter_denied().map(|query| hasher.hash_one(query));
                (Vec::from_iter(rule.iter_required()), denied.fold(0, u64::wrapping_add))
            })
        });
        let input = format!("rights {} {}", hasher.hash_one(rules), caller.name);
        format!("{:016x}", self.client.hash_setting_key(input.as_bytes()))
    }

    fn find_caller(&self, token: &[u8], permission: Permission) -> Result<Arc<Caller>, ApiError> {
        let cache_key = (hash_secret(token), permission);
        if cache_key.0 == self.built_in_key.hash {
            if self.built_in_key.is_replaced(&self.client)? {
                let message =
                    "this admin key was replaced; put the current one in the gateway's api.key";
                return Err(ApiError::new(ErrorCode::Unauthorized, message));
            }
            return Ok(self.built_in_caller.clone());
        }
        let version = self.client.count_setting_writes();
        let cached = self.cached_callers.read().get(&cache_key).cloned();
        let caller = match cached {
            Some(caller) if caller.directory_version >= version => caller,
            outdated => {
                let mut caller =
                    Caller::from_directory(&*self.directory.load_directory()?, token, permission)?;
                // An unchanged rule keeps what searches have cached in it.
                if let Some(old) = outdated.filter(|old| old.restriction == caller.restriction) {
                    caller.restriction = old.restriction.clone();
                }
                // Its switch is a write to a setting, so it outdates the cached callers.
                caller.restriction.set_active_analyzer(self.client.get_active_analyzer());
                let caller = Arc::new(caller);
                let mut callers = self.cached_callers.write();
                if callers.len() >= MAX_CACHED_CALLERS {
                    callers.clear();
                }
                callers.insert(cache_key, caller.clone());
                caller
            }
        };
        caller.check_not_expired()?;
        Ok(caller)
    }
}

/// Whether the header `authorization` has the key `secret`.
pub(crate) fn is_bearer_of(authorization: &[u8], secret: &str) -> bool {
    parse_bearer_token(authorization).map(hash_secret) == Some(hash_secret(secret.as_bytes()))
}

fn parse_bearer_token(authorization: &[u8]) -> Option<&[u8]> {
    let (scheme, token) = authorization.split_at_checked("Bearer ".len())?;
    scheme.eq_ignore_ascii_case(b"Bearer ").then(|| token.trim_ascii())
}
