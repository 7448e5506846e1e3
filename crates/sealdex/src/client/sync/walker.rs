//! Lists directories in the order of the entries' keys, and joins the two sorted streams.

use std::collections::{HashSet, VecDeque};
use std::fs::Metadata;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use anyhow::{Context, Result, anyhow, ensure};
use sealdex_api::{Drive, FileEntry, FileStatus, PathDigest, digest_path, hash_text};
use sealdex_protocol::limits::{
    MAX_CONTAINER_BYTES, MAX_CONTENT_BYTES, MAX_FILE_NAME_BYTES, MAX_ID_BYTES,
};

use super::differences::{Comparison, Differences, ListedFile, ListedTree, is_file_expected};
use super::entries::EntryCursor;
use super::listing_depth::get_depth;
use super::local_file::{LocalFile, build_file_state, hash_bytes, hash_file, read_head};
use super::marker::is_marker_name;
use super::positions::{Position, resolve_child, resolve_directory, resolve_file_link};
use super::registration::register_link_target;
use super::registry::{VerifiedFiles, quote_path};
use super::report::Outcome;
use super::session::Session;
use super::siblings::SiblingLabels;
use super::surroundings::find_surrounding_labels;
use super::unmarked_drives::check_unmarked_drives;

/// A path on the command line.
pub(super) struct GivenPath {
    pub path: PathBuf,
    pub is_directory: bool,
    /// Of the directory itself, or of the one that contains the file.
    pub position: Position,
}

/// A directory whose subdirectories have its source as their prefix.
#[derive(Clone)]
struct Tree {
    path: PathBuf,
    position: Position,
    id_filter: Option<String>,
    /// The canonical directories with the links that led here.
    link_parents: Vec<PathBuf>,
    /// Whether only files that have documents count. An earlier release gave them a second source.
    is_secondary: bool,
    /// Those of the given directory.
    verified_files: Option<VerifiedFiles>,
}

struct Walker<'a, 'b> {
    session: &'b mut Session<'a>,
    comparison: Comparison,
    queue: VecDeque<Tree>,
    cursor: EntryCursor<'a>,
    listing_depth: usize,
    /// The least listing depth of the entries of the files found so far in the current directory.
    min_recorded_depth: usize,
    /// The largest directories without the entry of any listed file.
    unrecorded_subtrees: Vec<PathDigest>,
    /// The paths of the drives that have left the drives which contain their names.
    relocated_paths: Vec<PathDigest>,
    /// The files that are read even if they seem unchanged.
    verified_files: Option<VerifiedFiles>,
}

/// Lists and compares everything under `paths`.
pub(super) async fn find_differences(
    session: &mut Session<'_>,
    paths: &[GivenPath],
) -> Result<Differences> {
    let relocated = session.registry.iter_drives().filter(|own| session.registry.is_relocated(own));
    let mut walker = Walker {
        relocated_paths: relocated.map(|drive| digest_path(&drive.name)).collect(),
        cursor: EntryCursor::new(session.gateway, Vec::new()),
        session,
        comparison: Comparison::default(),
        queue: VecDeque::new(),
        listing_depth: usize::MAX,
        min_recorded_depth: usize::MAX,
        unrecorded_subtrees: Vec::new(),
        verified_files: None,
    };
    for GivenPath { path, is_directory, position } in paths {
        let Differences { surrounding_labels, new_directories, .. } =
            &mut walker.comparison.differences;
        if !surrounding_labels.contains_key(&position.source) {
            let labels = find_surrounding_labels(
                &walker.session.registry,
                position,
                &mut new_directories.paths,
            )
            .await?;
            surrounding_labels.insert(position.source.clone(), labels);
        }
        match is_directory {
            true => {
                let files = Some(walker.session.registry.select_verified_files(&position.source));
                walker.queue.push_back(Tree::new(path.clone(), position.clone(), files));
            }
            false => walker.visit_given_file(path, position).await?,
        }
    }
    walker.visit_queued_trees().await?;
    walker.visit_missing_drives().await?;
    walker.comparison.compare_batch(walker.session).await?;
    let mut differences = walker.comparison.differences;
    // The source of a drive that has moved can be under a directory that does not contain it.
    let roots = differences.trees.iter().map(|tree| (tree.path_digest.clone(), false));
    let unrecorded = walker.unrecorded_subtrees.into_iter().map(|path| (path, true));
    differences.new_directories.subtrees = roots.chain(unrecorded).collect();
    let markers = std::mem::take(&mut walker.session.registry.displaced_markers);
    differences.set_displaced_markers(markers.into_values().collect());
    Ok(differences)
}

