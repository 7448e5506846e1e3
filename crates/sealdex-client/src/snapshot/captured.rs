//! A snapshot that searches can read after later updates have applied.

use std::sync::Arc;

use fixedbitset::FixedBitSet;

use super::advance::Snapshot;
use super::catalog::CatalogView;
use super::date_stamps::UpdatedDates;
use super::tail::CapturedTail;
use super::tail_texts::TailTexts;
use crate::cluster::SessionGuard;

/// All documents at one log index. See [`Client::pin_snapshot`](crate::Client::pin_snapshot).
pub struct CapturedSnapshot {
    pub(crate) index: u64,
    pub(crate) operation_count: u64,
    pub(crate) catalog: Arc<CatalogView>,
    pub(crate) hidden: Arc<Vec<Arc<FixedBitSet>>>,
    pub(crate) tail: CapturedTail,
    pub(crate) tail_texts: TailTexts,
    pub(crate) tail_dates: UpdatedDates,
    /// A scan that makes the servers keep the records and contents.
    pub(crate) session: Option<Arc<SessionGuard>>,
}

impl CapturedSnapshot {
    pub(crate) fn new(snapshot: &Snapshot) -> Self {
        Self {
            index: snapshot.index,
            operation_count: snapshot.operation_count,
            catalog: snapshot.catalog.clone(),
            hidden: snapshot.hidden.clone(),
            tail: snapshot.tail.capture_indexes(),
            tail_texts: snapshot.tail.texts.clone(),
            tail_dates: snapshot.tail.dates.clone(),
            session: None,
        }
    }
}

impl std::fmt::Debug for CapturedSnapshot {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Snapshot").field("index", &self.index).finish_non_exhaustive()
    }
}
