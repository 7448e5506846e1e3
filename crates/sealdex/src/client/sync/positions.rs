//! Finds the source of a directory: the name in its nearest marker, and its path from there.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use sealdex_api::DriveLocation;
use serde::{Deserialize, Serialize};

use super::marker::{DisplacedMarker, Marker, has_marker, read_marker};
use super::registry::{MarkerState, Registry, format_directory, quote_path};
use crate::client::download::MAX_LINK_DEPTH;

/// A directory in the tree of sources.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Position {
    /// Only the listing needs it.
    #[serde(skip)]
    pub canonical_path: PathBuf,
    /// The prefix of the sources of its files. Outside a drive it is `HOST:/canonical/path/`.
    pub source: String,
    /// Its sources through links, enclosing drives and this host's paths. Their rules apply too.
    pub aliases: Vec<String>,
    pub is_in_drive: bool,
}

/// The symbolic links that have led to a directory.
#[derive(Clone, Copy, Default)]
struct FollowedLinks {
    count: usize,
    has_link_in_drive: bool,
}

impl Position {
    /// Returns the position of the subdirectory `name`, unless that is a link or has a marker.
    pub fn join_name(&self, name: &str) -> Self {
        Self {
            canonical_path: self.canonical_path.join(name),
            source: format!("{}{name}/", self.source),
            aliases: self.aliases.iter().map(|alias| format!("{alias}{name}/")).collect(),
            is_in_drive: self.is_in_drive,
        }
    }

    pub fn iter_sources(&self) -> impl Iterator<Item = &String> {
        [&self.source].into_iter().chain(&self.aliases)
    }

    pub fn add_aliases(&mut self, other: &Self) {
        for source in other.iter_sources() {
            if self.iter_sources().all(|own| own != source) {
                self.aliases.push(source.clone());
            }
        }
    }

    /// Makes this directory the root of the drive `name`.
    pub fn enter_drive(&mut self, name: &str, registry: &Registry) {
        let former = Self { source: name.to_owned(), aliases: Vec::new(), ..self.clone() };
        let former = std::mem::replace(self, former);
        self.is_in_drive = true;
        self.add_aliases(&former);
        // The rules of a drive that was once mounted at this path are not this drive's.
        if !former.is_in_drive && registry.get_drive(&former.source).is_some() {
            self.aliases.retain(|alias| *alias != former.source);
        }
    }
}

/// Returns the position of the directory `path`.
pub(super) async fn resolve_directory(
    registry: &mut Registry<'_>,
    path: &Path,
) -> Result<Position> {
    resolve_path(registry, path, path, FollowedLinks::default()).await
}

/// Returns the position that the canonical `target` of a link in a drive has by itself.
pub(super) async fn resolve_link_target(
    registry: &mut Registry<'_>,
    target: &Path,
) -> Result<Position> {
    resolve_path(registry, target, target, FollowedLinks { count: 1, has_link_in_drive: true })
        .await
}

/// Returns the position of the subdirectory `path` of `parent`.
pub(super) async fn resolve_child(
    registry: &mut Registry<'_>,
    parent: &Position,
    path: &Path,
) -> Result<Position> {
    resolve_name(registry, parent, path, path, FollowedLinks::default()).await
}

/// Returns `position`, with the directories that the file `path` is a link into as aliases.
pub(super) async fn resolve_file_link(
    registry: &mut Registry<'_>,
    mut position: Position,
    path: &Path,
) -> Result<Position> {
    let (mut directory, mut link) = (position.canonical_path.clone(), path.to_owned());
    for _ in 0..MAX_LINK_DEPTH {
        let Ok(target) = link.read_link() else { break };
        link = directory.join(target);
        let parent = resolve_directory(registry, link.parent().unwrap_or(&link)).await?;
        position.add_aliases(&parent);
        directory = parent.canonical_path;
    }
    Ok(position)
}

