//! The master key file, optionally encrypted under a passphrase or by a key management service.

use std::io::IsTerminal;
use std::path::Path;
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use argon2::{Algorithm, Argon2, Params, Version};
use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use sealdex_process::files::{BYTE_ORDER_MARK, read_json_file, write_json_file};
use sealdex_scheme::keys::MasterKey;
use serde::{Deserialize, Serialize};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use super::kms::WrappedKey;

/// Holds the passphrase of the master key file.
pub const PASSPHRASE_VARIABLE: &str = "SEALDEX_PASSPHRASE";
/// Names a file whose first line is the passphrase.
pub const PASSPHRASE_FILE_VARIABLE: &str = "SEALDEX_PASSPHRASE_FILE";
/// Each salt, and so each derived key, encrypts one message.
const NONCE: [u8; NONCE_LEN] = [0; NONCE_LEN];

pub type Passphrase = Zeroizing<String>;

/// The contents of `master.key` or `next-master.key`.
#[derive(PartialEq, Serialize, Deserialize, ZeroizeOnDrop)]
#[serde(tag = "protection", rename_all = "snake_case")]
pub enum KeyFile {
    None {
        #[serde(with = "hex")]
        key: [u8; 32],
    },
    Passphrase {
        #[zeroize(skip)]
        argon2id: KeyDerivation,
        #[serde(with = "hex")]
        encrypted_key: Vec<u8>,
    },
    Kms(#[zeroize(skip)] WrappedKey),
}

/// The inputs of Argon2id other than the passphrase.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct KeyDerivation {
    memory_kib: u32,
    iterations: u32,
    parallelism: u32,
    #[serde(with = "hex")]
    salt: [u8; 16],
}

impl KeyDerivation {
    fn derive_key(&self, passphrase: &str) -> Result<LessSafeKey> {
        let parameters = Params::new(self.memory_kib, self.iterations, self.parallelism, None)?;
        let hasher = Argon2::new(Algorithm::Argon2id, Version::V0x13, parameters);
        let mut key = Zeroizing::new([0; 32]);
        hasher.hash_password_into(passphrase.as_bytes(), &self.salt, &mut *key)?;
        Ok(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &*key)?))
    }
}

impl KeyFile {
    pub fn new(master_key: &MasterKey, passphrase: Option<&Passphrase>) -> Result<Self> {
        let Some(passphrase) = passphrase else {
            return Ok(Self::None { key: *master_key.as_bytes() });
        };
        let salt = rand::random();
        let argon2id = KeyDerivation { memory_kib: 64 << 10, iterations: 3, parallelism: 4, salt };
        let mut encrypted_key = master_key.as_bytes().to_vec();
        let (key, nonce) = (argon2id.derive_key(passphrase)?, Nonce::assume_unique_for_key(NONCE));
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut encrypted_key)?;
        Ok(Self::Passphrase { argon2id, encrypted_key })
    }

    pub fn read(path: &Path) -> Result<Self> {
        read_json_file(path)
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        write_json_file(path, self)
    }

    pub fn is_protected(&self) -> bool {
        matches!(self, Self::Passphrase { .. })
    }

    pub fn has_same_key(&self, other: &Self) -> Result<bool> {
        Ok(self == other || self.unlock_key()?.as_bytes() == other.unlock_key()?.as_bytes())
    }

    /// Returns the master key, after requesting the passphrase if this file needs one.
    pub fn unlock_key(&self) -> Result<MasterKey> {
        self.decrypt_key(self.request_passphrase()?.as_ref())
    }

    /// Returns the passphrase from the environment or the terminal, if this file needs one.
    pub fn request_passphrase(&self) -> Result<Option<Passphrase>> {
        self.is_protected().then(|| read_passphrase("Master key passphrase: ")).transpose()
    }

    pub fn decrypt_key(&self, passphrase: Option<&Passphrase>) -> Result<MasterKey> {
        match self {
            Self::None { key } => Ok(MasterKey::from_bytes(*key)),
            Self::Kms(wrapped_key) => wrapped_key.unwrap_key(),
            Self::Passphrase { argon2id, encrypted_key } => {
                let passphrase = passphrase.context("the master key needs a passphrase")?;
                // Earlier releases took a file's byte order mark for a part of the passphrase.
                for prefix in ["", BYTE_ORDER_MARK] {
                    let cipher =
                        argon2id.derive_key(&Zeroizing::new([prefix, passphrase].concat()))?;
                    let mut buffer = Zeroizing::new(encrypted_key.clone());
                    let nonce = Nonce::assume_unique_for_key(NONCE);
                    if let Ok(key) = cipher.open_in_place(nonce, Aad::empty(), &mut buffer) {
                        return Ok(MasterKey::from_bytes(key.try_into()?));
                    }
                }
                bail!("wrong passphrase, or the master key file is corrupt")
            }
        }
    }
}

/// Returns the passphrase for a new key file. A terminal user types it twice.
pub fn request_new_passphrase() -> Result<Passphrase> {
    let passphrase = read_passphrase("New master key passphrase: ")?;
    ensure!(!passphrase.is_empty(), "the passphrase is empty");
    ensure!(passphrase == read_passphrase("Repeat the passphrase: ")?, "the passphrases differ");
    Ok(passphrase)
}

fn read_passphrase(prompt: &str) -> Result<Passphrase> {
    let text = read_passphrase_text(prompt)?;
    Ok(text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&text).to_owned().into())
}

fn read_passphrase_text(prompt: &str) -> Result<Passphrase> {
    if let Ok(passphrase) = env::var(PASSPHRASE_VARIABLE) {
        return Ok(passphrase.into());
    }
    if let Some(path) = env::var_os(PASSPHRASE_FILE_VARIABLE) {
        let text = fs::read_to_string(&path).map(Zeroizing::new).with_context(|| {
            format!("cannot read {PASSPHRASE_FILE_VARIABLE}={}", path.display())
        })?;
        return Ok(text.lines().next().unwrap_or_default().to_owned().into());
    }
    ensure!(
        std::io::stdin().is_terminal(),
        "the master key needs a passphrase: set {PASSPHRASE_VARIABLE} or {PASSPHRASE_FILE_VARIABLE}"
    );
    Ok(rpassword::prompt_password(prompt)?.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn protected_key_needs_its_passphrase() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let path = directory.path().join("master.key");
        let (key, passphrase) = (MasterKey::generate(), Passphrase::new("correct".into()));
        KeyFile::new(&key, Some(&passphrase))?.write(&path)?;

        assert!(!fs::read_to_string(&path)?.contains(&hex::encode(key.as_bytes())));
        let file = KeyFile::read(&path)?;
        assert_eq!(file.decrypt_key(Some(&passphrase))?.as_bytes(), key.as_bytes());
        assert!(file.decrypt_key(Some(&Passphrase::new("wrong".into()))).is_err());
        assert!(file.decrypt_key(None).is_err());
        Ok(())
    }

    #[test]
    fn key_that_was_protected_with_a_byte_order_mark_opens_without_it() -> Result<()> {
        let key = MasterKey::generate();
        let file = KeyFile::new(&key, Some(&Passphrase::new("\u{feff}correct".into())))?;
        let decrypted = file.decrypt_key(Some(&Passphrase::new("correct".into())))?;
        assert_eq!(decrypted.as_bytes(), key.as_bytes());
        Ok(())
    }
}
