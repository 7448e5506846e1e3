//! Keeps the rounds that parts have started beside their coordinator's barrier.
//!
//! The replies depend only on the plan and the segments, so they hold for any snapshot with those.

use std::collections::hash_map::Entry;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::HashMap;
use itertools::equal;
use parking_lot::Mutex;
use sealdex_protocol::{RunId, SegmentId};
use tokio::time::{Instant, sleep};

use super::part_queue::PendingPart;
use super::plan::SearchPlan;
use crate::snapshot::CatalogView;

/// A part that no search has claimed is dropped after this long, or at most twice that.
pub(super) const PREFETCH_LIFETIME: Duration = Duration::from_secs(1);

/// No prefetch starts while the unclaimed parts have more bytes.
const MAX_PREFETCHED_BYTES: usize = 64 << 20;
/// The memory of a part besides its replies.
const PART_BYTES: usize = 8 << 10;

pub(super) struct StartedPart {
    pub catalog: Arc<CatalogView>,
    pub plan: Arc<SearchPlan>,
    pub outcome: PendingPart,
}

/// By the ID of the coordinator's plan.
#[derive(Default)]
pub(super) struct PrefetchedParts(Mutex<HashMap<u128, (Instant, StartedPart)>>);

fn iter_segments(catalog: &CatalogView) -> impl Iterator<Item = (RunId, SegmentId)> {
    catalog.runs.iter().map(|view| (view.run.id, view.run.segment.id))
}

impl PrefetchedParts {
    /// Whether more parts may start.
    pub fn has_capacity(&self) -> bool {
        let parts = self.0.lock();
        let sizes = parts.values().map(|(_, part)| part.plan.reply_bytes.load(Ordering::Relaxed));
        PART_BYTES * parts.len() + sizes.sum::<usize>() < MAX_PREFETCHED_BYTES
    }

    pub fn insert_part(&self, plan_id: u128, part: StartedPart) {
        self.0.lock().insert(plan_id, (Instant::now(), part));
    }

    /// Returns the part of `plan_id`, if it has exactly the runs of `catalog`, in their order.
    pub fn take_part(&self, plan_id: u128, catalog: &CatalogView) -> Option<StartedPart> {
        let mut parts = self.0.lock();
        let Entry::Occupied(entry) = parts.entry(plan_id) else { return None };
        equal(iter_segments(&entry.get().1.catalog), iter_segments(catalog))
            .then(|| entry.remove().1)
    }

    pub async fn remove_expired(parts: Weak<Self>) {
        while let Some(parts) = parts.upgrade() {
            parts.0.lock().retain(|_, (start_time, _)| start_time.elapsed() < PREFETCH_LIFETIME);
            sleep(PREFETCH_LIFETIME).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use sealdex_scheme::keys::{Keys, MasterKey};
    use sealdex_scheme::search::Formula;
    use tokio::sync::oneshot;

    use super::*;
    use crate::search::dispatch::PendingOutcomes;
    use crate::search::scope::Scope;

    #[test]
    fn unclaimed_replies_stop_further_prefetches() {
        let keys = &Keys::new(&MasterKey::from_bytes([1; 32]), [0; 16]);
        let (parts, catalog) = (PrefetchedParts::default(), Arc::<CatalogView>::default());
        let plan = SearchPlan::new(keys, Formula::All(Vec::new()), Scope::ALL, &catalog);
        let batch = PendingOutcomes(oneshot::channel().1);
        let outcome = PendingPart { outcome: oneshot::channel().1, batch };
        parts.insert_part(1, StartedPart { catalog: catalog.clone(), plan: plan.clone(), outcome });
        assert!(parts.has_capacity());
        plan.reply_bytes.store(MAX_PREFETCHED_BYTES, Ordering::Relaxed);
        assert!(!parts.has_capacity());
        assert!(parts.take_part(1, &catalog).is_some() && parts.has_capacity());
    }
}
