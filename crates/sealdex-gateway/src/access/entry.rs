//! The entries of the directory, and their validation.

use std::collections::BTreeSet;
use std::time::SystemTime;

use sealdex_api::access::{ApiKeyDescription, Group, Scope, SignOnSettings, Wall};
use sealdex_client::{KeywordSet, Tombstone};
use sealdex_text::query::Grammar;
use sealdex_text::query::may_have_lost_symbols;
use serde::{Deserialize, Serialize};

use super::api_key::{Salt, SecretHash, derive_api_key, generate_api_key, hash_secret};
use super::person::Person;
use super::rule::{RuleGrammar, normalize_rule, normalize_single_keywords};
use crate::error::ApiError;
use crate::limits::MAX_NAME_BYTES;

/// Stored as JSON in the directory and in backups, so a new field needs a default.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum DirectoryEntry {
    Wall(StoredWall),
    Group(Created<Group>),
    Person(Person),
    ApiKey {
        description: ApiKeyDescription,
        #[serde(with = "hex")]
        secret_hash: SecretHash,
        /// Set if the key was created with an idempotency key. See [`derive_api_key`].
        #[serde(default, skip_serializing_if = "Option::is_none")]
        salt: Option<Salt>,
        #[serde(flatten)]
        grammar: RuleGrammar,
    },
    SignOn {
        settings: SignOnSettings,
        /// Authenticates the tokens of people who signed in under these settings.
        #[serde(with = "hex")]
        token_key: [u8; 32],
        /// When an admin last signed everyone out by setting the provider. Formats 1 to 3 lack this.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        key_time: Option<SystemTime>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        creation_id: Option<CreationId>,
        /// The issuers that `settings` have replaced, under which people may have other IDs.
        #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
        former_issuers: BTreeSet<String>,
    },
    Rule(Created<sealdex_api::DirectoryRule>),
}

/// A wall with the grammar of its keywords.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredWall {
    #[serde(flatten)]
    pub settings: Wall,
    #[serde(flatten)]
    grammar: RuleGrammar,
}

impl StoredWall {
    pub fn parse_denied(&self) -> KeywordSet {
        KeywordSet::parse_denied(self.settings.deny.clone(), self.grammar.into())
    }
}

/// Tells an entry from an earlier or later one with its name. It is random, and an edit keeps it.
/// Entries of formats 1 to 3 have none.
type CreationId = u64;

/// Settings with the ID of their creation.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Created<T> {
    #[serde(flatten)]
    pub settings: T,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    creation_id: Option<CreationId>,
}

impl<T> From<T> for Created<T> {
    fn from(settings: T) -> Self {
        Self { settings, creation_id: None }
    }
}

/// What limits access sorts first, so that a restore adds it before anything that gives access.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(crate) enum DirectoryEntryId {
    Wall(String),
    Person(String),
    SignOn,
    /// The name is in lower case.
    Group(String),
    ApiKey(String),
    Rule(String),
}

/// An API key in format 1 of the key table and of backups.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Format1Key {
    name: String,
    scope: Scope,
    require: Vec<String>,
    deny: Vec<String>,
    secret_hash: SecretHash,
}

impl From<Format1Key> for DirectoryEntry {
    fn from(Format1Key { name, scope, require, deny, secret_hash }: Format1Key) -> Self {
        let description = ApiKeyDescription {
            name,
            scope,
            require,
            deny,
            person: None,
            expires: None,
            export: None,
        };
        Self::ApiKey { description, secret_hash, salt: None, grammar: RuleGrammar::default() }
    }
}

