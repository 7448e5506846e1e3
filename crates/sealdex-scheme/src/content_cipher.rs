//! Encrypts a content under a random key of its own, which only its record stores.

use serde::{Deserialize, Serialize};

use crate::envelope::{AuthenticationError, Cipher, TAG_BYTES, pad_length};
use crate::keys::generate_random_bytes;

/// An AES-256-GCM key. The index of a frame is its nonce, so it encrypts one content only.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ContentKey([u8; 32]);

impl ContentKey {
    /// Generates a random key.
    pub fn generate() -> Self {
        Self(generate_random_bytes())
    }

    /// Appends zeros and a tag to `frame`, up to a length that [`pad_length`] returns, and encrypts it.
    pub fn encrypt_frame(&self, index: usize, frame: &mut Vec<u8>) {
        frame.resize(pad_length(frame.len() + TAG_BYTES), 0);
        Cipher::from_key(&self.0).encrypt_in_place(index as u64, &[], frame);
    }

    /// Reverses [`Self::encrypt_frame`], and keeps the zeros.
    pub fn decrypt_frame(
        &self,
        index: usize,
        ciphertext: &[u8],
    ) -> Result<Vec<u8>, AuthenticationError> {
        let mut frame = Vec::new();
        Cipher::from_key(&self.0).decrypt_into(index as u64, &[], ciphertext, &mut frame)?;
        Ok(frame)
    }
}
