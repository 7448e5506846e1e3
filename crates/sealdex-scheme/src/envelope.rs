//! Authenticated encryption of messages and objects with AES-256-GCM.
//!
//! Every message and every object has its own key, so nonces are block indexes.

use std::ops::Range;

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use zeroize::Zeroizing;

use crate::keys::{Keys, LookupKeys, Purpose, generate_random_bytes};

const OBJECT_VERSION: u8 = 1;
/// Version 1 has the same layout. See [`precedes_authenticated_log`].
const MESSAGE_VERSION: u8 = 2;
const SALT_BYTES: usize = 16;
const HEADER_BYTES: usize = 1 + SALT_BYTES;
pub(crate) const TAG_BYTES: usize = 16;
const LENGTH_BYTES: usize = 4;
/// Plaintext bytes in one independently readable block of an object.
const BLOCK_BYTES: usize = 16 * 1024 - TAG_BYTES;
const ENCRYPTED_BLOCK_BYTES: usize = BLOCK_BYTES + TAG_BYTES;

/// Ciphertext was modified, or was encrypted under another key or format version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("ciphertext failed authentication")]
pub struct AuthenticationError;

/// Rounds `length` up to one of eight sizes in each power of two, and to a multiple of 256.
pub fn pad_length(length: usize) -> usize {
    length.max(1).next_multiple_of((length.next_power_of_two() / 16).max(256))
}

/// Returns the size of the result of [`encrypt_message`] for `plaintext_length` bytes.
pub(crate) fn get_message_length(plaintext_length: usize) -> usize {
    HEADER_BYTES + pad_length(LENGTH_BYTES + plaintext_length) + TAG_BYTES
}

/// Whether [`encrypt_message`] of any release can return `length` bytes.
pub fn is_message_length(length: usize) -> bool {
    length.checked_sub(HEADER_BYTES + TAG_BYTES).is_some_and(|padded| pad_length(padded) == padded)
}

/// Returns the first byte of the messages of `epoch`, which differs from those of adjacent epochs.
pub fn get_message_version(epoch: u32) -> u8 {
    if epoch == 0 { MESSAGE_VERSION } else { 0x80 | epoch as u8 }
}

/// Pads and encrypts `plaintext` under a freshly salted key, and binds it to `associated`.
pub fn encrypt_message(
    keys: &Keys,
    purpose: Purpose,
    associated: &[u8],
    plaintext: &[u8],
) -> Vec<u8> {
    encrypt_with_padding(keys, purpose, associated, plaintext, pad_length)
}

/// Like [`encrypt_message`]. `get_padded_length` replaces [`pad_length`], and must not shorten.
pub fn encrypt_with_padding(
    keys: &Keys,
    purpose: Purpose,
    associated: &[u8],
    plaintext: &[u8],
    get_padded_length: fn(usize) -> usize,
) -> Vec<u8> {
    let length = u32::try_from(plaintext.len()).expect("a message is shorter than 4 GiB");
    let padded_end = HEADER_BYTES + get_padded_length(LENGTH_BYTES + plaintext.len());
    let mut message = Vec::with_capacity(padded_end + TAG_BYTES);
    message.push(get_message_version(keys.get_epoch()));
    message.extend(generate_random_bytes::<SALT_BYTES>());
    let cipher = Cipher::new(keys, purpose, &message);
    message.extend(length.to_le_bytes());
    message.extend(plaintext);
    message.resize(padded_end, 0);
    cipher.encrypt_suffix(0, associated, &mut message, HEADER_BYTES);
    message
}

/// Whether `message`, if it decrypts at all, was written before logs were authenticated. The
/// version is an input of the message's key.
pub fn precedes_authenticated_log(message: &[u8]) -> bool {
    message.first() == Some(&1)
}

/// Reverses [`encrypt_message`].
pub fn decrypt_message(
    keys: &Keys,
    purpose: Purpose,
    associated: &[u8],
    message: &[u8],
) -> Result<Vec<u8>, AuthenticationError> {
    let (header, body) = message.split_at_checked(HEADER_BYTES).ok_or(AuthenticationError)?;
    let mut padded = Vec::new();
    Cipher::new(keys, purpose, header).decrypt_into(0, associated, body, &mut padded)?;
    let length = u32::from_le_bytes(*padded.first_chunk().ok_or(AuthenticationError)?);
    padded.truncate(LENGTH_BYTES + length as usize);
    padded.drain(..LENGTH_BYTES);
    Ok(padded)
}

