//! Finds plaintext and keys in what servers store and receive.

use aho_corasick::AhoCorasick;
use anyhow::Result;

use crate::model::PLAINTEXT_MARKER;

const SECRET_NAMES: [&str; 3] = ["the plaintext marker", "the master key", "the API key"];

/// Matches each secret, raw or in hexadecimal.
pub(super) struct SecretScanner(AhoCorasick);

impl SecretScanner {
    pub fn new(master_key: &[u8], api_key: &str) -> Result<Self> {
        let secrets = [PLAINTEXT_MARKER.as_bytes(), master_key, api_key.as_bytes()];
        let patterns = secrets
            .into_iter()
            .flat_map(|secret| [secret.to_vec(), hex::encode(secret).into_bytes()]);
        Ok(Self(AhoCorasick::new(patterns)?))
    }

    /// Returns the name of a secret that occurs in `bytes`.
    pub fn find_secret(&self, bytes: &[u8]) -> Option<&'static str> {
        self.0.find(bytes).map(|found| SECRET_NAMES[found.pattern().as_usize() / 2])
    }

    /// Scans the next `chunk` of a stream. `window` keeps the end of the stream between calls.
    pub fn scan_chunk(&self, window: &mut Vec<u8>, chunk: &[u8]) -> Option<&'static str> {
        window.drain(..window.len().saturating_sub(self.0.max_pattern_len()));
        window.extend_from_slice(chunk);
        self.find_secret(window)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_a_key_that_is_split_between_chunks() {
        let (scanner, mut window) = (SecretScanner::new(&[7; 32], "api").unwrap(), Vec::new());
        assert_eq!(scanner.scan_chunk(&mut window, &[7; 31]), None);
        assert_eq!(scanner.scan_chunk(&mut window, &[7, 0]), Some("the master key"));
    }
}
