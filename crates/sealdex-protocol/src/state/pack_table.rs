//! Maps addresses to packs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::pack::{Address, Pack};

/// A page has the packs that end in this many consecutive sessions.
const PAGE_SESSIONS: u64 = 4096;

/// The packs, each with one reference to its object. A clone shares the pages.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PackTable {
    /// Each is in ascending order, and none is empty.
    pages: BTreeMap<u64, Arc<Vec<Pack>>>,
    /// The sum of [`Pack::content_bytes`] over all packs that were ever uploaded.
    pub uploaded_bytes: u64,
    /// The same sum over all packs that have replaced others.
    pub copied_bytes: u64,
}

impl PackTable {
    /// Iterates over all packs in ascending order.
    pub fn iter_packs(&self) -> impl Iterator<Item = &Pack> {
        self.pages.values().flat_map(|page| page.iter())
    }

    /// Returns the sum of [`Pack::content_bytes`]. Visits every pack.
    pub fn count_stored_bytes(&self) -> u64 {
        self.iter_packs().map(|pack| pack.content_bytes).sum()
    }

    /// Iterates over the packs whose intervals overlap `interval`, in ascending order.
    pub fn iter_overlapping(&self, interval: Range<Address>) -> impl Iterator<Item = &Pack> {
        let Range { start, end } = interval;
        let pages = self.pages.range(get_page_number(start)..).map(|(_, page)| page);
        pages
            .flat_map(move |page| &page[page.partition_point(|pack| pack.interval.end <= start)..])
            .take_while(move |pack| pack.interval.start < end)
    }

    /// Whether `interval` begins with a pack and ends with one.
    pub fn has_bounds(&self, interval: &Range<Address>) -> bool {
        let mut packs = self.iter_overlapping(interval.clone()).peekable();
        packs.peek().is_some_and(|first| first.interval.start == interval.start)
            && packs.last().is_some_and(|last| last.interval.end == interval.end)
    }

    /// `pack` must overlap no other.
    pub(super) fn insert_pack(&mut self, pack: Pack) {
        let page = Arc::make_mut(self.pages.entry(get_page_number(pack.interval.end)).or_default());
        page.insert(page.partition_point(|other| other.interval.end < pack.interval.end), pack);
    }

    /// Removes and returns the packs that end in `interval`.
    pub(super) fn remove_packs(&mut self, interval: &Range<Address>) -> Vec<Pack> {
        let mut removed = Vec::new();
        let numbers = get_page_number(interval.start)..=get_page_number(interval.end);
        let emptied = self.pages.extract_if(numbers, |_, page| {
            let [start, end] = [interval.start, interval.end]
                .map(|bound| page.partition_point(|pack| pack.interval.end <= bound));
            removed.extend(Arc::make_mut(page).drain(start..end));
            page.is_empty()
        });
        emptied.for_each(drop);
        removed
    }
}

fn get_page_number(address: Address) -> u64 {
    address.session.0 / PAGE_SESSIONS
}
