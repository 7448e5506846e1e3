//! An API key's identity and rights. Only the hash of its secret is kept.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::AccessRule;
use crate::error::{ApiError, ErrorCode};
use crate::limits::MAX_API_KEY_NAME_BYTES;

/// Returns a new secret with 192 random bits, for use as a bearer token.
pub fn generate_api_key() -> String {
    format!("sdx_{}", hex::encode(rand::random::<[u8; 24]>()))
}

/// Secrets are random, so a fast hash without salt resists guessing, and the time that a
/// comparison of hashes takes says nothing about a secret.
pub(super) fn hash_secret(secret: &[u8]) -> SecretHash {
    blake3::hash(secret).into()
}

pub(super) type SecretHash = [u8; 32];

/// Each scope includes the ones before it.
#[derive(Debug, Clone, Copy, PartialEq, PartialOrd, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Scope {
    Read,
    Write,
    Admin,
}

/// Stored in the key table and in backups: a change of fields needs new versions of both formats.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct ApiKey {
    pub name: String,
    pub scope: Scope,
    pub rule: AccessRule,
    pub(super) secret_hash: SecretHash,
}

impl ApiKey {
    pub fn new(
        name: String,
        scope: Scope,
        rule: AccessRule,
        secret: &str,
    ) -> Result<Self, ApiError> {
        if name.len() > MAX_API_KEY_NAME_BYTES {
            return Err(ApiError::too_large("name", MAX_API_KEY_NAME_BYTES));
        }
        if !name.starts_with(char::is_alphanumeric) || name.contains(char::is_control) {
            let message = "name must start with a letter or a digit and have no control characters";
            return Err(ApiError::invalid_input(message));
        }
        if scope == Scope::Admin && rule.is_restricted() {
            let message = "scope admin cannot have require or deny, as it can create other keys";
            return Err(ApiError::invalid_input(message));
        }
        Ok(Self { name, scope, rule, secret_hash: hash_secret(secret.as_bytes()) })
    }

    pub fn check_scope(&self, required: Scope) -> Result<(), ApiError> {
        if self.scope >= required {
            return Ok(());
        }
        let [actual, required] = [self.scope, required].map(|scope| serde_json::json!(scope));
        let message = format!("the API key has scope {actual}, and this request needs {required}");
        Err(ApiError::new(ErrorCode::Forbidden, message))
    }

    /// Refuses `feature`, which describes all documents, to a key that may see only some.
    pub fn check_unrestricted(&self, feature: &str) -> Result<(), ApiError> {
        if self.rule.is_restricted() {
            let message = format!("{feature} is not available to an API key with require or deny");
            return Err(ApiError::new(ErrorCode::Forbidden, message));
        }
        Ok(())
    }

    /// Maps an `Idempotency-Key` into this API key's own namespace.
    pub fn scope_idempotency_key(&self, idempotency_key: &[u8]) -> String {
        blake3::keyed_hash(&self.secret_hash, idempotency_key).to_string()
    }
}