impl DirectoryEntry {
    /// Returns a new API key and its secret.
    pub fn create_api_key(
        mut description: ApiKeyDescription,
        seed: Option<&str>,
    ) -> Result<(Self, String), ApiError> {
        check_name("name", &description.name)?;
        if !description.name.starts_with(char::is_alphanumeric) {
            return Err(ApiError::invalid_input("name must start with a letter or a digit"));
        }
        normalize_names("person", description.person.as_mut_slice())?;
        let grammar = normalize_rule(&mut description.require, &mut description.deny)?;
        let has_rule = !description.require.is_empty() || !description.deny.is_empty();
        if description.scope == Scope::Monitor && (has_rule || description.export == Some(true)) {
            let message =
                "scope monitor cannot have require, deny or export, as it reads no documents";
            return Err(ApiError::invalid_input(message));
        }
        if description.scope == Scope::Admin && has_rule {
            let message = "scope admin cannot have require or deny, as it can create other keys";
            return Err(ApiError::invalid_input(message));
        }
        if let Some(expires) = &mut description.expires {
            let time = parse_expiry(expires)?;
            if time <= SystemTime::now() {
                return Err(ApiError::invalid_input(format!("expires is {expires}, in the past")));
            }
            *expires = humantime::format_rfc3339_seconds(time).to_string();
        }
        let salt = rand::random();
        let secret = seed.map_or_else(generate_api_key, |key| derive_api_key(&salt, key));
        let secret_hash = hash_secret(secret.as_bytes());
        Ok((Self::ApiKey { description, secret_hash, salt: seed.and(Some(salt)), grammar }, secret))
    }

    /// Returns the secret of this API key, if a request with `seed` created it.
    pub fn recover_secret(&self, seed: &str) -> Option<String> {
        let Self::ApiKey { secret_hash, salt: Some(salt), .. } = self else { return None };
        let secret = derive_api_key(salt, seed);
        (hash_secret(secret.as_bytes()) == *secret_hash).then_some(secret)
    }

    pub fn from_group(mut group: Group) -> Result<Self, ApiError> {
        normalize_names("name", std::slice::from_mut(&mut group.name))?;
        if group.scope != Scope::Monitor && group.all_documents != group.grant.is_empty() {
            return Err(ApiError::invalid_input("a group needs either grant or all_documents"));
        }
        if group.scope == Scope::Admin && !group.all_documents {
            return Err(ApiError::invalid_input(
                "scope admin needs all_documents, as it can edit groups",
            ));
        }
        normalize_single_keywords("grant", &mut group.grant)?;
        Ok(Self::Group(group.into()))
    }

    pub fn from_wall(mut wall: Wall) -> Result<Self, ApiError> {
        check_name("name", &wall.name)?;
        normalize_names("people", &mut wall.people)?;
        normalize_names("groups", &mut wall.groups)?;
        normalize_names("except", &mut wall.except)?;
        if wall.deny.is_empty()
            || !wall.everyone && wall.people.is_empty() && wall.groups.is_empty()
        {
            return Err(ApiError::invalid_input(
                "a wall needs deny, and one of people, groups and everyone",
            ));
        }
        if let Some(name) = wall.people.iter().find(|name| name.contains([',', ';', '|', '*', '<']))
        {
            return Err(ApiError::invalid_input(format!(
                "people has {name:?}; give each name as in `whoami`, separately"
            )));
        }
        if let Some(name) = wall.people.iter().find(|name| wall.except.contains(name)) {
            return Err(ApiError::invalid_input(format!("{name:?} is in both people and except")));
        }
        let grammar = normalize_rule(&mut [], &mut wall.deny)?;
        Ok(Self::Wall(StoredWall { settings: wall, grammar }))
    }

    pub fn as_wall(&self) -> Option<&Wall> {
        self.as_stored_wall().map(|wall| &wall.settings)
    }

    /// Returns each keyword that a wall or an API key denies, with its grammar.
    pub fn list_denied_keywords(&self) -> Vec<(String, Grammar)> {
        let (keywords, &grammar) = match self {
            Self::Wall(wall) => (&wall.settings.deny, &wall.grammar),
            Self::ApiKey { description, grammar, .. } => (&description.deny, grammar),
            _ => return Vec::new(),
        };
        keywords.iter().map(|keyword| (keyword.clone(), grammar.into())).collect()
    }

    pub fn as_stored_wall(&self) -> Option<&StoredWall> {
        if let Self::Wall(wall) = self { Some(wall) } else { None }
    }

    pub fn as_person(&self) -> Option<&Person> {
        if let Self::Person(person) = self { Some(person) } else { None }
    }