/// Returns the files at `paths`, which the listing has not read, and adds their failures to `differences`.
pub(super) async fn list_further_files(
    session: &mut Session<'_>,
    paths: Vec<PathBuf>,
    differences: &mut Differences,
) -> Result<Vec<LocalFile>> {
    let mut given_paths = Vec::new();
    for path in paths {
        match resolve_directory(&mut session.registry, path.parent().unwrap_or(&path)).await {
            Ok(position) => given_paths.push(GivenPath { path, is_directory: false, position }),
            Err(error) => differences.record_read_error(session, &path, &error),
        }
    }
    let further = find_differences(session, &given_paths).await?;
    differences.is_incomplete |= further.is_incomplete;
    differences.rejected_files.extend(further.rejected_files);
    Ok(further.files.into_values().collect())
}

impl Tree {
    fn new(path: PathBuf, position: Position, verified_files: Option<VerifiedFiles>) -> Self {
        Self {
            path,
            position,
            id_filter: None,
            link_parents: Vec::new(),
            is_secondary: false,
            verified_files,
        }
    }
}

impl Walker<'_, '_> {
    async fn visit_given_file(&mut self, path: &Path, position: &Position) -> Result<()> {
        let metadata = path.metadata();
        if self.session.options.skip && is_special_file(&metadata) {
            return self.skip_special_file(path, position);
        }
        match metadata {
            Ok(_)
                if path.file_name().and_then(|name| name.to_str()).is_some_and(is_marker_name) => {}
            Ok(metadata) => {
                let (directory, is_link) = (Rc::new(position.clone()), path.is_symlink());
                self.visit_file(path.to_owned(), directory, &metadata, is_link, Vec::new()).await?;
            }
            Err(error) => self.record_read_error(path, &error.into()),
        }
        Ok(())
    }

    /// Records a link without a target, a pipe or a device like an empty file.
    fn skip_special_file(&mut self, path: &Path, position: &Position) -> Result<()> {
        let mut file =
            self.describe_file(path, Rc::new(position.clone()), &path.symlink_metadata()?);
        match check_names(&file) {
            Ok(()) => {
                file.set_hash(hash_bytes(std::io::empty())?);
                self.comparison.differences.files.insert(file.source.clone(), file);
            }
            Err(error) => self.session.report.record_failure(path, &error),
        }
        Ok(())
    }

    async fn visit_queued_trees(&mut self) -> Result<()> {
        let mut visited = HashSet::new();
        while let Some(tree) = self.queue.pop_front() {
            if visited.insert(Vec::from_iter(tree.position.iter_sources().cloned())) {
                self.start_tree(&tree);
                self.visit_directory(&tree, &digest_path(&tree.position.source)).await?;
            }
        }
        Ok(())
    }

    fn start_tree(&mut self, tree: &Tree) {
        let (source, id_filter) = (tree.position.source.clone(), tree.id_filter.clone());
        let path_digest = digest_path(&source);
        self.verified_files =
            tree.verified_files.filter(|_| !self.session.report.is_second_listing);
        self.listing_depth = path_digest.len();
        self.cursor = EntryCursor::new(self.session.gateway, path_digest.clone());
        self.comparison.differences.trees.push(ListedTree { source, path_digest, id_filter });
    }

    /// Finds all files missing of each drive that was under a listed directory, and is nowhere now.
    async fn visit_missing_drives(&mut self) -> Result<()> {
        loop {
            let trees = &self.comparison.differences.trees;
            let is_listed =
                |source: &String| trees.iter().any(|tree| source.starts_with(&tree.source));
            let registry = &self.session.registry;
            let is_missing = |drive: &&Drive| {
                drive.parent_sources.iter().any(is_listed)
                    && !is_listed(&drive.name)
                    && registry.find_root(drive).is_none()
            };
            let Some(drive) = registry.iter_drives().find(is_missing) else { return Ok(()) };
            let position = Position { source: drive.name.clone(), ..Position::default() };
            self.start_tree(&Tree::new(PathBuf::new(), position, None));
            self.skip_entries(|_| true, true).await?;
        }
    }

