//! What the cluster's settings add to the options of extraction.

use std::sync::Arc;

use sealdex_client::Client;
use sealdex_extract::ExtractOptions;

/// Makes `options` use the cluster's time zone. If that is stale or unreadable, `redating` corrects it.
pub(crate) fn attach_time_zone(options: ExtractOptions, client: Client) -> ExtractOptions {
    let get_time_zone = Arc::new(move || client.get_time_zone().ok().flatten().unwrap_or_default());
    ExtractOptions { get_time_zone, ..options }
}
