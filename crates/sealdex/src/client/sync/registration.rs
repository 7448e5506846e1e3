//! Makes a directory a drive, and keeps the sources that its documents already have.

use std::path::Path;

use anyhow::{Result, bail, ensure};
use sealdex_api::{EntryDocument, FileQuery, FindEntriesBody, MAX_ENTRY_OPERATIONS, digest_path};
use sealdex_protocol::limits::MAX_ID_BYTES;
use walkdir::WalkDir;

use super::entries::{EntryCursor, find_entries};
use super::local_file::hash_file;
use super::marker::{is_drive_name, read_marker};
use super::positions::{Position, format_attach_error, resolve_directory, resolve_link_target};
use super::registry::{Registry, format_directory};
use super::rules::list_stored_rules;
use super::unmarked_drives::check_unmarked_drives;

/// Returns the position of the given `directory`, which becomes a drive unless it is in one.
pub(super) async fn open_directory(
    registry: &mut Registry<'_>,
    directory: &Path,
) -> Result<Position> {
    let mut position = resolve_directory(registry, directory).await?;
    check_unmarked_drives(registry, &position, usize::MAX).await?;
    if !position.is_in_drive {
        check_former_location(registry, &position, directory).await?;
        let name = registry.choose_name(&position.canonical_path);
        registry.attach_directory(&name, &position.canonical_path, directory).await?;
        position.enter_drive(&name, registry);
    }
    Ok(position)
}

/// Returns the position of the directory of the given `file`.
pub(super) async fn open_parent(registry: &mut Registry<'_>, file: &Path) -> Result<Position> {
    let position = resolve_directory(registry, file.parent().unwrap_or(file)).await?;
    check_unmarked_drives(registry, &position, usize::MAX).await?;
    Ok(position)
}

/// Makes the target of the `link` in a drive a drive, so that its files have one source by either path.
pub(super) async fn register_link_target(
    registry: &mut Registry<'_>,
    position: &mut Position,
    link: &Path,
) -> Result<()> {
    let target = resolve_link_target(registry, &position.canonical_path).await?;
    if !target.is_in_drive {
        check_unmarked_drives(registry, &target, 0).await?;
        let is_unclaimed = registry.choose_name(&target.canonical_path) == target.source;
        let has_entries = is_unclaimed && has_entries(registry, &target.source).await?;
        let name = if has_entries { target.source } else { position.source.clone() };
        registry.attach_directory(&name, &position.canonical_path, link).await?;
        position.enter_drive(&name, registry);
    }
    Ok(())
}

/// Makes `directory` the drive with the name or alias `name`, or for `None` a new drive, and
/// returns its name. An unknown `name` is an error unless `may_create`.
pub(super) async fn attach_drive(
    registry: &mut Registry<'_>,
    name: Option<&str>,
    directory: &Path,
    may_create: bool,
) -> Result<String> {
    ensure!(directory.is_dir(), "{directory:?} is not a directory\nhint: mount the drive first");
    let canonical_path = directory.canonicalize()?;
    let Some(name) = name else {
        let name = registry.choose_name(&canonical_path);
        registry.attach_directory(&name, &canonical_path, directory).await?;
        return Ok(name);
    };
    let aliased =
        registry.iter_drives().find(|drive| drive.aliases.iter().any(|alias| alias == name));
    let source =
        aliased.map_or(format!("{}/", name.trim_end_matches('/')), |drive| drive.name.clone());
    registry.fetch_drives(&source, &canonical_path).await?;
    if registry.get_drive(&source).is_some()
        || is_drive_name(&source) && is_recorded(registry, &source).await?
    {
        // Only `drive attach` replaces a marker.
        match read_marker(&canonical_path).ok().flatten().filter(|_| may_create) {
            Some(marker) => ensure!(
                marker.drive == source,
                "{directory:?} has the marker of the drive {}\nhint: omit --drive, or see `sealdex drive attach`",
                marker.drive
            ),
            None => registry.attach_directory(&source, &canonical_path, directory).await?,
        }
        return Ok(source);
    }
    ensure!(
        may_create,
        "no drive has the name {name:?}\nhint: see `sealdex drive list`, or pass --new"
    );
    // The directory keeps its sources, and so its rules and its nested drives.
    let source = open_directory(registry, directory).await?.source;
    registry.attach_directory(&source, &canonical_path, directory).await?;
    if let Some(mut drive) = registry.get_drive(&source).cloned() {
        drive.aliases.push(name.to_owned());
        registry.save_drive(drive).await?;
    }
    Ok(source)
}

/// Whether a file or a rule is under the directory `source`.
async fn is_recorded(registry: &Registry<'_>, source: &str) -> Result<bool> {
    let rules = list_stored_rules(registry.gateway).await?;
    Ok(rules.iter().any(|rule| rule.directory.starts_with(source))
        || has_entries(registry, source).await?)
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
    let own_path = &format_directory(&position.canonical_path);
    let check_location = |name: &str, evidence: String| {
        let (host, path) = name.split_once(':').unwrap_or_default();
        let is_present = host == registry.host && Path::new(path).exists();
        if !is_present && registry.iter_enclosing_drives(name).next().is_none() {
            bail!(format_attach_error(
                &format!("it has no marker, and {evidence} {name}"),
                name,
                directory
            ));
        }
        Ok(())
    };
    for rule in list_stored_rules(registry.gateway).await? {
        let (host, path) = rule.directory.split_once(':').unwrap_or_default();
        if path.starts_with(own_path)
            && registry.iter_enclosing_drives(&rule.directory).next().is_none()
        {
            check_location(&format!("{host}:{own_path}"), format!("the rule {} is for", rule.id))?;
        }
    }
    let files =
        WalkDir::new(directory).into_iter().flatten().filter(|file| file.file_type().is_file());
    let ids = files.filter_map(|file| file.into_path().into_os_string().into_string().ok());
    let queries = ids.filter(|id| id.len() <= MAX_ID_BYTES).take(MAX_ENTRY_OPERATIONS).map(|id| {
        FileQuery { source: position.source.clone(), id, sha256: "0".repeat(64), birth_time: 0 }
    });
    let body = FindEntriesBody { files: queries.collect(), ..Default::default() };
    for EntryDocument { id, source, sha256, .. } in
        find_entries(registry.gateway, &body).await?.documents
    {
        let relative_path = Path::new(&id).strip_prefix(directory)?.to_string_lossy();
        let name = source.as_ref().and_then(|source| source.strip_suffix(&*relative_path));
        let is_similar = |name: &&str| {
            name.split_once(':').is_some_and(|(_, path)| path == own_path)
                || hash_file(Path::new(&id)).ok().map(|(own, _)| own) == sha256
        };
        if let Some(name) =
            name.filter(|name| is_drive_name(name) && *name != position.source).filter(is_similar)
        {
            check_location(name, format!("the document {id:?} came from"))?;
        }
    }
    Ok(())
}
