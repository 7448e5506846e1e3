//! Loads segment readers, also those of segments that an import has announced but not published.
//!
//! The request for a summary contains no token, so it may precede the segment's commit.

use std::sync::Arc;

use foldhash::HashMap;
use futures::future::join_all;
use parking_lot::Mutex;
use sealdex_protocol::catalog::SegmentLayout;
use sealdex_protocol::transport::Lane;
use sealdex_protocol::{RunId, SegmentId, SessionId};
use sealdex_scheme::segment::SegmentReader;
use tokio::sync::OnceCell;

use crate::Result;
use crate::cluster::{Cluster, Fanout, POLL_INTERVAL, run_blocking};

/// A segment's reader, whose summary is fetched on first use.
#[derive(Clone, Default)]
pub(super) struct LazyReader(Arc<OnceCell<SegmentReader>>);

impl LazyReader {
    pub fn get_reader(&self) -> Option<&SegmentReader> {
        self.0.get()
    }

    pub async fn load_reader(
        &self,
        cluster: &Cluster,
        run: RunId,
        segment: &SegmentLayout,
    ) -> Result<&SegmentReader> {
        let fetch_summary = || async {
            let mut request = Vec::new();
            SegmentReader::write_summary_request(&mut request);
            let mut fanout = Fanout::new(cluster, Lane::Large);
            fanout.add_request(segment, request.into());
            let summary = fanout.collect_replies().await?.remove(0).body;
            let (keys, id) = (cluster.keys.derive_run_keys(run.0), segment.id.0);
            Ok(run_blocking(summary.len(), move || SegmentReader::open(&keys, id, &summary))
                .await??)
        };
        self.0.get_or_try_init(fetch_summary).await
    }
}

/// The readers of the segments that each recent session has announced.
#[derive(Default)]
pub(crate) struct AnnouncedReaders(Mutex<HashMap<SessionId, Arc<[AnnouncedReader]>>>);

struct AnnouncedReader {
    run: RunId,
    segment: SegmentLayout,
    reader: LazyReader,
}

impl AnnouncedReaders {
    /// Starts to load the readers of the replica's new announcements.
    pub fn start_loading(self: &Arc<Self>, cluster: &Arc<Cluster>) {
        cluster.read_state(|state| {
            let sessions = state.sessions.iter();
            for (&id, session) in sessions.filter(|(_, open)| !open.announced_segments.is_empty()) {
                self.0.lock().entry(id).or_insert_with(|| {
                    cluster.spawn_task(self.clone().retain_readers(cluster.clone(), id));
                    let segments = session.announced_segments.iter().cloned();
                    segments
                        .map(|(run, segment)| AnnouncedReader {
                            run,
                            segment,
                            reader: LazyReader::default(),
                        })
                        .collect()
                });
            }
        });
    }

    /// Waits until each reader that `session` has announced is loaded or has failed.
    pub async fn wait_for_readers(&self, cluster: &Cluster, session: SessionId) {
        let announced = self.0.lock().get(&session).cloned().unwrap_or_default();
        let loads =
            announced.iter().map(|item| item.reader.load_reader(cluster, item.run, &item.segment));
        join_all(Vec::from_iter(loads)).await;
    }

    /// Returns the announced reader of `segment` in `run`, or else one that is not loaded.
    pub(super) fn get_reader(&self, run: RunId, segment: SegmentId) -> LazyReader {
        let sessions = self.0.lock();
        let mut announced = sessions.values().flat_map(|announced| announced.iter());
        let item = announced.find(|item| (item.run, item.segment.id) == (run, segment));
        item.map(|item| item.reader.clone()).unwrap_or_default()
    }

    /// Loads the readers of `session`, and keeps them for a second after it has closed.
    async fn retain_readers(self: Arc<Self>, cluster: Arc<Cluster>, session: SessionId) {
        self.wait_for_readers(&cluster, session).await;
        let mut is_closed = false;
        while !is_closed {
            is_closed = cluster.read_state(|state| state.is_session_closed(session));
            tokio::time::sleep(10 * POLL_INTERVAL).await;
        }
        self.0.lock().remove(&session);
    }
}
