//! Makes a directory a drive, and keeps the sources that its documents already have.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use sealdex_api::digest_path;
use walkdir::WalkDir;

use super::entries::EntryCursor;
use super::marker::is_drive_name;
use super::positions::{Position, format_attach_error, resolve_directory};
use super::registry::{Registry, format_directory};

/// The number of files whose IDs are tested for a document from the directory's former location.
const SAMPLE_FILE_COUNT: usize = 16;

/// Returns the position of the given `directory`, which becomes a drive unless it is in one.
pub(super) async fn open_directory(
    registry: &mut Registry<'_>,
    directory: &Path,
) -> Result<Position> {
    let mut position = resolve_directory(registry, directory).await?;
    if !position.is_in_drive {
        check_former_location(registry, &position, directory).await?;
        let name = registry.choose_name(&position.canonical_path);
        registry.attach_directory(&name, &position.canonical_path, directory).await?;
        position.enter_drive(&name, registry);
    }
    Ok(position)
}

/// Makes the target of the `link` in a drive a drive, so that its files have one source by either path.
pub(super) async fn register_link_target(
    registry: &mut Registry<'_>,
    position: &mut Position,
    link: &Path,
) -> Result<()> {
    let target = resolve_directory(registry, &position.canonical_path).await?;
    if !target.is_in_drive {
        let is_unclaimed = registry.choose_name(&target.canonical_path) == target.source;
        let has_entries = is_unclaimed && has_entries(registry, &target.source).await?;
        let name = if has_entries { target.source } else { position.source.clone() };
        registry.attach_directory(&name, &position.canonical_path, link).await?;
        position.enter_drive(&name, registry);
    }
    Ok(())
}

/// Makes `directory` the drive `name`, or for `None` a new drive, and returns the name.
/// An unknown `name` is an error unless `may_create`.
pub(super) async fn attach_drive(
    registry: &mut Registry<'_>,
    name: Option<&str>,
    directory: &Path,
    may_create: bool,
) -> Result<String> {
    ensure!(directory.is_dir(), "{directory:?} is not a directory\nhint: mount the drive first");
    let canonical_path = directory.canonicalize()?;
    let name = match name.map(|name| name.trim_end_matches('/')) {
        None => registry.choose_name(&canonical_path),
        Some(name) if name.contains(':') => format!("{name}/"),
        Some(name) => format!("{name}:/"),
    };
    ensure!(
        is_drive_name(&name),
        "{name:?} is not a drive name\nhint: give one from `sealdex drive list`, or one word"
    );
    registry.fetch_drives(&name, &canonical_path).await?;
    ensure!(
        may_create || registry.get_drive(&name).is_some() || has_entries(registry, &name).await?,
        "no drive has the name {name:?}\nhint: see `sealdex drive list`, or pass --new"
    );
    registry.attach_directory(&name, &canonical_path, directory).await?;
    Ok(name)
}

async fn has_entries(registry: &Registry<'_>, directory_source: &str) -> Result<bool> {
    let mut cursor = EntryCursor::new(registry.gateway, digest_path(directory_source));
    Ok(cursor.peek_entry().await?.is_some())
}

/// Fails if the files of `directory` were added, before it had a marker, from another host or path.
/// As a new drive it would lose the rules of that location.
async fn check_former_location(
    registry: &Registry<'_>,
    position: &Position,
    directory: &Path,
) -> Result<()> {
    let files = WalkDir::new(directory).into_iter().flatten();
    for file in files.filter(|file| file.file_type().is_file()).take(SAMPLE_FILE_COUNT) {
        let Some(id) = file.path().to_str() else { continue };
        let Ok(Some(document)) = registry.gateway.find_document(0, id).await else { continue };
        let relative_path = file.path().strip_prefix(directory)?.to_string_lossy();
        let source = document.source.unwrap_or_default();
        let Some(name) = source.strip_suffix(&*relative_path).filter(|name| is_drive_name(name))
        else {
            continue;
        };
        let (host, path) = name.split_once(':').unwrap_or_default();
        let is_similar = path == format_directory(&position.canonical_path)
            || file.metadata().is_ok_and(|metadata| metadata.len() == document.content_length);
        if is_similar
            && !(host == registry.host && Path::new(path).exists())
            && registry.iter_enclosing_drives(name).next().is_none()
        {
            let cause = format!("it has no marker, and the document {id:?} came from {name}");
            bail!(format_attach_error(&cause, name, directory));
        }
    }
    Ok(())
}
