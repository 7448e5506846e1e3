//! Derives rights from an API key, from people's groups, and from walls.

use sealdex_api::access::{ApiKeyDescription, Group, Permission, Scope};
use sealdex_client::{KeywordSet, Restriction};

use super::entry::{DirectoryEntryId, normalize_name};
use super::index::{DirectoryIndex, iter_person_groups};
use super::person::Person;
use super::walls::WallSubject;

/// Has only the rights that `key` and all of `people` have.
pub(super) struct Principal<'a> {
    pub index: &'a DirectoryIndex,
    pub key: Option<&'a ApiKeyDescription>,
    /// Who signed in, or everyone who has had the name of the key's person.
    pub people: Vec<&'a Person>,
}

impl<'a> Principal<'a> {
    pub fn from_key(index: &'a DirectoryIndex, key: &'a ApiKeyDescription) -> Self {
        let people = key.person.as_ref().map(|name| index.find_people(name)).unwrap_or_default();
        Self { index, key: Some(key), people }
    }

    /// Adds grants and walls to `restriction`, or returns the reason for refusing `permission`.
    pub fn resolve_rights(
        &self,
        mut restriction: Restriction,
        permission: Permission,
    ) -> Result<Restriction, String> {
        if let Some(person) = self.key.and_then(|key| key.person.as_ref())
            && self.people.is_empty()
            && self.index.entries.contains_key(&DirectoryEntryId::SignOn)
        {
            return Err(format!(
                "the groups of this API key's person {person:?} are unknown until they sign in once"
            ));
        }
        if !self.has_permission(permission) {
            let noun = if permission == Permission::Export { "permission" } else { "scope" };
            let key = self.key.filter(|_| !self.has_key_permission(permission));
            let name = key.map_or_else(|| &self.people[0].name, |key| &key.name);
            let permission = serde_json::json!(permission);
            return Err(format!(
                "this request needs the {noun} {permission}, which {name:?} lacks"
            ));
        }
        // Only the groups that have the permission grant documents, so that reading everything
        // through one group does not widen the writes of another.
        let groups = Vec::from_iter(self.iter_permitting_groups(permission));
        let scopes = groups.iter().map(|(group, _)| group.scope);
        let is_monitor = match self.key {
            Some(key) => key.scope == Scope::Monitor,
            None => scopes.clone().any(|scope| scope == Scope::Monitor),
        };
        if is_monitor {
            return Ok(restriction);
        }
        if !groups.iter().any(|(group, _)| group.all_documents) {
            groups.iter().for_each(|&(_, grant)| restriction.add_granted(grant.clone()));
        }
        self.apply_walls(&mut restriction);
        if permission == Permission::Write && !self.has_permission(Permission::Admin) {
            restriction.protect_labels(&self.index.walls.labels);
        }
        Ok(restriction)
    }

    pub fn apply_walls(&self, restriction: &mut Restriction) {
        let key_name = self.key.map(|key| normalize_name(&key.name));
        let holder = self.key.and_then(|key| key.person.as_ref()).or(key_name.as_ref());
        let names = self.people.iter().flat_map(|person| person.iter_names()).chain(holder);
        let mut exception_names = names.map(String::as_str).collect::<Vec<_>>();
        let mut names = self.index.list_walled_names(&self.people);
        names.extend(holder.map(String::as_str));
        exception_names.retain(|name| self.people.iter().all(|person| person.owns_name(name)));
        let subject = WallSubject {
            names: names.into_iter().chain(key_name.as_deref()).collect(),
            exception_names,
            groups: self.people.iter().copied().flat_map(iter_person_groups).collect(),
        };
        self.index.walls.apply_walls(&subject, restriction);
    }

    /// Returns the groups that all of `people` have.
    pub fn iter_groups(&self) -> impl Iterator<Item = &'a String> {
        let groups = self.people.iter().take(1).flat_map(|&person| &person.groups);
        groups.filter(|group| self.people[1..].iter().all(|other| other.groups.contains(group)))
    }

    fn iter_permitting_groups(
        &self,
        permission: Permission,
    ) -> impl Iterator<Item = (&'a Group, &'a KeywordSet)> {
        let groups = self.iter_groups().filter_map(|name| self.index.find_group(name));
        groups.filter(move |(group, _)| includes_permission(group.scope, group.export, permission))
    }

    fn has_permission(&self, permission: Permission) -> bool {
        self.has_key_permission(permission)
            && (self.people.is_empty() || self.iter_permitting_groups(permission).next().is_some())
    }

    fn has_key_permission(&self, permission: Permission) -> bool {
        self.key
            .is_none_or(|key| includes_permission(key.scope, key.export != Some(false), permission))
    }
}

fn includes_permission(scope: Scope, can_export: bool, permission: Permission) -> bool {
    match permission {
        Permission::Monitor => true,
        Permission::Read => scope != Scope::Monitor,
        Permission::Export => scope != Scope::Monitor && can_export,
        Permission::Write => matches!(scope, Scope::Write | Scope::Admin),
        Permission::Admin => scope == Scope::Admin,
    }
}
