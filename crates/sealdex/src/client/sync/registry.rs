//! The drives that the cluster knows, and where this host has them.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt};
use reqwest::Method;
use sealdex_api::{
    Drive, DriveList, DriveLocation, ErrorCode, FindDrivesBody, MAX_COUNTED_DIRECTORIES, hash_text,
    iter_source_directories,
};

use super::id_prefix::choose_id_prefix;
use super::marker::{DisplacedMarker, has_marker, read_marker, write_marker};
use crate::client::GatewayClient;
use crate::client::error::has_error_code;

/// A job in a container can have a new host name each night.
const MAX_LOCATIONS: usize = 8;
const MAX_CONCURRENT_REQUESTS: usize = 16;
/// Each synchronization reads one in this many unchanged files, and so finds an edit that kept the
/// size and the times within as many runs.
const VERIFICATION_PERIOD: u64 = 30;
/// For a directory that follows its drive's counter, which other commands raise too. With a prime,
/// every constant increment reaches each remainder.
const UNCOUNTED_VERIFICATION_PERIOD: u64 = 29;

/// The files whose name digests have `remainder` modulo `period`.
#[derive(Clone, Copy)]
pub(super) struct VerifiedFiles {
    period: u64,
    remainder: u64,
}

impl VerifiedFiles {
    pub fn contains_name(self, name_digest: u64) -> bool {
        name_digest % self.period == self.remainder
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum MarkerState {
    Absent,
    Written,
    /// An earlier command has written it.
    Found,
}

pub(super) struct Registry<'a> {
    pub gateway: &'a GatewayClient,
    pub host: String,
    /// Whether the caller may not list the drives, so that only the fetched ones are known.
    pub is_restricted: bool,
    /// Whether changes stay in memory.
    pub is_dry_run: bool,
    drives: BTreeMap<String, Drive>,
    /// The names of the drives whose root directories this command has listed.
    pub listed_drives: BTreeSet<String>,
    /// By their sources, until a listing takes them.
    pub displaced_markers: BTreeMap<String, DisplacedMarker>,
}

impl<'a> Registry<'a> {
    pub async fn load(gateway: &'a GatewayClient, is_dry_run: bool) -> Result<Self> {
        let list = match gateway.get_json::<DriveList>("/v1/drives").await {
            Err(error) if has_error_code(&error, ErrorCode::Forbidden) => None,
            result => Some(result?),
        };
        let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
        let is_restricted = list.is_none();
        let drives = list.into_iter().flat_map(|list| list.drives);
        let drives = drives.map(|drive| (drive.name.clone(), drive)).collect();
        let (listed_drives, displaced_markers) = Default::default();
        Ok(Self {
            gateway,
            host,
            is_restricted,
            is_dry_run,
            drives,
            listed_drives,
            displaced_markers,
        })
    }

    /// Makes known the drives that contain `source` or have a location at `directory`.
    pub async fn fetch_drives(&mut self, source: &str, directory: &Path) -> Result<()> {
        if self.is_restricted {
            let names = iter_source_directories(source).map(str::to_owned).collect();
            let body = FindDrivesBody { names, paths: vec![format_directory(directory)] };
            let list: DriveList =
                self.gateway.send_json(Method::POST, "/v1/drives/find", &body).await?;
            for drive in list.drives {
                self.drives.entry(drive.name.clone()).or_insert(drive);
            }
        }
        Ok(())
    }

    pub fn get_drive(&self, name: &str) -> Option<&Drive> {
        self.drives.get(name)
    }

    pub fn get_marker_version(&self, name: &str) -> u64 {
        self.get_drive(name).map_or(0, |drive| drive.marker_version)
    }

    /// Returns how often the directory `source` has been given to `--sync`.
    pub fn get_sync_count(&self, source: &str) -> u64 {
        let drive = self.iter_enclosing_drives(source).next();
        let mut counts = drive.into_iter().flat_map(|drive| &drive.directory_sync_counts);
        counts.find(|[hash, _]| *hash == hash_text(source)).map_or(0, |[_, count]| *count)
    }

    /// Selects the unchanged files under the given directory `source` that this command reads.
    pub fn select_verified_files(&self, source: &str) -> VerifiedFiles {
        let drive = self.iter_enclosing_drives(source).next();
        let full_drive =
            drive.filter(|drive| drive.directory_sync_counts.len() >= MAX_COUNTED_DIRECTORIES);
        let (count, period) = match (self.get_sync_count(source), full_drive) {
            (0, Some(drive)) => (drive.sync_count, UNCOUNTED_VERIFICATION_PERIOD),
            (count, _) => (count, VERIFICATION_PERIOD),
        };
        VerifiedFiles { period, remainder: count % period }
    }

