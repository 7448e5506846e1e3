//! Calls about foreign runs that the caller can do without, at the price of a request to the servers.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use sealdex_protocol::SegmentId;
use sealdex_transport::Lane;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::routing::HolderRank;
use crate::Error;
use crate::cluster::run_blocking;
use crate::peers::PeerRequest;
use crate::search::Searcher;
use crate::snapshot::{RunView, Snapshots};

/// The longest that [`ask_owners`] takes.
pub(crate) const OWNERS_TIMEOUT: Duration = Duration::from_secs(if cfg!(test) { 10 } else { 2 });

/// A question about some runs, which follows from their indexes alone.
pub(crate) trait RunQuestion: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// See [`PeerRequest::METHOD`].
    const METHOD: &'static str;
    type Answer: Serialize + DeserializeOwned + Send + 'static;

    /// A run is `None` if this gateway does not hold it. The network sees the size of the answer.
    fn compute_answer(&self, snapshots: &Snapshots, runs: &[Option<RunView>]) -> Self::Answer;

    /// Returns the number of bytes that take about as long to hash as the answer takes to compute.
    fn estimate_work(&self, runs: &[Option<RunView>]) -> usize;
}

#[derive(Serialize, Deserialize)]
struct OwnerCall<Q> {
    segments: Vec<SegmentId>,
    question: Q,
}

impl<Q: RunQuestion> PeerRequest for OwnerCall<Q> {
    const METHOD: &'static str = Q::METHOD;
    /// Whether the owner holds each segment.
    type Reply = (Vec<bool>, Q::Answer);
}

/// Makes this gateway answer the questions of type `Q`.
pub(crate) fn register_question<Q: RunQuestion>(snapshots: &Arc<Snapshots>) {
    let answer_call = async |snapshots: Arc<Snapshots>, _, call: OwnerCall<Q>| {
        let runs = snapshots.load_served_runs(&call.segments).await?;
        run_blocking(call.question.estimate_work(&runs), move || {
            let is_served = runs.iter().map(Option::is_some).collect();
            (is_served, call.question.compute_answer(&snapshots, &runs))
        })
        .await
    };
    snapshots.cluster.peers.service.register_handler(snapshots, answer_call);
}

/// Asks the holders of the foreign `runs` as a search does. Returns each answer with the runs that it
/// was asked about. A run may be in several answers, or in none.
pub(crate) async fn ask_owners<'a, Q: RunQuestion>(
    searcher: &Searcher,
    mut runs: Vec<&'a RunView>,
    create_question: impl Fn(&[&RunView]) -> Q + Sync,
) -> Vec<(Vec<&'a RunView>, Q::Answer)> {
    let snapshots = searcher.get_snapshots();
    runs.retain(|view| {
        let is_available = |&(rank, _): &(HolderRank, _)| rank != HolderRank::UnavailableOwner;
        !view.is_local()
            && !view.is_outdated()
            && snapshots.rank_holders(&view.run).iter().any(is_available)
    });
    if runs.is_empty() {
        return Vec::new();
    }
    let answers = Mutex::new(Vec::new());
    let ask_part = |owner, run_indexes: Vec<usize>| {
        let group = Vec::from_iter(run_indexes.into_iter().map(|index| runs[index]));
        let segments = group.iter().map(|view| view.run.segment.id).collect();
        let (call, answers) = (OwnerCall { segments, question: create_question(&group) }, &answers);
        let asking = async move {
            let peers = &snapshots.cluster.peers;
            let (is_served, answer) = peers.call(owner, Lane::Large, &call, OWNERS_TIMEOUT).await?;
            answers.lock().push((group, answer));
            match is_served.contains(&false) {
                true => {
                    Err(Error::Unavailable { reason: format!("gateway {owner} lacks an index") })
                }
                false => Ok(()),
            }
        };
        asking.boxed()
    };
    let asking = searcher.ask_parts(runs.iter().copied().cloned().collect(), &ask_part);
    _ = timeout(OWNERS_TIMEOUT, asking.boxed()).await;
    std::mem::take(&mut *answers.lock())
}
