//! The name of a set of servers that can fail together, such as a rack or a data centre.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::limits::MAX_ZONE_BYTES;

/// A validated name in lower case, so that two spellings cannot pass for two zones.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Zone(String);

/// A string that is not the name of a zone.
#[derive(Debug, thiserror::Error)]
#[error("zone {name:?} must have 1 to {MAX_ZONE_BYTES} ASCII letters, digits, '.', '-' or '_'")]
pub struct InvalidZone {
    pub name: String,
}

impl FromStr for Zone {
    type Err = InvalidZone;

    fn from_str(name: &str) -> Result<Self, InvalidZone> {
        let zone = name.trim().to_ascii_lowercase();
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
        if (1..=MAX_ZONE_BYTES).contains(&zone.len()) && zone.bytes().all(is_allowed) {
            return Ok(Self(zone));
        }
        Err(InvalidZone { name: name.into() })
    }
}

impl TryFrom<String> for Zone {
    type Error = InvalidZone;

    fn try_from(name: String) -> Result<Self, InvalidZone> {
        name.parse()
    }
}

impl fmt::Display for Zone {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}
