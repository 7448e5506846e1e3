//! Merges the entries of a backup into the directory.

use std::collections::{BTreeMap, BTreeSet};

use sealdex_client::{Attempt, Tombstone};

use super::directory::{Change, Directory, DirectoryStore};
use super::entry::{DirectoryEntry, DirectoryEntryId};
use super::person::Person;
use crate::error::ApiError;

/// What [`DirectoryStore::restore_entry`] did.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum RestoreOutcome {
    Added,
    /// The directory has an entry with the same ID and settings.
    Present,
    /// The directory has an entry with the same ID and other settings.
    Conflicting,
    /// An admin has removed the entry.
    Removed,
}

impl DirectoryStore {
    /// Adds `entry`. It replaces only an entry whose removal is among the backup's `tombstones`.
    pub async fn restore_entry(
        &self,
        entry: &DirectoryEntry,
        tombstones: &BTreeSet<Tombstone>,
        step: &Attempt,
    ) -> Result<RestoreOutcome, ApiError> {
        let mut outcome = RestoreOutcome::Added;
        let decide_change = |stored: Option<&DirectoryEntry>| {
            outcome = match stored.filter(|stored| !stored.is_removed_by(tombstones)) {
                Some(stored) if stored.has_same_settings(entry) => RestoreOutcome::Present,
                Some(_) => RestoreOutcome::Conflicting,
                None => RestoreOutcome::Added,
            };
            for tombstone in entry.iter_blocking_tombstones() {
                if outcome == RestoreOutcome::Added && step.has_tombstone(tombstone)? {
                    outcome = RestoreOutcome::Removed;
                }
            }
            let replacement = match outcome {
                RestoreOutcome::Added => Some(entry.clone()),
                _ => stored.and_then(|stored| stored.revoke_outdated_tokens(entry)),
            };
            Ok(replacement.map(|entry| Change::Restore(entry.into())))
        };
        self.modify_entry(&entry.get_id(), step, decide_change).await?;
        Ok(outcome)
    }

    /// Removes the entry `id` if its removal is among `tombstones`, which must be stored already.
    pub async fn restore_removal(
        &self,
        id: &DirectoryEntryId,
        tombstones: &BTreeSet<Tombstone>,
        step: &Attempt,
    ) -> Result<bool, ApiError> {
        let decide_change = |stored: Option<&DirectoryEntry>| {
            Ok(stored.filter(|stored| stored.is_removed_by(tombstones)).map(|_| Change::Remove))
        };
        self.modify_entry(id, step, decide_change).await
    }

    /// Adds `people`, or merges them with the stored ones. The backup's first holder of a name wins.
    /// Returns a warning for each person whose latest groups are unknown.
    pub async fn restore_people(
        &self,
        people: &[&Person],
        step: &Attempt,
    ) -> Result<Vec<String>, ApiError> {
        let mut warnings = BTreeSet::new();
        let mut owner_ids = BTreeMap::<&str, Vec<&str>>::new();
        for &person in people {
            let decide_change = |stored: Option<&DirectoryEntry>| {
                let stored = stored.and_then(DirectoryEntry::as_person);
                let merged = stored.map_or_else(|| person.clone(), |stored| stored.merge(person));
                if stored.is_some_and(|stored| stored.has_unordered_groups(person)) {
                    warnings.insert(format!(
                        "{:?} has other groups in the backup than in this cluster, and neither \
                         records when; {:?} apply until their next sign-in",
                        merged.name, merged.groups
                    ));
                }
                Ok((stored != Some(&merged)).then(|| build_person_change(merged)))
            };
            self.modify_entry(&DirectoryEntryId::Person(person.id.clone()), step, decide_change)
                .await?;
            for name in person.names.keys().filter(|name| person.owns_name(name)) {
                owner_ids.entry(name).or_default().push(&person.id);
            }
        }
        for (name, owner_ids) in owner_ids {
            let holder_ids = self.read_index(|index| {
                Vec::from_iter(index.find_people(name).into_iter().map(|holder| holder.id.clone()))
            })?;
            for id in holder_ids.into_iter().filter(|id| !owner_ids.contains(&id.as_str())) {
                let decide_change = |stored: Option<&DirectoryEntry>| {
                    let stored = stored.and_then(DirectoryEntry::as_person);
                    let owner = stored.filter(|stored| stored.names.get(name) == Some(&true));
                    Ok(owner.cloned().map(|mut person| {
                        person.names.insert(name.to_owned(), false);
                        build_person_change(person)
                    }))
                };
                self.modify_entry(&DirectoryEntryId::Person(id), step, decide_change).await?;
            }
        }
        Ok(warnings.into_iter().collect())
    }

    /// Applies the change that `decide_change` returns for the stored entry `id`, by compare-and-swap.
    async fn modify_entry(
        &self,
        id: &DirectoryEntryId,
        step: &Attempt,
        mut decide_change: impl FnMut(Option<&DirectoryEntry>) -> Result<Option<Change>, ApiError>,
    ) -> Result<bool, ApiError> {
        let encode_write = |directory: &Directory| {
            let stored = directory.index.entries.get(id).map(|stored| &**stored);
            match decide_change(stored)? {
                Some(change) => self.encode_change(directory, id, &change),
                None => Ok(None),
            }
        };
        self.write_bucket(&serde_json::to_vec(id).expect("an ID serializes"), step, encode_write)
            .await
    }
}

fn build_person_change(person: Person) -> Change {
    Change::Restore(DirectoryEntry::Person(person).into())
}
