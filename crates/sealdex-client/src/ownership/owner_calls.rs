//! Chooses the owners for a call that an update can do without.

use std::collections::BTreeMap;
use std::time::Duration;

use sealdex_protocol::KeyFingerprint;

use crate::snapshot::{RunView, Snapshots};

/// After this long the other owner is asked, and then the update reads the record instead.
pub(crate) const OWNER_CALL_TIMEOUT: Duration = Duration::from_secs(if cfg!(test) { 5 } else { 1 });

/// Groups foreign `runs` by the owner to ask in `attempt`, and omits those without a reachable one.
pub(crate) fn group_by_owner<'a>(
    snapshots: &Snapshots,
    runs: Vec<&'a RunView>,
    attempt: usize,
) -> BTreeMap<KeyFingerprint, Vec<&'a RunView>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for view in runs {
        let mut owners = snapshots.list_owners(&view.run);
        owners.retain(|&owner| snapshots.routing.is_reachable(owner));
        // The owner of a failed attempt may have become the last.
        if let Some(&owner) = owners.get(attempt).or(owners.last()) {
            groups.entry(owner).or_default().push(view);
        }
    }
    groups
}