    fn record_read_error(&mut self, path: &Path, error: &anyhow::Error) {
        self.comparison.differences.record_read_error(self.session, path, error);
    }

    /// Passes the next entries whose paths satisfy `predicate`.
    async fn skip_entries(
        &mut self,
        predicate: impl Fn(&[u64]) -> bool,
        are_missing: bool,
    ) -> Result<()> {
        while let Some(entry) = self.cursor.pop_entry_if(|key| predicate(&key.path)).await? {
            let is_relocated = |path: &PathDigest| {
                path.len() > self.listing_depth && entry.key.path.starts_with(path)
            };
            if are_missing && !self.relocated_paths.iter().any(is_relocated) {
                self.comparison.differences.add_missing_entry(entry);
            }
        }
        Ok(())
    }

    /// Passes the entries of the file `path_digest`, and tells whether any entry is under that path.
    async fn has_entries_under(&mut self, path_digest: &[u64]) -> Result<bool> {
        self.skip_entries(|path| path == path_digest, true).await?;
        let next = self.cursor.peek_entry().await?;
        Ok(next.is_some_and(|entry| entry.key.path.starts_with(path_digest)))
    }

    /// Consumes the entries under `path_digest`, which is that of `tree`.
    async fn visit_directory(&mut self, tree: &Tree, path_digest: &[u64]) -> Result<()> {
        let outer_depth = std::mem::replace(&mut self.min_recorded_depth, usize::MAX);
        let subtree_count = self.unrecorded_subtrees.len();
        let registry = &mut self.session.registry;
        if registry.get_drive(&tree.position.source).is_some() {
            registry.listed_drives.insert(tree.position.source.clone());
        }
        self.visit_children(tree, path_digest).await?;
        if self.min_recorded_depth == usize::MAX {
            self.unrecorded_subtrees.splice(subtree_count.., [path_digest.to_vec()]);
        } else if self.min_recorded_depth > path_digest.len() {
            self.comparison.differences.new_directories.paths.insert(path_digest.to_vec());
        }
        self.min_recorded_depth = self.min_recorded_depth.min(outer_depth);
        Ok(())
    }

    async fn visit_children(&mut self, tree: &Tree, path_digest: &[u64]) -> Result<()> {
        let children = match list_children(&tree.path) {
            Ok(children) => children,
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            Err(error) => {
                self.record_read_error(&tree.path, &error.into());
                return self.skip_entries(|path| path.starts_with(path_digest), false).await;
            }
        };
        let (directory, mut siblings) = (Rc::new(tree.position.clone()), SiblingLabels::default());
        for (name_digest, child) in children {
            let child_digest = &[path_digest, &[name_digest]].concat()[..];
            self.skip_entries(|path| path < child_digest, true).await?;
            let path = child.path();
            let is_link = child.file_type().is_ok_and(|file_type| file_type.is_symlink());
            let metadata = if is_link { path.metadata() } else { child.metadata() };
            let is_directory = metadata.as_ref().is_ok_and(Metadata::is_dir);
            let mut entries = Vec::new();
            while !is_directory
                && let Some(entry) =
                    self.cursor.pop_entry_if(|key| key.path == child_digest).await?
            {
                entries.push(entry);
            }
            match metadata {
                Err(error) if error.kind() == ErrorKind::NotFound && !is_link => {
                    let differences = &mut self.comparison.differences;
                    entries.into_iter().for_each(|entry| differences.add_missing_entry(entry));
                }
                // Entries under the path show that the link has led to a directory since its skip.
                _ if is_special_file(&metadata)
                    && is_skipped(&entries)
                    && !self.has_entries_under(child_digest).await? =>
                {
                    self.session.report.record_outcome(&path, Outcome::PreviouslyDeleted);
                }
                Ok(_) if is_directory => {
                    Box::pin(self.visit_subdirectory(tree, path, child_digest, is_link)).await?;
                }
                Ok(metadata) => {
                    siblings.add_file(&entries);
                    for entry in entries.iter().filter(|entry| is_file_expected(&entry.state)) {
                        self.min_recorded_depth =
                            self.min_recorded_depth.min(get_depth(&entry.state));
                    }
                    if !tree.is_secondary || entries.iter().any(|entry| entry.has_document) {
                        self.visit_file(path, directory.clone(), &metadata, is_link, entries)
                            .await?;
                    }
                }
                Err(error) => {
                    let advice = match is_link {
                        true => format!(
                            "; mount the link's target, remove the link, or run `sealdex add {} --skip`",
                            quote_path(&path)
                        ),
                        false => String::new(),
                    };
                    self.record_read_error(&path, &anyhow!("{error}{advice}"));
                    self.skip_entries(|path| path.starts_with(child_digest), false).await?;
                }
            }
        }
        if siblings.get_sample_key().is_some() {
            self.comparison.differences.sibling_labels.insert(directory.source.clone(), siblings);
        }
        self.skip_entries(|path| path.starts_with(path_digest), true).await
    }

