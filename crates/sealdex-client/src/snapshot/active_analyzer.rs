//! The analyzer version that is active for all queries, walls and holds.
//!
//! A record has every term of the previous version too. So that version stays active while stored
//! documents are indexed again, and one command switches once none is left.

use sealdex_protocol::codec;
use sealdex_text::ANALYZER_VERSION;
use sealdex_text::previous_version::FIRST_ACTIVE_VERSION;

use crate::cluster::Cluster;
use crate::settings::get_setting;

/// Holds the active version. It is absent while that is [`FIRST_ACTIVE_VERSION`].
pub(crate) const ACTIVE_ANALYZER_SETTING: &str = "active-analyzer";

/// Returns the active version in the log's replica. It never decreases.
pub(crate) fn get_active_analyzer(cluster: &Cluster) -> u8 {
    match get_setting(cluster, ACTIVE_ANALYZER_SETTING) {
        Ok(None) => FIRST_ACTIVE_VERSION,
        // The latest version relies on no earlier analysis, so it is safe if the value is unreadable.
        Ok(Some(setting)) => codec::decode(&setting.value).unwrap_or(ANALYZER_VERSION),
        Err(_) => ANALYZER_VERSION,
    }
}
