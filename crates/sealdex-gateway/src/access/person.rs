//! What the directory stores of a person who has signed in.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use super::token::TokenClaims;
use crate::limits::{MAX_REVOKED_SESSIONS, REVOKED_SESSION_RETENTION};

/// What the identity provider said at one sign-in. Names are normalized.
pub(crate) struct Profile {
    pub issuer: String,
    pub subject: String,
    pub name: String,
    pub groups: Vec<String>,
}

impl Profile {
    pub fn compute_person_id(&self) -> String {
        self.compute_id_under(&self.issuer)
    }

    /// Returns the ID that the subject has if `issuer` issues it.
    pub fn compute_id_under(&self, issuer: &str) -> String {
        let identity = postcard::to_stdvec(&(issuer, &self.subject)).expect("it serializes");
        hex::encode(&blake3::hash(&identity).as_bytes()[..16])
    }
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Person {
    /// A hash of the issuer and the subject.
    pub id: String,
    /// The name and the groups at the latest sign-in.
    pub name: String,
    pub groups: Vec<String>,
    /// When a sign-in last changed `name` or `groups`. Formats 1 to 3 lack this, until the next
    /// sign-in. See also [`super::DirectoryEntry::add_missing_times`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) profile_time: Option<SystemTime>,
    /// Every name so far, and whether this person was its first holder. The ID of the same subject
    /// under a former issuer is such a name.
    pub names: BTreeMap<String, bool>,
    token_generation: u64,
    /// When the last token of each revoked session of this generation expires, by session ID.
    revoked_sessions: BTreeMap<u64, SystemTime>,
}

impl Person {
    /// Returns `previous` after a sign-in with `profile`.
    pub fn from_profile(previous: Option<&Self>, profile: &Profile, is_name_free: bool) -> Self {
        let mut person = Self {
            id: profile.compute_person_id(),
            name: profile.name.clone(),
            groups: profile.groups.clone(),
            ..previous.cloned().unwrap_or_default()
        };
        if previous != Some(&person) || !person.has_sign_in_time() {
            person.profile_time = Some(SystemTime::now());
        }
        person.names.entry(profile.name.clone()).or_insert(is_name_free);
        person
    }

    fn has_sign_in_time(&self) -> bool {
        self.profile_time > Some(SystemTime::UNIX_EPOCH)
    }

    /// Whether `other` has other groups, and neither records when it got them.
    pub fn has_unordered_groups(&self, other: &Self) -> bool {
        self.groups != other.groups && !self.has_sign_in_time() && !other.has_sign_in_time()
    }

    /// Returns this person with the names and sign-outs of `restored`, and the later profile.
    pub fn merge(&self, restored: &Self) -> Self {
        let mut merged = self.clone();
        if restored.profile_time > self.profile_time {
            merged.profile_time = restored.profile_time;
            merged.name = restored.name.clone();
            merged.groups = restored.groups.clone();
        }
        for (name, is_owned) in &restored.names {
            *merged.names.entry(name.clone()).or_insert(true) &= is_owned;
        }
        if restored.token_generation > self.token_generation {
            merged.token_generation = restored.token_generation;
            merged.revoked_sessions.clear();
        }
        if restored.token_generation == merged.token_generation {
            for (&session_id, &expiry) in &restored.revoked_sessions {
                if expiry + REVOKED_SESSION_RETENTION > SystemTime::now() {
                    merged.revoke_session(session_id, expiry);
                }
            }
        }
        merged
    }

    /// Returns the names by which walls and API keys refer to this person.
    pub fn iter_names(&self) -> impl Iterator<Item = &String> {
        self.names.keys().chain([&self.id])
    }

    /// Whether an exception for `name` applies. It does not pass to a later holder of the name.
    pub fn owns_name(&self, name: &str) -> bool {
        self.id == name || self.names.get(name) == Some(&true)
    }

    /// Continues this person's session among the browser's `sessions`, unless it was revoked.
    pub fn create_claims<'a>(
        &self,
        lifetime: Duration,
        mut sessions: impl Iterator<Item = &'a TokenClaims>,
    ) -> TokenClaims {
        let session =
            sessions.find(|claims| claims.person_id == self.id && !self.is_token_revoked(claims));
        TokenClaims {
            person_id: self.id.clone(),
            generation: self.token_generation,
            session_id: session.map_or_else(rand::random, |claims| claims.session_id),
            expiry: SystemTime::now() + lifetime,
        }
    }

    pub fn is_token_revoked(&self, claims: &TokenClaims) -> bool {
        claims.generation != self.token_generation
            || self.revoked_sessions.contains_key(&claims.session_id)
    }

    pub fn revoke_session(&mut self, session_id: u64, expiry: SystemTime) {
        let now = SystemTime::now();
        self.revoked_sessions.retain(|_, expiry| *expiry + REVOKED_SESSION_RETENTION > now);
        self.revoked_sessions.entry(session_id).or_insert(expiry);
        if self.revoked_sessions.len() > MAX_REVOKED_SESSIONS {
            self.revoke_all_tokens();
        }
    }

    pub fn revoke_all_tokens(&mut self) {
        self.token_generation += 1;
        self.revoked_sessions.clear();
    }
}