    /// Returns this entry as a new creation, or as an edit of `previous`.
    pub fn assign_creation_id(mut self, previous: Option<&Self>) -> Self {
        if let Self::Group(Created { creation_id, .. })
        | Self::Rule(Created { creation_id, .. })
        | Self::SignOn { creation_id, .. } = &mut self
        {
            *creation_id = previous.map_or_else(|| Some(rand::random()), Self::get_creation_id);
        }
        self
    }

    /// Removes what cluster version 10 does not know. No rule hides less for that.
    pub fn remove_version_11_fields(&mut self) {
        if let Self::Wall(StoredWall { grammar, .. }) | Self::ApiKey { grammar, .. } = self {
            grammar.assume_lost_symbols();
        } else if let Self::SignOn { former_issuers, .. } = self {
            former_issuers.clear();
        }
    }

    /// Returns this edit of `previous`, with what the walls need to know of that.
    pub fn inherit_history(mut self, previous: Option<&Self>) -> Self {
        match (&mut self, previous) {
            (
                Self::SignOn { settings, former_issuers, .. },
                Some(Self::SignOn { settings: replaced, former_issuers: earlier, .. }),
            ) => {
                former_issuers.extend(earlier.iter().chain([&replaced.issuer]).cloned());
                former_issuers.remove(&settings.issuer);
            }
            // The edit may have copied `falcontm` from the list of walls.
            (Self::Wall(wall), Some(Self::Wall(replaced)))
                if Grammar::from(replaced.grammar) != Grammar::V6 =>
            {
                let mut kept =
                    wall.settings.deny.iter().filter(|next| replaced.settings.deny.contains(next));
                if kept.any(|keyword| may_have_lost_symbols(keyword)) {
                    wall.grammar.assume_lost_symbols();
                }
            }
            _ => {}
        }
        self
    }

    fn get_creation_id(&self) -> Option<CreationId> {
        match self {
            Self::Group(Created { creation_id, .. })
            | Self::Rule(Created { creation_id, .. })
            | Self::SignOn { creation_id, .. } => *creation_id,
            _ => None,
        }
    }

    /// Returns this entry for a backup. What an earlier release stored without a time is that
    /// release's last state, so it gets the earliest time and replaces what its backups installed.
    pub fn add_missing_times(mut self) -> Self {
        if let Self::Person(Person { profile_time: time, .. })
        | Self::SignOn { key_time: time, .. } = &mut self
        {
            time.get_or_insert(SystemTime::UNIX_EPOCH);
        }
        self
    }

    /// Returns this provider with a new token key, if the cluster of `restored` may have revoked
    /// the tokens of the current one.
    pub fn revoke_outdated_tokens(&self, restored: &Self) -> Option<Self> {
        let mut revoked = self.clone();
        let (
            Self::SignOn { token_key, key_time, .. },
            Self::SignOn { token_key: restored_key, key_time: restored_time, .. },
        ) = (&mut revoked, restored)
        else {
            return None;
        };
        if token_key == restored_key || key_time.is_some() && *key_time >= *restored_time {
            return None;
        }
        // If the order is wrong, the restored key would revive tokens.
        (*token_key, *key_time) = (rand::random(), *restored_time);
        Some(revoked)
    }

