//! The secrets of API keys, of which only hashes are kept.

const SECRET_BYTES: usize = 24;

/// Returns a new secret with 192 random bits, for use as a bearer token.
pub fn generate_api_key() -> String {
    format_api_key(&rand::random::<[u8; SECRET_BYTES]>())
}

/// Returns the secret that every attempt with the caller's `seed` can compute
/// from the stored random `salt`.
pub(super) fn derive_api_key(salt: &Salt, seed: &str) -> String {
    let input = [salt, seed.as_bytes()].concat();
    format_api_key(&blake3::derive_key("sealdex API key secret 1", &input)[..SECRET_BYTES])
}

fn format_api_key(secret: &[u8]) -> String {
    format!("sdx_{}", hex::encode(secret))
}

/// Secrets are random, so a fast hash without salt resists guessing, and the time that a
/// comparison of hashes takes says nothing about a secret.
pub(super) fn hash_secret(secret: &[u8]) -> SecretHash {
    blake3::hash(secret).into()
}

pub(super) type SecretHash = [u8; 32];
pub(super) type Salt = [u8; SECRET_BYTES];