    /// Counts one synchronization of the given directories `sources`, and raises the version of each
    /// marker that it has listed.
    pub async fn count_synchronization(&mut self, sources: &BTreeSet<&str>) -> Result<()> {
        if self.is_dry_run || sources.is_empty() {
            return Ok(());
        }
        // An overlapping command may have changed any drive.
        self.drives = Self::load(self.gateway, false).await?.drives;
        let mut counts = BTreeMap::<_, Vec<_>>::new();
        for &source in sources {
            let count = [hash_text(source), self.get_sync_count(source) + 1];
            let drive = self.iter_enclosing_drives(source).next();
            drive.into_iter().for_each(|drive| counts.entry(&drive.name).or_default().push(count));
        }
        for name in &self.listed_drives {
            counts.entry(name).or_default();
        }
        let count_drive = async |(name, mut counts): (&String, Vec<[u64; 2]>)| {
            let Some(mut drive) = self.get_drive(name).cloned() else { return Ok(()) };
            drive.sync_count += u64::from(!counts.is_empty());
            let hashes = HashSet::<_>::from_iter(counts.iter().map(|[hash, _]| *hash));
            counts.extend(
                drive.directory_sync_counts.iter().filter(|[old, _]| !hashes.contains(old)),
            );
            counts.truncate(MAX_COUNTED_DIRECTORIES);
            drive.directory_sync_counts = counts;
            if let Some(root) = self.find_root(&drive)
                && let Some(marker) = read_marker(&root).ok().flatten()
                && marker.drive == *name
            {
                // Another cluster may synchronize the same drive.
                let version = drive.marker_version.max(marker.version) + 1;
                if write_marker(&root, name, version)? {
                    drive.marker_version = version;
                }
            }
            self.send_drive(&drive).await.map(drop)
        };
        let requests = futures::stream::iter(counts).map(count_drive);
        requests.buffer_unordered(MAX_CONCURRENT_REQUESTS).try_collect().await
    }

    pub fn iter_drives(&self) -> impl Iterator<Item = &Drive> {
        self.drives.values()
    }

    /// Iterates over the drives whose names are prefixes of `source`, longest first.
    pub fn iter_enclosing_drives(&self, source: &str) -> impl Iterator<Item = &Drive> {
        iter_source_directories(source).filter_map(|name| self.drives.get(name))
    }

    /// Returns the ID of the file `source`, or the prefix of the IDs in the directory `source`.
    pub fn build_id(&self, source: &str) -> Option<String> {
        let drive = self.iter_enclosing_drives(source).next()?;
        Some(format!("{}{}", drive.id_prefix, &source[drive.name.len()..]))
    }

