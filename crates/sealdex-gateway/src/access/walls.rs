//! The walls, indexed by the names in them. Finding a caller's walls visits no other wall.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use sealdex_api::access::Wall;
use sealdex_client::{KeywordSet, QUARANTINE_LABEL, Restriction, SharedSets, WallLabels};

use super::entry::StoredWall;

/// Maps a name to the names or IDs of the entries that have it.
#[derive(Default)]
pub(super) struct NameIndex(HashMap<String, Vec<Arc<str>>>);

impl NameIndex {
    pub fn insert_entry(&mut self, names: impl IntoIterator<Item: AsRef<str>>, entry: &str) {
        let entry = Arc::<str>::from(entry);
        for name in names {
            self.0.entry(name.as_ref().to_owned()).or_default().push(entry.clone());
        }
    }

    pub fn remove_entry(&mut self, names: impl IntoIterator<Item: AsRef<str>>, entry: &str) {
        for name in names {
            let Some(entries) = self.0.get_mut(name.as_ref()) else { continue };
            entries.retain(|other| **other != *entry);
            if entries.is_empty() {
                self.0.remove(name.as_ref());
            }
        }
    }

    pub fn contains_name(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    pub fn find_entries(&self, names: &[&str]) -> BTreeSet<&str> {
        names.iter().filter_map(|&name| self.0.get(name)).flatten().map(Arc::as_ref).collect()
    }
}

/// The normalized names by which walls refer to one caller.
#[derive(Default)]
pub(super) struct WallSubject<'a> {
    pub names: Vec<&'a str>,
    /// Those of `names` for which an exception applies.
    pub exception_names: Vec<&'a str>,
    /// From [`iter_group_spellings`].
    pub groups: Vec<&'a str>,
}

/// Denies [`QUARANTINE_LABEL`].
struct QuarantineSet(KeywordSet);

impl Default for QuarantineSet {
    fn default() -> Self {
        Self(KeywordSet::parse_allowed(vec![QUARANTINE_LABEL.to_owned()]))
    }
}

#[derive(Default)]
pub(super) struct WallIndex {
    quarantine: QuarantineSet,
    pub labels: WallLabels,
    sets: BTreeMap<String, KeywordSet>,
    by_person: NameIndex,
    by_group: NameIndex,
    by_exception: NameIndex,
    /// The ascending names of the walls for everyone, and their sets in the same order.
    shared_names: Vec<String>,
    shared_sets: Arc<SharedSets>,
    is_shared_outdated: bool,
}

impl WallIndex {
    /// Replaces the wall `old` with `new`, which has the same name. `None` stands for no wall.
    pub fn replace_wall(&mut self, old: Option<&StoredWall>, new: Option<&StoredWall>) {
        let had_walls = !self.sets.is_empty();
        let old_set = old.and_then(|StoredWall { settings: wall, .. }| {
            self.by_person.remove_entry(&wall.people, &wall.name);
            self.by_group.remove_entry(iter_wall_groups(wall), &wall.name);
            self.by_exception.remove_entry(&wall.except, &wall.name);
            if let Ok(index) = self.shared_names.binary_search(&wall.name) {
                self.shared_names.remove(index);
            }
            self.sets.remove(&wall.name)
        });
        let new_set = new.map(|stored @ StoredWall { settings: wall, .. }| {
            self.by_person.insert_entry(&wall.people, &wall.name);
            self.by_group.insert_entry(iter_wall_groups(wall), &wall.name);
            self.by_exception.insert_entry(&wall.except, &wall.name);
            if wall.everyone {
                let index = self.shared_names.partition_point(|name| *name < wall.name);
                self.shared_names.insert(index, wall.name.clone());
            }
            let set = stored.parse_denied();
            self.sets.insert(wall.name.clone(), set.clone());
            set
        });
        self.labels.replace_wall(old_set.as_ref(), new_set.as_ref());
        // Without a wall, writers stay exempt from reading the versions that they replace.
        let (quarantine, has_walls) = (&self.quarantine.0, !self.sets.is_empty());
        if had_walls != has_walls {
            self.labels
                .replace_wall(had_walls.then_some(quarantine), has_walls.then_some(quarantine));
        }
        self.is_shared_outdated |= old.into_iter().chain(new).any(|wall| wall.settings.everyone);
    }

    /// Must follow a series of calls of [`Self::replace_wall`].
    pub fn update_shared_sets(&mut self) {
        if std::mem::take(&mut self.is_shared_outdated) {
            let sets: Vec<_> =
                self.shared_names.iter().map(|name| self.sets[name].clone()).collect();
            // Callers whose rule is unchanged keep the former list, so an equal one is not replaced.
            if sets != self.shared_sets.get_sets() {
                self.shared_sets = SharedSets::new(sets).into();
            }
        }
    }

    /// Adds the walls of `subject` to `restriction`, and the quarantine if that denies anything.
    pub fn apply_walls(&self, subject: &WallSubject, restriction: &mut Restriction) {
        let exceptions = self.by_exception.find_entries(&subject.exception_names);
        let mut names = self.by_person.find_entries(&subject.names);
        names.extend(self.by_group.find_entries(&subject.groups).difference(&exceptions));
        for name in names {
            restriction.add_denied(self.sets[name].clone());
        }
        let find_index =
            |name: &str| self.shared_names.binary_search_by(|other| other.as_str().cmp(name)).ok();
        let exempt_indexes = exceptions.into_iter().filter_map(find_index).collect();
        restriction.set_shared_denied(&self.shared_sets, exempt_indexes);
        if restriction.iter_denied_sets().next().is_some() {
            restriction.add_denied(self.quarantine.0.clone());
        }
    }
}

pub(super) fn iter_wall_groups(wall: &Wall) -> impl Iterator<Item = &str> {
    wall.groups.iter().map(|group| group.trim_start_matches('/'))
}

/// Returns the names by which a wall may refer to `group`. For Keycloak's path `/a/b`, these are
/// `a/b`, its parent `a`, and `b`.
pub(super) fn iter_group_spellings(group: &str) -> impl Iterator<Item = &str> {
    let path = group.trim_start_matches('/');
    let is_nested = group.starts_with('/') && path.contains('/');
    let parents = path.match_indices('/').map(|(index, _)| &path[..index]);
    is_nested.then(|| parents.chain(path.split('/').skip(1))).into_iter().flatten().chain([path])
}
