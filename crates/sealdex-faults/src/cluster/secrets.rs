//! Finds plaintext and keys in what servers store and receive.

use aho_corasick::AhoCorasick;
use anyhow::Result;
use parking_lot::{Mutex, RwLock};

use crate::model::PLAINTEXT_MARKER;

/// The last name is that of all further secrets.
const SECRET_NAMES: [&str; 3] = ["the plaintext marker", "the API key", "the master key"];

/// Matches each secret, raw or in hexadecimal.
pub(super) struct SecretScanner {
    secrets: Mutex<Vec<Vec<u8>>>,
    matcher: RwLock<AhoCorasick>,
}

impl SecretScanner {
    pub fn new(master_key: &[u8], api_key: &str) -> Result<Self> {
        let secrets = vec![PLAINTEXT_MARKER.into(), api_key.into(), master_key.into()];
        Ok(Self { matcher: build_matcher(&secrets)?.into(), secrets: secrets.into() })
    }

    pub fn add_master_key(&self, master_key: &[u8]) -> Result<()> {
        let mut secrets = self.secrets.lock();
        secrets.push(master_key.into());
        *self.matcher.write() = build_matcher(&secrets)?;
        Ok(())
    }

    /// Returns the name of a secret that occurs in `bytes`.
    pub fn find_secret(&self, bytes: &[u8]) -> Option<&'static str> {
        let index = self.matcher.read().find(bytes)?.pattern().as_usize() / 2;
        Some(SECRET_NAMES[index.min(SECRET_NAMES.len() - 1)])
    }

    /// Scans the next `chunk` of a stream. `window` keeps the end of the stream between calls.
    pub fn scan_chunk(&self, window: &mut Vec<u8>, chunk: &[u8]) -> Option<&'static str> {
        window.drain(..window.len().saturating_sub(self.matcher.read().max_pattern_len()));
        window.extend_from_slice(chunk);
        self.find_secret(window)
    }
}

fn build_matcher(secrets: &[Vec<u8>]) -> Result<AhoCorasick> {
    let patterns = secrets.iter().flat_map(|secret| [secret.clone(), hex::encode(secret).into()]);
    Ok(AhoCorasick::new(patterns)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_a_key_that_is_split_between_chunks() {
        let (scanner, mut window) = (SecretScanner::new(&[7; 32], "api").unwrap(), Vec::new());
        assert_eq!(scanner.scan_chunk(&mut window, &[7; 31]), None);
        assert_eq!(scanner.scan_chunk(&mut window, &[7, 0]), Some("the master key"));
        scanner.add_master_key(&[8; 32]).unwrap();
        assert_eq!(scanner.find_secret(&[8; 32]), Some("the master key"));
    }
}
