//! Calls about foreign runs that the caller can do without, at the price of a request to the servers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use sealdex_protocol::SegmentId;
use sealdex_transport::Lane;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::balance::OWNER_COUNT;
use super::routing::HolderRank;
use crate::cluster::run_blocking;
use crate::peers::PeerRequest;
use crate::snapshot::{RunView, Snapshots};

/// After this long the other owner is asked.
const CALL_TIMEOUT: Duration = Duration::from_secs(if cfg!(test) { 5 } else { 1 });
/// The longest that [`ask_owners`] takes.
pub(crate) const OWNERS_TIMEOUT: Duration = CALL_TIMEOUT.saturating_mul(OWNER_COUNT as u32);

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

/// Asks the best holder of each of the foreign `runs`, and the next one if that fails. Returns
/// each answer with the runs that it was asked about.
pub(crate) async fn ask_owners<'a, Q: RunQuestion>(
    snapshots: &Snapshots,
    mut runs: Vec<&'a RunView>,
    create_question: impl Fn(&[&RunView]) -> Q,
) -> Vec<(Vec<&'a RunView>, Q::Answer)> {
    runs.retain(|run| !run.is_local() && !run.is_outdated());
    let mut answers = Vec::new();
    let mut asked_pairs = Vec::new();
    for _ in 0..OWNER_COUNT {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for view in std::mem::take(&mut runs) {
            let mut holders = snapshots.rank_holders(&view.run).into_iter();
            if let Some((_, owner)) = holders.find(|&(rank, key)| {
                rank != HolderRank::UnavailableOwner && !asked_pairs.contains(&(key, view.run.id))
            }) {
                groups.entry(owner).or_default().push(view);
            }
        }
        let calls = Vec::from_iter(groups.iter().map(|(&owner, group)| {
            let segments = group.iter().map(|view| view.run.segment.id).collect();
            let call = OwnerCall { segments, question: create_question(group) };
            let peers = &snapshots.cluster.peers;
            async move { peers.call(owner, Lane::Large, &call, CALL_TIMEOUT).await }
        }));
        let replies = join_all(calls).await;
        for ((owner, group), reply) in groups.into_iter().zip(replies) {
            asked_pairs.extend(group.iter().map(|view| (owner, view.run.id)));
            let Ok((is_served, answer)) = reply else {
                runs.extend(group);
                continue;
            };
            let unserved = group.iter().zip(is_served).filter(|(_, is_served)| !is_served);
            runs.extend(unserved.map(|(run, _)| run));
            answers.push((group, answer));
        }
    }
    answers
}
