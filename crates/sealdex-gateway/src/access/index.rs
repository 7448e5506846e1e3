//! The entries of the directory, with the tables that resolve a caller. Each is parsed once.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, OnceLock};

use sealdex_api::access::{Group, SignOnSettings, Wall};
use sealdex_client::{KeywordSet, Restriction};

use super::api_key::SecretHash;
use super::entry::{Created, DirectoryEntry, DirectoryEntryId, normalize_name};
use super::person::{Person, Profile};
use super::rule::count_range_terms;
use super::token::TokenClaims;
use super::walls::{NameIndex, WallIndex, iter_group_spellings, iter_wall_groups};

#[derive(Default)]
pub(crate) struct DirectoryIndex {
    pub(super) entries: BTreeMap<DirectoryEntryId, Arc<DirectoryEntry>>,
    pub(super) keys_by_secret: HashMap<SecretHash, IndexedKey>,
    pub(super) walls: WallIndex,
    /// Derives from the master key in use.
    pub(super) epoch_secret: [u8; 32],
    /// The sum of [`count_entry_range_terms`] over `entries`.
    pub(super) range_term_count: usize,
    grants: HashMap<String, KeywordSet>,
    keys_by_name: NameIndex,
    people_by_name: NameIndex,
    people_by_group: NameIndex,
}

pub(super) struct IndexedKey {
    pub entry: Arc<DirectoryEntry>,
    /// The key's own `require` and `deny`.
    pub restriction: OnceLock<sealdex_client::Result<Restriction>>,
}

impl DirectoryIndex {
    /// Adds, replaces or, if `new` is `None`, removes the entry `id`.
    pub(super) fn replace_entry(
        &mut self,
        id: DirectoryEntryId,
        new: Option<&Arc<DirectoryEntry>>,
    ) {
        let old = match new {
            Some(new) => self.entries.insert(id, new.clone()),
            None => self.entries.remove(&id),
        };
        let [old_wall, new_wall] = [old.as_ref(), new].map(|entry| entry?.as_stored_wall());
        self.walls.replace_wall(old_wall, new_wall);
        if let Some(old) = &old {
            self.remove_from_tables(old);
            self.range_term_count -= count_entry_range_terms(old);
        }
        if let Some(new) = new {
            self.add_to_tables(new);
            self.range_term_count += count_entry_range_terms(new);
        }
    }

    fn add_to_tables(&mut self, entry: &Arc<DirectoryEntry>) {
        match &**entry {
            DirectoryEntry::ApiKey { description: key, secret_hash, .. } => {
                let names = key.person.clone().into_iter().chain([normalize_name(&key.name)]);
                self.keys_by_name.insert_entry(names, &key.name);
                let key = IndexedKey { entry: entry.clone(), restriction: OnceLock::new() };
                self.keys_by_secret.insert(*secret_hash, key);
            }
            DirectoryEntry::Group(Created { settings: group, .. }) => {
                self.grants
                    .insert(group.name.clone(), KeywordSet::parse_allowed(group.grant.clone()));
            }
            DirectoryEntry::Person(person) => {
                self.people_by_name.insert_entry(person.iter_names(), &person.id);
                self.people_by_group.insert_entry(iter_person_groups(person), &person.id);
            }
            DirectoryEntry::Wall(_) | DirectoryEntry::SignOn { .. } | DirectoryEntry::Rule(_) => {}
        }
    }

    fn remove_from_tables(&mut self, entry: &DirectoryEntry) {
        match entry {
            DirectoryEntry::ApiKey { description: key, secret_hash, .. } => {
                let names = key.person.clone().into_iter().chain([normalize_name(&key.name)]);
                self.keys_by_name.remove_entry(names, &key.name);
                self.keys_by_secret.remove(secret_hash);
            }
            DirectoryEntry::Group(group) => _ = self.grants.remove(&group.settings.name),
            DirectoryEntry::Person(person) => {
                self.people_by_name.remove_entry(person.iter_names(), &person.id);
                self.people_by_group.remove_entry(iter_person_groups(person), &person.id);
            }
            DirectoryEntry::Wall(_) | DirectoryEntry::SignOn { .. } | DirectoryEntry::Rule(_) => {}
        }
    }

    /// Returns the group that the provider calls `name`. Keycloak writes a top-level one as `/name`.
    pub(super) fn find_group(&self, name: &str) -> Option<(&Group, &KeywordSet)> {
        let found = self.grants.get_key_value(name);
        let (name, grant) = found.or_else(|| self.grants.get_key_value(name.strip_prefix('/')?))?;
        match &**self.entries.get(&DirectoryEntryId::Group(name.clone()))? {
            DirectoryEntry::Group(group) => Some((&group.settings, grant)),
            _ => None,
        }
    }