impl Keys {
    /// Encrypts `lookup_keys` for the rotation that begins `epoch` with this master key.
    pub fn wrap_lookup_keys(&self, epoch: u32, lookup_keys: &LookupKeys) -> Vec<u8> {
        let plaintext = lookup_keys.to_bytes();
        encrypt_message(self, Purpose::LookupKeys, &epoch.to_le_bytes(), plaintext.as_flattened())
    }

    /// Reverses [`Self::wrap_lookup_keys`].
    pub fn unwrap_lookup_keys(
        &self,
        epoch: u32,
        message: &[u8],
    ) -> Result<LookupKeys, AuthenticationError> {
        let plaintext = decrypt_message(self, Purpose::LookupKeys, &epoch.to_le_bytes(), message)?;
        let plaintext = Zeroizing::new(plaintext);
        let keys = plaintext.as_chunks().0.try_into().map_err(|_| AuthenticationError)?;
        Ok(LookupKeys::from_bytes(keys))
    }
}

/// Encrypts one object in blocks, so that any range can be read by itself.
pub struct ObjectCipher(Cipher);

impl ObjectCipher {
    /// Derives the key of `object_id`. An ID must be used for one plaintext only.
    pub fn new(keys: &Keys, object_id: [u8; 16]) -> Self {
        Self(Cipher::new(keys, Purpose::Object, &[&[OBJECT_VERSION], &object_id[..]].concat()))
    }

    /// Pads and encrypts the whole object.
    pub fn encrypt_object(self, plaintext: &[u8]) -> Vec<u8> {
        let padded_length = pad_length(plaintext.len());
        let block_count = padded_length.div_ceil(BLOCK_BYTES);
        let mut object = Vec::with_capacity(padded_length + block_count * TAG_BYTES);
        let mut blocks = plaintext.chunks(BLOCK_BYTES);
        for index in 0..block_count {
            let start = object.len();
            object.extend(blocks.next().unwrap_or_default());
            object.resize(start + BLOCK_BYTES.min(padded_length - index * BLOCK_BYTES), 0);
            self.0.encrypt_suffix(index as u64, &[], &mut object, start);
        }
        object
    }

    /// Returns the padded plaintext length of an object of `object_length` bytes.
    pub fn get_plaintext_length(object_length: u64) -> u64 {
        let block_count = object_length.div_ceil(ENCRYPTED_BLOCK_BYTES as u64);
        object_length.saturating_sub(block_count * TAG_BYTES as u64)
    }

    /// Maps a plaintext range to the blocks that hold it in an object of `object_length` bytes.
    pub fn get_ciphertext_range(plaintext: &Range<u64>, object_length: u64) -> Range<u64> {
        let to_offset = |block: u64| (block * ENCRYPTED_BLOCK_BYTES as u64).min(object_length);
        to_offset(plaintext.start / BLOCK_BYTES as u64)
            ..to_offset(plaintext.end.div_ceil(BLOCK_BYTES as u64))
    }

    /// Decrypts the bytes of [`Self::get_ciphertext_range`] and returns the `plaintext` range.
    pub fn decrypt_range(
        &self,
        plaintext: &Range<u64>,
        ciphertext: &[u8],
    ) -> Result<Vec<u8>, AuthenticationError> {
        let first_block = plaintext.start / BLOCK_BYTES as u64;
        let mut output = Vec::with_capacity(ciphertext.len());
        for (index, block) in (first_block..).zip(ciphertext.chunks(ENCRYPTED_BLOCK_BYTES)) {
            self.0.decrypt_into(index, &[], block, &mut output)?;
        }
        let start = (plaintext.start % BLOCK_BYTES as u64) as usize;
        let end = start + (plaintext.end - plaintext.start) as usize;
        if output.len() < end {
            return Err(AuthenticationError);
        }
        output.truncate(end);
        output.drain(..start);
        Ok(output)
    }
}

pub(crate) struct Cipher(LessSafeKey);

