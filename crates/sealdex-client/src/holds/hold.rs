//! One hold, and the formats in which the table of holds and backups store it.
//!
//! A document that is waiting to be indexed again counts as covered if a search for the hold's
//! query would wait for it. It stays covered if it no longer matches afterwards, as `U. S. C.` may
//! no longer match `NOT USC`. A search for the hold's query then does not list it, and a put over
//! it gets 409 even with the same content.
//!
//! A hold covers what a search for its query finds, and what the query meant when it was placed:
//!
//! | A hold of | Covers |
//! |---|---|
//! | The first four releases | only labels for `subject:`, `cc:`, `bcc:` and `has:ocr`. With a nested proximity, also a text that nearly matches in very many ways |
//! | The first three releases | also its later meanings: with a lower-case `or`, `not` or `to` as the operator, and with both spellings of a form such as `a OR b AND NOT c` or `client:Acme Corp`. If those differ, `hold list` warns and the API sets `has_two_meanings` |

use sealdex_protocol::codec;
use sealdex_text::ANALYZER_VERSION;
use sealdex_text::query::{Grammar, Query, parse_hold_coverage, parse_stored_query};
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::tombstones::Tombstone;

/// Ends the name of a restored hold or wall, if another one had its name.
pub const RESTORED_SUFFIX: &str = " (restored)";
const FORMAT_VERSION: u8 = 4;

/// Protects every document that matches a query, now or later.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hold {
    /// Unique in the cluster.
    pub name: String,
    /// As it was typed.
    pub query: String,
    /// The user who placed the hold.
    pub created_by: String,
    /// When it was placed, in RFC 3339.
    pub created_at: String,
    /// The grammar that `query` was written in, and is always read by.
    pub grammar: Grammar,
    /// The analyzer's version when it was placed. A later analysis takes no document out of the hold.
    pub analyzer_version: u8,
}

/// Has the current grammar and analyzer.
impl Default for Hold {
    fn default() -> Self {
        Self::from_fields(Default::default(), Grammar::default(), ANALYZER_VERSION)
    }
}

/// The first four fields of a [`Hold`], which are all of format 1.
pub type Format1Hold = [String; 4];
/// A hold of format 2 or 3. The flag of format 2 decodes as [`Grammar::V3`] or [`Grammar::V2`].
pub type Format3Hold = (Format1Hold, Grammar);

impl From<Format1Hold> for Hold {
    fn from(fields: Format1Hold) -> Self {
        (fields, Grammar::V2).into()
    }
}

impl From<Format3Hold> for Hold {
    fn from((fields, grammar): Format3Hold) -> Self {
        // Until format 4, the grammar and the analyzer changed together.
        let analyzer_version = match grammar {
            Grammar::V2 => 2,
            Grammar::V3 => 3,
            _ => 4,
        };
        Self::from_fields(fields, grammar, analyzer_version)
    }
}

impl Hold {
    fn from_fields(fields: Format1Hold, grammar: Grammar, analyzer_version: u8) -> Self {
        let [name, query, created_by, created_at] = fields;
        Self { name, query, created_by, created_at, grammar, analyzer_version }
    }

    /// Whether `query` meant something else when the hold was placed, so that it covers both meanings.
    pub fn has_two_meanings(&self) -> bool {
        parse_stored_query(&self.query, self.grammar).is_ok_and(|meanings| meanings.len() > 1)
    }

    /// Whether documents may have matched it by the terms of an earlier analyzer.
    pub(super) fn has_earlier_analyzer(&self) -> bool {
        self.analyzer_version < ANALYZER_VERSION
    }

    /// Returns what the release of this hold records.
    pub fn get_tombstone(&self) -> Tombstone {
        let name = self.name.trim_end_matches(RESTORED_SUFFIX);
        Tombstone::new("hold", &(name, &self.query, &self.created_at))
    }

    pub(super) fn parse_query(&self) -> Result<Query> {
        let refuse = |reason| Error::from_input("query", reason);
        let query = parse_hold_coverage(&self.query, self.grammar);
        let query = query.map_err(|error| refuse(format!("is invalid: {error}")))?;
        match query.is_bounded() {
            true => Ok(query),
            false => Err(refuse("needs a term that is not excluded".into())),
        }
    }
}

pub(super) fn encode_holds(holds: &[Hold]) -> Vec<u8> {
    codec::encode(&(FORMAT_VERSION, holds))
}

pub(super) fn decode_holds(bytes: &[u8]) -> Result<Vec<Hold>> {
    fn convert_holds(holds: Vec<impl Into<Hold>>) -> Vec<Hold> {
        holds.into_iter().map(Into::into).collect()
    }
    match bytes {
        [1, holds @ ..] => Ok(convert_holds(codec::decode::<Vec<Format1Hold>>(holds)?)),
        [2 | 3, holds @ ..] => Ok(convert_holds(codec::decode::<Vec<Format3Hold>>(holds)?)),
        [FORMAT_VERSION, holds @ ..] => Ok(codec::decode(holds)?),
        _ => {
            let format = bytes.first().unwrap_or(&0);
            let reason = format!(
                "the holds have format {format}, but this release reads formats 1 to {FORMAT_VERSION}"
            );
            Err(Error::Corrupt { reason })
        }
    }
}
