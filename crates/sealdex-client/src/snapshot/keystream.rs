//! Encrypts part of a temporary file so that any range can be decrypted alone.

/// The extendable output of BLAKE3 under a random key that exists only in this process. It does not
/// authenticate, so it suits only files that nobody else can change.
pub(super) struct Keystream(blake3::OutputReader);

impl Keystream {
    pub fn generate() -> Self {
        Self(blake3::Hasher::new_keyed(&rand::random()).finalize_xof())
    }

    /// Encrypts or decrypts the `bytes` at `position`.
    pub fn apply_at(&self, position: usize, bytes: &mut [u8]) {
        let (mut reader, mut buffer) = (self.0.clone(), [0; 256]);
        reader.set_position(position as u64);
        for chunk in bytes.chunks_mut(buffer.len()) {
            reader.fill(&mut buffer[..chunk.len()]);
            chunk.iter_mut().zip(&buffer).for_each(|(byte, mask)| *byte ^= mask);
        }
    }
}