/// `spelling` is the path that the user has given for the same directory.
async fn resolve_path(
    registry: &mut Registry<'_>,
    path: &Path,
    spelling: &Path,
    links: FollowedLinks,
) -> Result<Position> {
    if let Some(parent) = path.parent().filter(|_| path.file_name().is_some()) {
        let parent = Box::pin(resolve_path(registry, parent, parent, links)).await?;
        return resolve_name(registry, &parent, path, spelling, links).await;
    }
    if path.has_root() && path.parent().is_none() {
        let source = registry.format_host_source(path);
        let root = Position { canonical_path: "/".into(), source, ..Position::default() };
        return apply_marker(registry, root, spelling, links).await;
    }
    Box::pin(resolve_path(registry, &remove_dots(path)?, spelling, links)).await
}

/// Returns an absolute spelling of `path`, which is empty or ends with `.` or `..`, with its links.
fn remove_dots(path: &Path) -> Result<PathBuf> {
    let canonical_path = Path::new(".").join(path).canonicalize()?;
    // A shell keeps the links that led to the working directory in PWD.
    let mut lexical_path = PathBuf::from(std::env::var_os("PWD").unwrap_or_default());
    for component in path.components() {
        match component {
            std::path::Component::ParentDir => _ = lexical_path.pop(),
            std::path::Component::CurDir => {}
            component => lexical_path.push(component),
        }
    }
    let is_equivalent = lexical_path.is_absolute()
        && lexical_path.file_name().is_some()
        && lexical_path.canonicalize().is_ok_and(|target| target == canonical_path);
    Ok(if is_equivalent { lexical_path } else { canonical_path })
}

async fn resolve_name(
    registry: &mut Registry<'_>,
    parent: &Position,
    path: &Path,
    spelling: &Path,
    links: FollowedLinks,
) -> Result<Position> {
    // Two such directories could have one source, and each would delete the other's documents.
    let name = path.file_name().and_then(|name| name.to_str()).context(
        "the directory's absolute path is not valid UTF-8: rename it, or mount it with its encoding",
    )?;
    let mut inherited = parent.join_name(name);
    let Ok(target) = inherited.canonical_path.read_link() else {
        return apply_marker(registry, inherited, spelling, links).await;
    };
    ensure!(links.count < MAX_LINK_DEPTH, "more than {MAX_LINK_DEPTH} symbolic links lead to it");
    let target = parent.canonical_path.join(target);
    let links = FollowedLinks {
        count: links.count + 1,
        has_link_in_drive: links.has_link_in_drive || inherited.is_in_drive,
    };
    let mut target = Box::pin(resolve_path(registry, &target, spelling, links)).await?;
    if inherited.is_in_drive && !target.is_in_drive {
        inherited.canonical_path.clone_from(&target.canonical_path);
        std::mem::swap(&mut inherited, &mut target);
    }
    target.add_aliases(&inherited);
    Ok(target)
}