    pub fn get_person(&self, id: &str) -> Option<&Person> {
        self.entries.get(&DirectoryEntryId::Person(id.to_owned()))?.as_person()
    }

    /// Returns everyone who has signed in under the normalized `name`, or has it as their ID.
    pub fn find_people(&self, name: &str) -> Vec<&Person> {
        let ids = self.people_by_name.find_entries(&[name]);
        ids.into_iter().filter_map(|id| self.get_person(id)).collect()
    }

    /// Returns the entry of the person who signs in with `profile`.
    pub fn build_person(&self, profile: &Profile) -> Person {
        // Even under another issuer or client, nothing shows that two subjects are one person.
        let is_name_free = self.find_people(&profile.name).is_empty();
        let previous = self.get_person(&profile.compute_person_id());
        let mut person = Person::from_profile(previous, profile, is_name_free);
        if let Some(DirectoryEntry::SignOn { former_issuers, .. }) =
            self.entries.get(&DirectoryEntryId::SignOn).map(Arc::as_ref)
        {
            let ids = former_issuers.iter().map(|issuer| profile.compute_id_under(issuer));
            person
                .names
                .extend(ids.filter(|id| self.get_person(id).is_some()).map(|id| (id, false)));
        }
        person
    }

    /// Returns the names and IDs whose walls apply to `people`: their own, and those of everyone who
    /// has shared a name with them. Another issuer or client gives the same person another ID.
    pub(super) fn list_walled_names<'a>(&'a self, people: &[&'a Person]) -> BTreeSet<&'a str> {
        let (mut names, mut pending) = (BTreeSet::new(), people.to_vec());
        while let Some(person) = pending.pop() {
            let added = person.iter_names().filter(|name| names.insert(name.as_str()));
            pending.extend(added.flat_map(|name| self.find_people(name)));
        }
        names
    }

    /// Returns the sign-on settings and the key of their tokens. A replaced master key decrypts the
    /// stored `token_key`, so that alone must not authenticate a token.
    pub(super) fn get_sign_on(&self) -> Option<(&SignOnSettings, [u8; 32])> {
        match &**self.entries.get(&DirectoryEntryId::SignOn)? {
            DirectoryEntry::SignOn { settings, token_key, .. } => {
                Some((settings, blake3::keyed_hash(&self.epoch_secret, token_key).into()))
            }
            _ => None,
        }
    }

    /// Returns the holder and the claims of a sign-in `token` that is authentic and not revoked.
    pub(super) fn verify_token(&self, token: &[u8]) -> Option<(&Person, TokenClaims)> {
        let claims = TokenClaims::decode_token(token, &self.get_sign_on()?.1)?;
        let person = self.get_person(&claims.person_id)?;
        (!person.is_token_revoked(&claims)).then_some((person, claims))
    }

    /// Describes each name in `wall` that matches no API key and nobody who has signed in, and each
    /// exception whose name several people have had.
    pub fn list_wall_warnings(&self, wall: &Wall) -> Vec<String> {
        let people = wall.people.iter().chain(&wall.except).filter(|name| {
            !self.people_by_name.contains_name(name) && !self.keys_by_name.contains_name(name)
        });
        let people =
            people.map(|name| format!("{name:?}, but no API key and no sign-in has had that name"));
        let groups =
            iter_wall_groups(wall).filter(|name| !self.people_by_group.contains_name(name));
        let groups = groups.map(|name| format!("the group {name:?}, but no member has signed in"));
        let shared = wall.except.iter().filter_map(|name| {
            let holders = Some(self.find_people(name)).filter(|holders| holders.len() > 1)?;
            let owners = holders.iter().filter(|holder| holder.owns_name(name));
            let ids = Vec::from_iter(owners.map(|owner| &owner.id));
            Some(format!(
                "{name:?}, which several people have had; the exception applies to the IDs {ids:?}"
            ))
        });
        people
            .chain(groups)
            .chain(shared)
            .map(|text| format!("the wall {:?} names {text}", wall.name))
            .collect()
    }
}

pub(super) fn iter_person_groups(person: &Person) -> impl Iterator<Item = &str> {
    person.groups.iter().flat_map(|group| iter_group_spellings(group))
}

/// Returns the number of terms to which the ranges in `deny` of a wall or an API key expand.
pub(super) fn count_entry_range_terms(entry: &DirectoryEntry) -> usize {
    let deny = match entry {
        DirectoryEntry::Wall(wall) => &wall.settings.deny,
        DirectoryEntry::ApiKey { description, .. } => &description.deny,
        _ => return 0,
    };
    deny.iter().map(|keyword| count_range_terms(keyword)).sum()
}