    pub fn get_location<'b>(&self, drive: &'b Drive) -> Option<&'b DriveLocation> {
        drive.locations.iter().find(|location| location.host == self.host)
    }

    /// Returns the directory of `drive`, if it is still where this host last saw it.
    pub fn find_root(&self, drive: &Drive) -> Option<PathBuf> {
        let location = self.get_location(drive)?;
        let root = PathBuf::from(&location.path);
        let exists =
            if location.has_marker { has_marker(&root, &drive.name) } else { root.is_dir() };
        exists.then_some(root)
    }

    /// Whether this host has a drive at the canonical `directory`.
    pub fn is_location(&self, directory: &Path) -> bool {
        let mut locations = self.iter_drives().filter_map(|drive| self.get_location(drive));
        locations.any(|location| Path::new(&location.path) == directory)
    }

    /// Returns the path that the source `name` has in the outermost other drive on this host.
    pub fn find_outer_path(&self, name: &str) -> Option<PathBuf> {
        let outer_drives = self.iter_enclosing_drives(name).filter(|outer| outer.name != name);
        let join_path =
            |outer: &Drive| Some(self.find_root(outer)?.join(&name[outer.name.len()..]));
        outer_drives.filter_map(join_path).last()
    }

    /// Records that the drive `name`, whose name is in another drive, is now at `source`, outside any.
    pub async fn record_relocation(&mut self, name: &str, source: &str) -> Result<()> {
        let drive =
            self.get_drive(name).filter(|own| own.parent_sources.iter().all(|old| old != source));
        let Some(mut drive) = drive.cloned() else { return Ok(()) };
        drive.parent_sources.push(source.to_owned());
        self.save_drive(drive).await
    }

    /// Whether `drive` is no longer a part of the drive that contains its name. See
    /// [`Self::record_relocation`].
    pub fn is_relocated(&self, drive: &Drive) -> bool {
        drive.locations.first().is_some_and(|DriveLocation { host, path, .. }| {
            drive.parent_sources.contains(&format!("{host}:{path}"))
                && drive.name != format!("{host}:{path}")
                && (*host != self.host || self.find_root(drive).is_some())
                && self
                    .find_outer_path(&drive.name)
                    .is_some_and(|own| !has_marker(&own, &drive.name))
        })
    }

    /// Makes `marker` name the source that its directory has now.
    pub fn rewrite_marker(&self, marker: &DisplacedMarker) -> Result<()> {
        let DisplacedMarker { directory, source, name, .. } = marker;
        if !self.is_dry_run && has_marker(directory, name) {
            write_marker(directory, source, self.get_marker_version(source))?;
        }
        Ok(())
    }

    /// Returns the source that the canonical `directory` has outside any drive.
    pub fn format_host_source(&self, directory: &Path) -> String {
        format!("{}:{}", self.host, format_directory(directory))
    }

    /// Returns a name for a new drive at the canonical `directory` that no other drive's sources have.
    pub fn choose_name(&self, directory: &Path) -> String {
        let path = format_directory(directory);
        let is_free = |name: &String| {
            let has_left = |drive: &Drive| {
                self.get_location(drive).is_some_and(|location| !location.path.starts_with(&path))
            };
            self.iter_enclosing_drives(name).next().is_none()
                && !self.iter_drives().any(|drive| drive.name.starts_with(name) && has_left(drive))
        };
        let numbered_names = (2..).map(|number| format!("{}+{number}:{path}", self.host));
        let mut names = [self.format_host_source(directory)].into_iter().chain(numbered_names);
        names.find(is_free).expect("the sequence is infinite")
    }

    /// Makes the canonical `directory` the drive `name`. A new drive's IDs start with `spelling`.
    pub async fn attach_directory(
        &mut self,
        name: &str,
        directory: &Path,
        spelling: &Path,
    ) -> Result<()> {
        let version = self.get_marker_version(name);
        // A marker without a registered drive is registered by the next command.
        let has_marker = !self.is_dry_run && write_marker(directory, name, version)?
            || has_marker(directory, name);
        let marker_version =
            read_marker(directory).ok().flatten().map_or(version, |marker| marker.version);
        // A read-only copy keeps its earlier marker.
        if let Some(drive) = self.get_drive(name).filter(|_| has_marker && marker_version < version)
        {
            self.save_drive(Drive { marker_version, ..drive.clone() }).await?;
        }
        let marker = if has_marker { MarkerState::Written } else { MarkerState::Absent };
        self.record_location(name, directory, spelling, marker).await
    }

    /// Like [`Self::attach_directory`], without writing a marker.
    pub async fn record_location(
        &mut self,
        name: &str,
        directory: &Path,
        spelling: &Path,
        marker: MarkerState,
    ) -> Result<()> {
        let (path, has_marker) = (format_directory(directory), marker != MarkerState::Absent);
        let stored = self.get_drive(name);
        let known = stored.and_then(|drive| self.get_location(drive));
        if known.is_some_and(|known| known.path == path && known.has_marker == has_marker) {
            return Ok(());
        }
        let id_prefix = match self.build_id(name) {
            Some(id_prefix) => id_prefix,
            None => {
                let was_added = marker == MarkerState::Found;
                choose_id_prefix(self.gateway, name, format_directory(spelling), was_added).await?
            }
        };
        let mut drive = stored.cloned().unwrap_or_else(|| Drive {
            name: name.to_owned(),
            id_prefix,
            ..Drive::default()
        });
        let is_same_directory =
            |location: &DriveLocation| location.host == self.host && location.path == path;
        let displaced = self
            .iter_drives()
            .filter(|other| other.name != name && other.locations.iter().any(is_same_directory));
        let mut displaced = Vec::from_iter(displaced.cloned());
        for other in &mut displaced {
            other.locations.retain(|location| !is_same_directory(location));
        }
        drive.locations.retain(|location| location.host != self.host);
        drive.locations.insert(0, DriveLocation { host: self.host.clone(), path, has_marker });
        drive.locations.truncate(MAX_LOCATIONS);
        for drive in displaced.into_iter().chain([drive]) {
            self.save_drive(drive).await?;
        }
        Ok(())
    }

    pub async fn save_drive(&mut self, mut drive: Drive) -> Result<()> {
        if !self.is_dry_run {
            drive.id_prefix = self.send_drive(&drive).await?.id_prefix;
        }
        self.drives.insert(drive.name.clone(), drive);
        Ok(())
    }

    async fn send_drive(&self, drive: &Drive) -> Result<Drive> {
        let request = self.gateway.send_json(Method::POST, "/v1/drives", drive);
        request.await.with_context(|| format!("cannot record {:?}", drive.name))
    }
}

/// Returns `directory` with its last `/`.
pub(super) fn format_directory(directory: &Path) -> String {
    directory.join("").to_string_lossy().into_owned()
}

/// Quotes `path` for a command in a message.
pub(super) fn quote_path(path: &Path) -> String {
    let prefix = if path.to_string_lossy().starts_with('-') { "./" } else { "" };
    quote_word(&format!("{prefix}{}", path.display()))
}

/// Quotes `word` for a shell, without a control character, which a message would escape.
pub(super) fn quote_word(word: &str) -> String {
    if !word.contains(char::is_control) {
        return shell_words::quote(word).into_owned();
    }
    let escape_byte = |byte: u8| match byte.is_ascii_alphanumeric() || b"/. ".contains(&byte) {
        true => char::from(byte).to_string(),
        false => format!("\\x{byte:02x}"),
    };
    format!("$'{}'", String::from_iter(word.bytes().map(escape_byte)))
}