/// Returns the position of a directory that is no link, given the one from its parent.
async fn apply_marker(
    registry: &mut Registry<'_>,
    mut position: Position,
    spelling: &Path,
    links: FollowedLinks,
) -> Result<Position> {
    let directory = &position.canonical_path.clone();
    let Some(Marker { drive: name, version, .. }) = read_marker(directory)? else {
        if !position.is_in_drive {
            registry.fetch_drives(&position.source, directory).await?;
        }
        if let Some(name) = find_unmarked_drive(registry, &position, spelling)? {
            position.enter_drive(&name, registry);
        }
        return Ok(position);
    };
    registry.fetch_drives(&name, directory).await?;
    let outer_path = registry.find_outer_path(&name);
    let is_elsewhere = |path: &PathBuf| path.canonicalize().ok().as_ref() != Some(directory);
    let is_displaced = outer_path.as_ref().is_some_and(is_elsewhere);
    let known_root = registry.get_drive(&name).and_then(|drive| registry.find_root(drive));
    // A renamed or copied part of a drive belongs to its new path, as one without a marker does.
    if position.is_in_drive
        && position.source != name
        && (is_displaced || position.source.starts_with(&name))
    {
        if registry.is_restricted {
            // The files that tell whether the former rules apply may be hidden.
            position.aliases.push(name);
        } else {
            let mut roots = known_root.iter().chain(&outer_path);
            let is_copy = roots.any(|root| is_elsewhere(root) && has_marker(root, &name));
            let (directory, source) = (directory.clone(), position.source.clone());
            let marker = DisplacedMarker { directory, source: source.clone(), name, is_copy };
            registry.displaced_markers.insert(source, marker);
        }
        return Ok(position);
    }
    let parent_sources =
        registry.get_drive(&name).into_iter().flat_map(|drive| &drive.parent_sources);
    let nested_roots =
        Vec::from_iter(parent_sources.filter_map(|source| registry.find_outer_path(source)));
    let mut roots = known_root.into_iter().chain(outer_path).chain(nested_roots);
    if (position.source != name || !position.is_in_drive)
        && let Some(other) = roots.find(|root| is_elsewhere(root) && has_marker(root, &name))
    {
        let cause = format!("{} has the same marker, for the drive {name}", other.display());
        bail!(format_attach_error(&cause, &name, spelling));
    }
    // The link through which it is a part of a drive was renamed, so it belongs to that new path.
    if is_displaced
        && links.has_link_in_drive
        && !position.is_in_drive
        && !registry.get_drive(&name).is_some_and(|drive| registry.is_relocated(drive))
    {
        position.aliases.extend(registry.is_restricted.then_some(name));
        return Ok(position);
    }
    if version < registry.get_marker_version(&name)
        && !(position.is_in_drive && position.source == name)
    {
        let cause =
            format!("it is an earlier copy of the drive {name}, which has been synchronized since");
        bail!(format_attach_error(&cause, &name, spelling));
    }
    registry.record_location(&name, directory, spelling, MarkerState::Found).await?;
    if is_displaced && !position.is_in_drive {
        registry.record_relocation(&name, &position.source).await?;
    }
    position.enter_drive(&name, registry);
    Ok(position)
}

/// Returns the read-only drive that is attached at `position`. Fails if a drive may have been there.
fn find_unmarked_drive(
    registry: &Registry,
    position: &Position,
    spelling: &Path,
) -> Result<Option<String>> {
    let path = format_directory(&position.canonical_path);
    let is_here = |location: &DriveLocation| location.path == path;
    let mut candidate = None;
    for drive in registry.iter_drives() {
        let location = registry.get_location(drive).filter(|location| is_here(location));
        if location.is_some_and(|location| !location.has_marker) {
            return Ok(Some(drive.name.clone()));
        }
        let was_here = match position.is_in_drive {
            true => {
                let was_nested = drive.parent_sources.contains(&position.source)
                    && registry.find_root(drive).is_none();
                (location.is_some() || was_nested)
                    && registry.find_outer_path(&drive.name).is_none()
                    || drive.name == position.source && registry.is_relocated(drive)
            }
            false => drive.name == position.source || drive.locations.iter().any(is_here),
        };
        candidate = candidate.or(was_here.then_some(&drive.name));
    }
    let Some(name) = candidate else { return Ok(None) };
    let cause = format!("{path} has no marker, but the drive {name} had this path; mount it");
    bail!(format_attach_error(&cause, name, spelling))
}

/// Returns `cause`, with the commands that state which drive `directory` is.
pub(super) fn format_attach_error(cause: &str, drive_name: &str, directory: &Path) -> String {
    let (name, directory) = (shell_words::quote(drive_name), quote_path(directory));
    format!(
        "{cause}. If this directory is that drive, run `sealdex drive attach {name} {directory}`; \
         if it is another, run `sealdex drive attach --new {directory}`"
    )
}
