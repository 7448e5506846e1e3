//! The key files of one directory: `master.key` and, for a rotation, `next-master.key`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use sealdex_process::files::remove_file_if_present;
use sealdex_scheme::keys::MasterKey;

use super::bundle::{
    GATEWAY_SETTINGS_FILE, MASTER_KEY_FILE, NEXT_MASTER_KEY_FILE, get_gateway_bundle,
};
use super::key_file::{KeyFile, Passphrase};

pub const WRONG_KEY_HINT: &str = "install the cluster's current key as master.key and restart the \
    gateway. Until a key rotation has finished, install the old key as master.key and the new key \
    as next-master.key";

pub struct KeySet {
    directory: PathBuf,
    pub master: KeyFile,
    pub next: Option<KeyFile>,
}

impl KeySet {
    pub fn read(directory: &Path) -> Result<Self> {
        let master_path = directory.join(MASTER_KEY_FILE);
        let next = read_optional_file(&directory.join(NEXT_MASTER_KEY_FILE))?;
        ensure!(
            next.is_none() || master_path.exists(),
            "{} is missing. If the key rotation has finished, rename {NEXT_MASTER_KEY_FILE} to \
             {MASTER_KEY_FILE}; otherwise restore it from its offline copy",
            master_path.display()
        );
        Ok(Self { directory: directory.into(), master: KeyFile::read(&master_path)?, next })
    }

    /// Requests one passphrase for both files, if either needs it.
    pub fn request_passphrase(&self) -> Result<Option<Passphrase>> {
        let protected_next = self.next.as_ref().filter(|next| next.is_protected());
        protected_next.unwrap_or(&self.master).request_passphrase()
    }

    pub fn decrypt_keys(&self, passphrase: Option<&Passphrase>) -> Result<MasterKey> {
        let describe_failure =
            |name| format!("cannot decrypt {}", self.directory.join(name).display());
        let master = self.master.decrypt_key(passphrase);
        let master = master.with_context(|| describe_failure(MASTER_KEY_FILE))?;
        let Some(next) = &self.next else { return Ok(master) };
        Ok(master.with_next(next.decrypt_key(passphrase).with_context(|| {
            let note =
                if next.is_protected() { " (both key files share one passphrase)" } else { "" };
            describe_failure(NEXT_MASTER_KEY_FILE) + note
        })?))
    }

    /// Replaces the key files of `bundle`.
    pub fn write(&self, bundle: &Path) -> Result<()> {
        for (name, file) in self.list_files() {
            let path = bundle.join(name);
            match file {
                Some(file) if KeyFile::read(&path).ok().as_ref() == Some(file) => {}
                Some(file) => file.write(&path)?,
                None => remove_file_if_present(&path)?,
            }
        }
        Ok(())
    }

    /// Replaces the key files of this directory's gateway bundles, unless an operator has added or
    /// renamed a next key there. A replaced file may be the last copy of its key, so a gateway must
    /// have started with this set.
    pub fn update_copies(&self, passphrase: Option<&Passphrase>) -> Result<()> {
        // `protect-key` changes a file, but not its key.
        let has_key = |file: Option<&KeyFile>, copy: &KeyFile| {
            let decrypt_key = |file: &KeyFile| file.decrypt_key(passphrase).ok();
            file.is_some_and(|file| {
                let keys = || decrypt_key(file).zip(decrypt_key(copy));
                file == copy
                    || keys().is_some_and(|(key, other)| key.as_bytes() == other.as_bytes())
            })
        };
        let (master, own_next) = (Some(&self.master), self.next.as_ref());
        for bundle in self.list_bundles() {
            let is_ahead = |copy: Self| match &copy.next {
                Some(next) => !has_key(own_next, next) && !has_key(master, next),
                None => !has_key(master, &copy.master) && has_key(own_next, &copy.master),
            };
            if Self::read(&bundle).is_ok_and(is_ahead) {
                eprintln!(
                    "warning: the key files in {} are ignored. Change those in {} instead, and \
                     delete the ignored ones",
                    bundle.display(),
                    self.directory.display()
                );
            } else {
                self.write(&bundle)?;
            }
        }
        Ok(())
    }

    /// Fails if a gateway bundle in this directory has another key, which may be the newer one.
    pub fn check_copies(&self) -> Result<()> {
        for bundle in self.list_bundles() {
            for (name, file) in self.list_files() {
                let path = bundle.join(name);
                let Some(copy) = read_optional_file(&path)? else { continue };
                ensure!(
                    file.map_or(Ok(false), |file| file.has_same_key(&copy))?,
                    "{} holds a key that is not in {}\nhint: apply each step of a key rotation to \
                     both directories, or delete the file whose key was replaced",
                    path.display(),
                    self.directory.join(name).display()
                );
            }
        }
        Ok(())
    }

    fn list_files(&self) -> [(&'static str, Option<&KeyFile>); 2] {
        [(MASTER_KEY_FILE, Some(&self.master)), (NEXT_MASTER_KEY_FILE, self.next.as_ref())]
    }

    /// Includes the bundles that `sealdex local --gateways` has dropped from the inventory. Any other
    /// directory may have been copied back from an untrusted server, and a key file can name a command.
    fn list_bundles(&self) -> impl Iterator<Item = PathBuf> {
        let entries = self.directory.read_dir().into_iter().flatten().flatten();
        let bundles = entries.filter_map(|entry| {
            let number = entry.file_name().to_str()?.rsplit('-').next()?.parse().ok()?;
            Some(entry.path()).filter(|path| *path == get_gateway_bundle(&self.directory, number))
        });
        bundles.filter(|path| path.join(GATEWAY_SETTINGS_FILE).exists())
    }
}

fn read_optional_file(path: &Path) -> Result<Option<KeyFile>> {
    path.exists().then(|| KeyFile::read(path)).transpose()
}