    async fn visit_subdirectory(
        &mut self,
        parent: &Tree,
        path: PathBuf,
        path_digest: &[u64],
        is_link: bool,
    ) -> Result<()> {
        if self.relocated_paths.iter().any(|relocated| relocated == path_digest) {
            self.skip_entries(|path| path.starts_with(path_digest), false).await?;
            // Its former mount point.
            if std::fs::read_dir(&path).is_ok_and(|mut children| children.next().is_none()) {
                return Ok(());
            }
        }
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let inherited = parent.position.join_name(&name);
        let mut tree = Tree { path, position: Position::default(), ..parent.clone() };
        if is_link {
            tree.link_parents.push(parent.position.canonical_path.clone());
            let target = tree.path.canonicalize().unwrap_or_default();
            if tree.link_parents.iter().any(|ancestor| ancestor.starts_with(&target)) {
                let error = "this link leads to a directory that contains it";
                self.session.report.record_failure(&tree.path, &error);
                return Ok(());
            }
        }
        if let Err(error) =
            self.resolve_tree(&parent.position, &mut tree, &inherited, is_link).await
        {
            self.record_read_error(&tree.path, &error);
            return self.skip_entries(|path| path.starts_with(path_digest), false).await;
        }
        if tree.position.source != inherited.source {
            let mut queued = tree.clone();
            if is_link {
                queued.id_filter = self.session.registry.build_id(&inherited.source);
            }
            self.queue.extend((!tree.is_secondary).then_some(queued));
            if !self.has_entries_under(path_digest).await? {
                return Ok(());
            }
            let canonical_path = tree.position.canonical_path.clone();
            let mut position = Position { canonical_path, ..inherited };
            position.add_aliases(&tree.position);
            tree = Tree { position, is_secondary: true, ..tree };
        }
        self.visit_directory(&tree, path_digest).await
    }

    /// Sets the position of `tree`. `inherited` is the one that it has without a marker or a link.
    async fn resolve_tree(
        &mut self,
        parent: &Position,
        tree: &mut Tree,
        inherited: &Position,
        is_link: bool,
    ) -> Result<()> {
        if tree.is_secondary {
            tree.position =
                Position { canonical_path: tree.path.canonicalize()?, ..inherited.clone() };
            return Ok(());
        }
        let registry = &mut self.session.registry;
        tree.position = resolve_child(registry, parent, &tree.path).await?;
        if is_link {
            register_link_target(registry, &mut tree.position, &tree.path).await?;
        }
        check_unmarked_drives(registry, &tree.position, 0).await?;
        let drive = registry.get_drive(&tree.position.source).filter(|drive| {
            drive.name != inherited.source
                && !drive.parent_sources.contains(&inherited.source)
                && (!is_link
                    || registry.build_id(&inherited.source).as_ref() == Some(&drive.id_prefix))
        });
        if let Some(mut drive) = drive.cloned() {
            drive.parent_sources.push(inherited.source.clone());
            registry.save_drive(drive).await?;
        }
        Ok(())
    }