    /// Whether `other` differs at most in its creation and its token key.
    pub fn has_same_settings(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::SignOn { settings, .. }, Self::SignOn { settings: other, .. }) => {
                settings == other
            }
            _ => self.clone().assign_creation_id(Some(other)) == *other,
        }
    }

    /// Returns what the removal of this entry records, if the entry can give access.
    pub fn get_tombstone(&self) -> Option<Tombstone> {
        match self {
            Self::ApiKey { secret_hash, .. } => Some(Tombstone::new("API key", secret_hash)),
            Self::Wall(_) | Self::Person(_) => None,
            _ => Some(Tombstone::new("creation", &(self.get_id(), self.get_creation_id()))),
        }
    }

    /// Returns what a release without creation IDs recorded for the removal of this entry, or of any
    /// other with its name.
    fn get_name_tombstone(&self) -> Option<Tombstone> {
        match self {
            _ if self.get_creation_id().is_some() => None,
            Self::Group(group) => Some(Tombstone::new("group", &group.settings.name)),
            Self::SignOn { .. } => Some(Tombstone::new("sign-on", &())),
            _ => None,
        }
    }

    /// Returns the tombstones that keep a restore from adding this entry.
    pub fn iter_blocking_tombstones(&self) -> impl Iterator<Item = Tombstone> {
        self.get_tombstone().into_iter().chain(self.get_name_tombstone())
    }

    /// Whether `tombstones` record the removal of exactly this entry. Without a creation ID, the
    /// tombstone may be that of another cluster's entry with the same name.
    pub fn is_removed_by(&self, tombstones: &BTreeSet<Tombstone>) -> bool {
        (matches!(self, Self::ApiKey { .. }) || self.get_creation_id().is_some())
            && self.get_tombstone().is_some_and(|tombstone| tombstones.contains(&tombstone))
    }

    pub fn get_id(&self) -> DirectoryEntryId {
        match self {
            Self::Wall(wall) => DirectoryEntryId::Wall(wall.settings.name.clone()),
            Self::Group(group) => DirectoryEntryId::Group(group.settings.name.clone()),
            Self::ApiKey { description, .. } => DirectoryEntryId::ApiKey(description.name.clone()),
            Self::Person(person) => DirectoryEntryId::Person(person.id.clone()),
            Self::Rule(rule) => DirectoryEntryId::Rule(rule.settings.id.clone()),
            Self::SignOn { .. } => DirectoryEntryId::SignOn,
        }
    }
}

impl std::fmt::Display for DirectoryEntryId {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Self::Wall(name) => write!(formatter, "wall with the name {name:?}"),
            Self::Group(name) => write!(formatter, "group with the name {name:?}"),
            Self::ApiKey(name) => write!(formatter, "API key with the name {name:?}"),
            Self::Person(id) => write!(formatter, "person with the ID {id:?}"),
            Self::Rule(id) => write!(formatter, "directory rule with the ID {id:?}"),
            Self::SignOn => formatter.write_str("sign-on provider"),
        }
    }
}

/// Returns the form in which the names of people and groups are compared.
pub(crate) fn normalize_name(name: &str) -> String {
    name.trim().to_lowercase()
}

/// Parses a time in UTC. A date means its start.
pub(super) fn parse_expiry(text: &str) -> Result<SystemTime, ApiError> {
    const SECONDS_BYTES: usize = "YYYY-MM-DDTHH:MM:SS".len();
    // The library ignores some of what follows the seconds, such as an offset after a fraction.
    let (seconds, mut zone) = text.split_at_checked(SECONDS_BYTES).unwrap_or((text, ""));
    let is_digit = |next: char| next.is_ascii_digit();
    if let Some(fraction) = zone.strip_prefix('.').filter(|rest| rest.starts_with(is_digit)) {
        zone = fraction.trim_start_matches(is_digit);
    }
    let time = humantime::parse_rfc3339_weak(seconds)
        .or_else(|_| humantime::parse_rfc3339_weak(&format!("{seconds} 00:00:00")));
    let is_valid = ["", "Z", "+00:00"].contains(&zone) && !seconds.contains('.');
    time.ok().filter(|_| is_valid).ok_or_else(|| {
        ApiError::invalid_input(
            "expires must be in UTC, such as 2027-06-30 or 2027-06-30T17:00:00Z",
        )
    })
}

fn normalize_names(field: &str, names: &mut [String]) -> Result<(), ApiError> {
    names.iter_mut().try_for_each(|name| {
        *name = normalize_name(name);
        check_name(field, name)
    })
}

fn check_name(field: &str, name: &str) -> Result<(), ApiError> {
    if name.len() > MAX_NAME_BYTES {
        return Err(ApiError::too_large(field, MAX_NAME_BYTES));
    }
    if name.is_empty() || name.contains(char::is_control) {
        return Err(ApiError::invalid_input(format!(
            "{field} must not be empty or have control characters"
        )));
    }
    Ok(())
}
