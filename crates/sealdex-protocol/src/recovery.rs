//! The evidence on which a restarted server resumes. See `docs/internals/consistency.md`.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{EntryId, KeyFingerprint, ServerAddress};

/// A random number of one server process. A report that repeats it was created after that start.
pub type Challenge = u64;

/// What a client knows to be committed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HeadReport {
    /// The server then supports no leader whose log lacks this entry.
    pub entry: EntryId,
    /// Increases when an admin accepts a loss of updates, which voids the heads of lower generations.
    pub generation: u64,
    /// The sender's certificate, if `entry` covers every update that its holder has acknowledged.
    pub witness: Option<KeyFingerprint>,
    /// Those of the receiver's last reply. The sender read `entry` after it had received them.
    pub challenges: Vec<Challenge>,
    /// The server learns those members that its own log lacks.
    pub members: Vec<ServerAddress>,
}

/// Why a server takes no part in the log although its disk looks intact.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RecoveryWait {
    /// No majority answers. `servers` are the voters that do not.
    Majority { servers: Vec<u16> },
    /// It needs answers from all `servers`, or from all `gateways` unless that list is empty.
    Evidence { servers: Vec<u16>, gateways: Vec<KeyFingerprint> },
    /// A gateway has seen an entry that no answering server has. One of `servers` may have it.
    MissingEntry { servers: Vec<u16> },
    /// It has applied the commands up to `index`, and the leader lacks some of them.
    LeaderLacksCommands { index: u64 },
}

impl RecoveryWait {
    /// Returns the numbers of the servers whose return can end the wait.
    pub fn get_servers(&self) -> &[u16] {
        match self {
            Self::Majority { servers }
            | Self::Evidence { servers, .. }
            | Self::MissingEntry { servers } => servers,
            Self::LeaderLacksCommands { .. } => &[],
        }
    }

    /// Returns the gateways whose reports together end the wait.
    pub fn get_gateways(&self) -> &[KeyFingerprint] {
        match self {
            Self::Evidence { gateways, .. } => gateways,
            _ => &[],
        }
    }
}

/// Completes a sentence whose subject is the server.
impl fmt::Display for RecoveryWait {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let servers = format_list("server", self.get_servers());
        match self {
            Self::Majority { .. } => {
                write!(formatter, "waits for a majority, and has no answer from {servers}")
            }
            Self::Evidence { gateways, .. } => {
                write!(formatter, "cannot rule out that its disk is old, and waits for {servers}")?;
                if !gateways.is_empty() {
                    write!(formatter, ", or for the head of {}", format_list("gateway", gateways))?;
                }
                Ok(())
            }
            Self::MissingEntry { servers } if servers.is_empty() => {
                write!(formatter, "lacks updates that a gateway has seen, like every other server")
            }
            Self::MissingEntry { .. } => {
                write!(formatter, "lacks updates that a gateway has seen, and waits for {servers}")
            }
            Self::LeaderLacksCommands { index } => write!(
                formatter,
                "refuses the leader, which lacks commands that it has applied up to index {index}"
            ),
        }
    }
}

fn format_list(noun: &str, items: &[impl ToString]) -> String {
    let suffix = if items.len() == 1 { "" } else { "s" };
    format!("{noun}{suffix} {}", Vec::from_iter(items.iter().map(ToString::to_string)).join(", "))
}
