//! The catalogs that the readers of one client reference. See [`super::read_leases`].

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use sealdex_protocol::ObjectId;
use sealdex_protocol::catalog::{Catalog, ObjectLayout};
use sealdex_protocol::read_lease::{
    LeasedCatalog, MAX_LEASED_CATALOGS, READ_LEASE_TIMEOUT, ReadLease,
};
use sealdex_protocol::state::{ClusterState, ObjectTable};
use tokio::time::Instant;

/// Makes the servers keep the runs and the contents of `catalog` until it is dropped.
pub struct CatalogPin {
    /// The pinned catalog.
    pub catalog: Arc<Catalog>,
    /// The last log index at which the replica was seen to have `catalog`, and when.
    last_seen: Mutex<(u64, Instant)>,
}

/// The pins of one client, and what it knows about those of all.
#[derive(Default)]
pub(super) struct Pins {
    /// Oldest first.
    pins: Vec<Weak<CatalogPin>>,
    /// The last observed state's index, catalog and objects.
    observed: (u64, Arc<Catalog>, ObjectTable),
    /// The objects of replaced runs, each with the catalog versions that listed it.
    replaced_layouts: HashMap<ObjectId, (Range<u64>, Arc<ObjectLayout>)>,
    /// The catalog versions that were replaced within [`READ_LEASE_TIMEOUT`], and when.
    recent_versions: VecDeque<(u64, Instant)>,
    /// By server number, the versions that its leases covered at the last renewal.
    pub leased_versions: HashMap<u16, Vec<Range<u64>>>,
}

impl Pins {
    fn iter_pins(&self) -> impl DoubleEndedIterator<Item = Arc<CatalogPin>> {
        self.pins.iter().filter_map(Weak::upgrade)
    }

    /// Records the layouts that `state` has dropped, and returns the pin of its catalog, if any.
    pub fn observe_state(&mut self, state: &ClusterState) -> Option<Arc<CatalogPin>> {
        let now = Instant::now();
        let (index, catalog, objects) = &self.observed;
        if catalog.version != state.catalog.version {
            let kept = HashSet::from_iter(state.catalog.runs.iter().map(|run| run.id));
            for run in catalog.runs.iter().filter(|run| !kept.contains(&run.id)) {
                self.replaced_layouts.extend(run.descriptor.objects.iter().filter_map(|&id| {
                    Some((id, (run.version..state.catalog.version, objects.get_layout(id)?)))
                }));
            }
            self.recent_versions.push_back((catalog.version, now));
        }
        if *index != state.index {
            self.observed = (state.index, state.catalog.clone(), state.objects.clone());
        }
        let pin = self.iter_pins().next_back();
        let pin = pin.filter(|pin| Arc::ptr_eq(&pin.catalog, &state.catalog))?;
        *pin.last_seen.lock() = (state.index, now);
        Some(pin)
    }

    /// Returns a pin of the catalog of `state`.
    pub fn pin_catalog(&mut self, state: &ClusterState) -> Arc<CatalogPin> {
        self.observe_state(state).unwrap_or_else(|| {
            let last_seen = Mutex::new((state.index, Instant::now()));
            let pin = Arc::new(CatalogPin { catalog: state.catalog.clone(), last_seen });
            self.pins.push(Arc::downgrade(&pin));
            pin
        })
    }

    /// Returns the last observed layout of `object`, if it is current or a pinned catalog lists it.
    pub fn get_layout(&self, object: ObjectId) -> Option<Arc<ObjectLayout>> {
        let get_replaced = || Some(self.replaced_layouts.get(&object)?.1.clone());
        self.observed.2.get_layout(object).or_else(get_replaced)
    }

    /// Returns the oldest catalog version that was current within [`READ_LEASE_TIMEOUT`].
    pub fn get_oldest_recent_version(&self) -> u64 {
        self.recent_versions.front().map_or(self.observed.1.version, |&(version, _)| version)
    }

    /// Forgets what no pin needs.
    pub fn remove_unused(&mut self) {
        self.pins.retain(|pin| pin.strong_count() > 0);
        self.recent_versions.retain(|(_, time)| time.elapsed() < READ_LEASE_TIMEOUT);
        let pinned = Vec::from_iter(self.iter_pins().map(|pin| pin.catalog.version));
        self.replaced_layouts
            .retain(|_, (versions, _)| pinned.iter().any(|version| versions.contains(version)));
    }

    /// Returns the lease at the observed state, without the pins that are older than `max_pin_age`.
    pub fn create_lease(&self, max_pin_age: Duration) -> ReadLease {
        let (index, catalog, _) = &self.observed;
        let replaced = self.iter_pins().rev().filter_map(|pin| {
            let (index, time) = *pin.last_seen.lock();
            (!Arc::ptr_eq(&pin.catalog, catalog) && time.elapsed() < max_pin_age)
                .then_some(LeasedCatalog { version: pin.catalog.version, index })
        });
        ReadLease {
            replaced: replaced.take(MAX_LEASED_CATALOGS).collect(),
            latest: LeasedCatalog { version: catalog.version, index: *index },
        }
    }
}