impl Cipher {
    pub fn new(keys: &Keys, purpose: Purpose, scope: &[u8]) -> Self {
        Self::from_key(keys.derive_key(purpose, scope).as_bytes())
    }

    pub fn from_key(key: &[u8; 32]) -> Self {
        Self(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, key).expect("the key has 256 bits")))
    }

    /// Encrypts `buffer[start..]` and appends its tag.
    fn encrypt_suffix(&self, index: u64, associated: &[u8], buffer: &mut Vec<u8>, start: usize) {
        buffer.extend([0; TAG_BYTES]);
        self.encrypt_in_place(index, associated, &mut buffer[start..]);
    }

    /// Encrypts `buffer`, whose last bytes are replaced by the tag.
    pub fn encrypt_in_place(&self, index: u64, associated: &[u8], buffer: &mut [u8]) {
        let (plaintext, tag) = buffer.split_at_mut(buffer.len() - TAG_BYTES);
        let sealed =
            self.0.seal_in_place_separate_tag(build_nonce(index), Aad::from(associated), plaintext);
        tag.copy_from_slice(
            sealed.expect("the plaintext is within the length limit of AES-GCM").as_ref(),
        );
    }

    pub fn decrypt_into(
        &self,
        index: u64,
        associated: &[u8],
        ciphertext: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), AuthenticationError> {
        let start = output.len();
        output.extend(ciphertext);
        let opened =
            self.0.open_in_place(build_nonce(index), Aad::from(associated), &mut output[start..]);
        let length = opened.map_err(|_| AuthenticationError)?.len();
        output.truncate(start + length);
        Ok(())
    }
}

fn build_nonce(index: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(&index.to_le_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::keys::MasterKey;

    fn create_keys(cluster: u8) -> Keys {
        Keys::new(&MasterKey::from_bytes([7; 32]), [cluster; 16])
    }

    #[test]
    fn message_is_bound_to_cluster_purpose_associated_data_and_every_byte() {
        let keys = create_keys(1);
        let message = encrypt_message(&keys, Purpose::Update, b"a", b"text");
        assert_eq!(decrypt_message(&keys, Purpose::Update, b"a", &message).unwrap(), b"text");
        assert!(decrypt_message(&create_keys(2), Purpose::Update, b"a", &message).is_err());
        assert!(decrypt_message(&keys, Purpose::Setting, b"a", &message).is_err());
        assert!(decrypt_message(&keys, Purpose::Update, b"b", &message).is_err());
        for index in 0..message.len() {
            let mut modified = message.clone();
            modified[index] ^= 1;
            assert!(decrypt_message(&keys, Purpose::Update, b"a", &modified).is_err());
            assert!(decrypt_message(&keys, Purpose::Update, b"a", &message[..index]).is_err());
        }
    }

    #[test]
    fn messages_are_salted_and_padded() {
        let encrypt = |text: &[u8]| encrypt_message(&create_keys(1), Purpose::Update, &[], text);
        assert_ne!(encrypt(b"x")[HEADER_BYTES..], encrypt(b"x")[HEADER_BYTES..]);
        assert_eq!(encrypt(b"").len(), encrypt(&[1; 200]).len());
    }

    #[test]
    fn object_ranges_decrypt_and_moved_or_missing_blocks_fail() {
        let keys = create_keys(1);
        let plaintext: Vec<u8> = (0..70_000_u32).map(|value| (value % 251) as u8).collect();
        let object = ObjectCipher::new(&keys, [3; 16]).encrypt_object(&plaintext);
        let cipher = ObjectCipher::new(&keys, [3; 16]);
        for range in [0..70_000, 5..6, 16_367..16_369, 16_368..32_736, 69_999..70_000] {
            let stored = ObjectCipher::get_ciphertext_range(&range, object.len() as u64);
            let ciphertext = &object[stored.start as usize..stored.end as usize];
            let expected = &plaintext[range.start as usize..range.end as usize];
            assert_eq!(cipher.decrypt_range(&range, ciphertext).unwrap(), expected);
        }
        let mut blocks = object.chunks(ENCRYPTED_BLOCK_BYTES);
        assert!(cipher.decrypt_range(&(0..20_000), blocks.next().unwrap()).is_err());
        assert!(cipher.decrypt_range(&(0..10), blocks.next().unwrap()).is_err());
    }
}