    async fn visit_file(
        &mut self,
        path: PathBuf,
        directory: Rc<Position>,
        metadata: &Metadata,
        is_link: bool,
        entries: Vec<FileEntry>,
    ) -> Result<()> {
        if !metadata.is_file() {
            let error = format!(
                "not a regular file; move it off the drive, or run `sealdex add {} --skip`",
                quote_path(&path)
            );
            self.session.report.record_failure(&path, &error);
            return Ok(());
        }
        let mut file = self.describe_file(&path, directory, metadata);
        if let Err(error) = check_names(&file) {
            return self.reject_named_file(file, &error).await;
        }
        if is_link {
            let directory = (*file.directory).clone();
            match resolve_file_link(&mut self.session.registry, directory, &path).await {
                Ok(directory) => file.directory = Rc::new(directory),
                Err(error) => {
                    self.record_read_error(&path, &error);
                    return Ok(());
                }
            }
        }
        let is_large_container = file.length > MAX_CONTENT_BYTES && may_be_container(&path);
        let max_bytes = if is_large_container { MAX_CONTAINER_BYTES } else { MAX_CONTENT_BYTES };
        if file.length > max_bytes {
            let error = anyhow!("the file exceeds the limit of {max_bytes} bytes");
            self.session.report.record_failure(&path, &error);
            self.comparison.differences.rejected_files.push(file);
            return Ok(());
        }
        let is_verified =
            self.verified_files.is_some_and(|files| files.contains_name(file.get_name_digest()));
        let is_given = self.listing_depth == usize::MAX;
        self.comparison
            .add_file(self.session, ListedFile { file, entries, is_verified, is_given })
            .await
    }

    /// Fails a `file` whose path cannot be an ID. Its bytes show which vanished files it may be.
    async fn reject_named_file(
        &mut self,
        mut file: LocalFile,
        error: &anyhow::Error,
    ) -> Result<()> {
        let path = file.path.clone();
        match tokio::task::spawn_blocking(move || hash_file(&path)).await? {
            Ok(hash) => {
                file.set_hash(hash);
                self.session.report.record_failure(&file.path, error);
                let differences = &mut self.comparison.differences;
                differences.rejected_files.push(file);
                // No label was chosen for it, so it may be any protected file in an edited version.
                differences.depends_on_vanished_files = true;
            }
            Err(_) => self.record_read_error(&file.path, error),
        }
        Ok(())
    }

    /// The ID and the source are valid only if [`check_names`] passes.
    fn describe_file(
        &self,
        path: &Path,
        directory: Rc<Position>,
        metadata: &Metadata,
    ) -> LocalFile {
        let spelling = path.to_string_lossy();
        let source = directory.source.clone() + spelling.rsplit('/').next().unwrap_or_default();
        let id = self.session.registry.build_id(&source).filter(|_| directory.is_in_drive);
        let path_digest = digest_path(&source);
        LocalFile {
            state: build_file_state(metadata, self.listing_depth.min(path_digest.len())),
            path: path.to_owned(),
            length: metadata.len(),
            id: id.unwrap_or_else(|| spelling.into_owned()),
            source,
            path_digest,
            directory,
            ..LocalFile::default()
        }
    }
}

/// Whether the file at `path` begins like a mailbox or an archive.
pub(super) fn may_be_container(path: &Path) -> bool {
    read_head(path).is_ok_and(|head| sealdex_extract::may_be_container(&head, "", false))
}

fn check_names(LocalFile { path, id, source, .. }: &LocalFile) -> Result<()> {
    path.to_str().context("the path is not valid UTF-8, so it cannot be an ID; rename the file")?;
    ensure!(id.len() <= MAX_ID_BYTES, "its ID exceeds the limit of {MAX_ID_BYTES} bytes");
    ensure!(
        source.len() <= MAX_FILE_NAME_BYTES,
        "its source exceeds the limit of {MAX_FILE_NAME_BYTES} bytes"
    );
    Ok(())
}

/// Whether `metadata`, which follows links, is that of a link without a target, a pipe or a device.
fn is_special_file(metadata: &std::io::Result<Metadata>) -> bool {
    match metadata {
        Ok(metadata) => !metadata.is_file() && !metadata.is_dir(),
        Err(error) => error.kind() == ErrorKind::NotFound,
    }
}

/// Whether the `entries` of a path say that `--skip` has left it without a document.
fn is_skipped(entries: &[FileEntry]) -> bool {
    entries.iter().any(|entry| entry.state.status == FileStatus::Skipped)
        && entries.iter().all(|entry| !entry.has_document)
}

/// Returns the children of `directory` except its marker, sorted by the digests of their names.
fn list_children(directory: &Path) -> std::io::Result<Vec<(u64, std::fs::DirEntry)>> {
    let mut children = Vec::new();
    for child in std::fs::read_dir(directory)? {
        let child = child?;
        let name = child.file_name();
        if !is_marker_name(&name.to_string_lossy()) {
            children.push((hash_text(&name.to_string_lossy()), child));
        }
    }
    children.sort_unstable_by_key(|(name_digest, _)| *name_digest);
    Ok(children)
}
