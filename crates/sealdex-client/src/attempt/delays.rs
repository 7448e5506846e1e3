//! Where the log was when a request arrived, and whether this process has paused since.

use sealdex_protocol::limits::SESSION_TIMEOUT;

use super::{ArrivalBounds, Attempt, Request};
use crate::arrival::MIN_PAUSE;
use crate::{Error, Result};

impl Attempt {
    /// Waits until this client has seen every change that was acknowledged before the request
    /// arrived. Only the first call sends messages.
    pub async fn synchronize(&self) -> Result<()> {
        self.load_arrival_bounds().await.map(drop)
    }

    pub(super) async fn load_arrival_bounds(&self) -> Result<ArrivalBounds> {
        let run_barrier = || async {
            Box::pin(self.get_cluster().run_barrier()).await?;
            let max_index = self.get_cluster().get_index();
            let min_index = self.get_index_before_delay().unwrap_or(max_index);
            Ok(ArrivalBounds { min_index, max_index })
        };
        self.request.arrival_bounds.get_or_try_init(run_barrier).await.copied()
    }

    /// Returns an index that precedes the request's arrival, if it has waited long enough for a retry.
    pub(crate) fn get_index_before_delay(&self) -> Option<u64> {
        let Request { cluster, clock, arrival, reception_time, start_index, .. } = &*self.request;
        clock.take_sample(cluster.log.get_known_index());
        match clock.get_index_before_pause(arrival) {
            Some(index) => Some(index.min(*start_index)),
            None => (reception_time.as_ref()?.elapsed() >= MIN_PAUSE).then_some(*start_index),
        }
    }

    /// Fails if this process has paused since the arrival for longer than a session lasts.
    pub(crate) fn check_no_long_pause(&self) -> Result<()> {
        let Request { cluster, clock, arrival, .. } = &*self.request;
        if clock.take_sample(cluster.log.get_known_index()).long_pause_count
            == arrival.long_pause_count
        {
            return Ok(());
        }
        Err(Error::Unavailable {
            reason: format!(
                "the request waited while the gateway was paused for over {SESSION_TIMEOUT:?}"
            ),
        })
    }

    /// Returns the number of [stalls](crate::arrival::MIN_STALL) of this process since the arrival.
    pub(crate) fn count_stalls(&self) -> u32 {
        let Request { cluster, clock, arrival, .. } = &*self.request;
        clock.take_sample(cluster.log.get_known_index()).stall_count - arrival.stall_count
    }

    /// Whether the caller may have given up during a stall, and no key fences this attempt.
    fn has_unfenced_stall(&self) -> bool {
        !self.has_key() && self.request.reception_time.is_some() && self.count_stalls() > 0
    }

    /// Call this before a job's first step. A job does not know its documents yet, so after a stall
    /// it fails if any was written since its arrival.
    pub(crate) async fn check_no_write_after_stall(&self) -> Result<()> {
        if !self.has_unfenced_stall() {
            return Ok(());
        }
        let (cluster, index) = (self.get_cluster(), self.load_min_arrival_index().await?);
        cluster.run_barrier().await?;
        let has_write = cluster.read_state(|state| {
            state.min_read_index > index || state.tail.back().is_some_and(|last| last.index > index)
        });
        if has_write { Err(Error::Superseded) } else { Ok(()) }
    }

    /// Call this before each step of a job. It fails after a stall that its caller has not outlasted.
    pub(crate) fn check_not_abandoned(&self) -> Result<()> {
        match self.has_unfenced_stall() && self.is_disconnected() {
            true => Err(Error::Superseded),
            false => Ok(()),
        }
    }

    /// Returns an index that the log had reached after the request arrived.
    pub(crate) async fn load_max_arrival_index(&self) -> Result<u64> {
        Ok(self.load_arrival_bounds().await?.max_index)
    }

    /// Returns an index at or before which no retry of the request applied.
    pub(crate) async fn load_min_arrival_index(&self) -> Result<u64> {
        Ok(self.load_arrival_bounds().await?.min_index)
    }
}
