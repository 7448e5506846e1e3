//! The segments that a gateway has asked this server to hold, whatever their placement says.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sealdex_protocol::SegmentId;

const REQUEST_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct RequestedReplicas(Mutex<HashMap<SegmentId, Instant>>);

impl RequestedReplicas {
    pub fn add_segments(&self, segments: Vec<SegmentId>) {
        let end_time = Instant::now() + REQUEST_LIFETIME;
        let mut end_times = self.0.lock();
        end_times.retain(|_, time| Instant::now() < *time);
        end_times.extend(segments.into_iter().map(|segment| (segment, end_time)));
    }

    pub fn contains_segment(&self, segment: SegmentId) -> bool {
        self.0.lock().get(&segment).is_some_and(|&end_time| Instant::now() < end_time)
    }
}
