//! The secrets of API keys, of which only hashes are kept.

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
