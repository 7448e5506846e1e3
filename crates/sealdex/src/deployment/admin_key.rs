//! Reads an `api.key`, and the evidence that an operator wrote its key and when. That orders the keys
//! of gateways that have no recorded predecessor. A copied file may hold a replaced key.

use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use aws_lc_rs::digest::{SHA256, digest};
use sealdex_process::files::read_json_file;

use super::bundle::{self, API_KEY_FILE, GatewaySettings, KeyEdit};

/// The files of a bundle that is copied or mounted as a whole are written within this time.
const MAX_COPY_DURATION: Duration = Duration::from_secs(1);

/// Reads the admin API key from a deployment directory or a gateway's bundle.
pub fn read_api_key(directory: &Path) -> Result<String> {
    let text = sealdex_process::files::read_text_file(&directory.join(API_KEY_FILE))?;
    Ok(text.trim_start_matches(sealdex_process::files::BYTE_ORDER_MARK).trim().into())
}

pub fn read_api_key_time(directory: &Path) -> Result<SystemTime> {
    let path = directory.join(API_KEY_FILE);
    let time = path.metadata().and_then(|metadata| metadata.modified());
    time.with_context(|| format!("cannot read the modification time of {}", path.display()))
}

impl KeyEdit {
    /// Returns the edit that produced the key in a gateway's `bundle`, or `None` if none is evident.
    pub fn find_in_bundle(bundle: &Path, data_directory: &Path) -> Result<Option<Self>> {
        let settings_path = bundle.join(bundle::GATEWAY_SETTINGS_FILE);
        let settings: GatewaySettings = read_json_file(&settings_path)?;
        let edit = Self::read_last_write(bundle)?;
        let recorded = settings.admin_key_edit.filter(|other| other.key_hash == edit.key_hash);
        let is_edited = is_api_key_edited(bundle, data_directory, edit.time)?;
        Ok(recorded.or(is_edited.then_some(edit)))
    }

    /// Returns the edit of the key in `directory`, if it followed the file `reference_name` there.
    pub(super) fn find_after_file(directory: &Path, reference_name: &str) -> Option<Self> {
        let reference_time = directory.join(reference_name).metadata().ok()?.modified().ok()?;
        let edit = Self::read_last_write(directory).ok()?;
        (edit.time > reference_time + MAX_COPY_DURATION).then_some(edit)
    }

    fn read_last_write(directory: &Path) -> Result<Self> {
        let key_hash = digest(&SHA256, read_api_key(directory)?.as_bytes()).as_ref().to_vec();
        Ok(Self { key_hash, time: read_api_key_time(directory)? })
    }
}

/// Whether the API key, which has `write_time`, was written after the other files of `bundle` were.
fn is_api_key_edited(bundle: &Path, data_directory: &Path, write_time: SystemTime) -> Result<bool> {
    let settings_time = bundle.join(bundle::GATEWAY_SETTINGS_FILE).metadata()?.modified()?;
    let get_birth_time = |path: &Path| path.metadata().and_then(|metadata| metadata.created()).ok();
    // No copy creates another file between the creation of one and its last write.
    let is_rewritten_after_start = get_birth_time(&bundle.join(API_KEY_FILE))
        .zip(get_birth_time(data_directory))
        .is_some_and(|(key_time, start_time)| {
            key_time.max(settings_time) < start_time && start_time < write_time
        });
    Ok(is_rewritten_after_start || write_time > settings_time + MAX_COPY_DURATION)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_counts_as_edited_if_it_is_rewritten_after_a_start_but_not_if_it_is_copied() {
        let [settings, key, data] = [bundle::GATEWAY_SETTINGS_FILE, API_KEY_FILE, "data"];
        for (names, expected) in [
            (&[settings, key, data, key][..], true),
            (&[settings, data, key], false),
            (&[settings, key, data, settings, key], false),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let bundle = directory.path();
            for &name in names {
                // Longer than a tick of the file system's clock.
                std::thread::sleep(Duration::from_millis(20));
                match name == data {
                    true => std::fs::create_dir(bundle.join(name)).unwrap(),
                    false => std::fs::write(bundle.join(name), name).unwrap(),
                }
            }
            let write_time = read_api_key_time(bundle).unwrap();
            let settings_time = bundle.join(settings).metadata().unwrap().modified().unwrap();
            // A stall of this test must not pass for an edit.
            let write_time = write_time.min(settings_time + MAX_COPY_DURATION);
            let is_edited = is_api_key_edited(bundle, &bundle.join(data), write_time).unwrap();
            assert_eq!(is_edited, expected, "{names:?}");
        }
    }
}
