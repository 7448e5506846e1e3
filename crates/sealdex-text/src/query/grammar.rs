//! The versions of the query language.
//!
//! The lexer, the parser and the lowering of operands are frozen at [`Grammar::V4`], because stored
//! holds and rules depend on them. A later grammar is a list of [`Extension`]s, each of which widens
//! single operands. A new refusal or a fix belongs to no grammar, but to the
//! [dialect](super::dialect) of searches, whose meaning holds and rules [cover too](super::coverage).

use serde::{Deserialize, Serialize};

use super::character_wildcard::add_character_wildcards;
use super::extensions::{Extension, add_finer_labels, add_mail_fields};

/// The version of the query language that a stored query was written in. Holds store the index of
/// the variant, and access rules its name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Grammar {
    /// That of the third release.
    V3,
    /// That of the first two releases.
    V2,
    /// That of the fourth release, and of the access rules of every release until then.
    V4,
    /// It adds `subject:`, `cc:`, `bcc:`, `has:ocr`, `?`, `NOT w/5`, and decimals and periods in ranges.
    #[default]
    V5,
    /// [`Self::V5`], for an access rule whose keywords have lost no symbol to normalizing. It is never
    /// serialized.
    #[serde(skip)]
    V6,
}

impl Grammar {
    pub(super) fn list_extensions(self) -> &'static [Extension<'static>] {
        match self {
            Self::V2 | Self::V3 | Self::V4 => &[],
            Self::V5 | Self::V6 => &[&add_finer_labels, &add_mail_fields, &add_character_wildcards],
        }
    }

    pub(super) fn has_mail_fields(self) -> bool {
        matches!(self, Self::V5 | Self::V6)
    }

    /// Whether `name:` is a field, in any letter case.
    pub(super) fn has_field(self, name: &str) -> bool {
        ["from", "to", "name", "date"].iter().any(|field| name.eq_ignore_ascii_case(field))
            || self.has_mail_fields() && super::extensions::get_mail_field(name).is_some()
    }
}
