//! Updates that are in the log but take no effect.
//!
//! A conditional writer reads its documents before it commits. If another update writes one of them
//! in between, servers cannot tell, so every reader refuses the whole
//! update. A seal records the refused indexes, so that the writer and its retries learn the outcome.

use std::collections::BTreeSet;

use foldhash::HashMap;
use sealdex_protocol::codec;
use sealdex_protocol::command::Rejection;
use sealdex_protocol::limits::DEDUPLICATION_WINDOW;
use sealdex_protocol::state::ClusterState;
use sealdex_replica::MaintenanceSetting;

use super::{LatestVersions, LoggedUpdate};
use crate::Result;
use crate::cluster::Cluster;
use crate::settings::{decode_setting, get_setting, record_setting};

/// Removes the operations of each refused update in `updates`, which follow those in `earlier`.
pub(crate) fn clear_refused_updates(earlier: &LatestVersions, updates: &mut [(u64, LoggedUpdate)]) {
    if updates.iter().all(|(_, update)| update.guard.is_none()) {
        return;
    }
    let mut recent = LatestVersions(HashMap::default());
    for (index, update) in updates {
        if let Some((read_index, rule)) = &update.guard {
            let hashes = update.operations.iter().map(|operation| operation.get_hash());
            let mut versions =
                hashes.filter_map(|hash| recent.0.get(&hash).or(earlier.0.get(&hash)));
            if versions.any(|(written_index, record)| {
                written_index > read_index && !rule.tolerates_write(record.as_ref())
            }) {
                update.operations.clear();
            }
        }
        recent.apply_update(*index, update);
    }
}

/// Stores the indexes of the refused `updates`. A seal calls this before it publishes.
pub(crate) async fn record_refusals(
    cluster: &Cluster,
    updates: &[(u64, LoggedUpdate)],
) -> Result<()> {
    let refused = updates.iter().filter(|(_, update)| update.operations.is_empty());
    let refused = BTreeSet::from_iter(refused.map(|(index, _)| *index));
    loop {
        let (version, mut recorded) = get_refusals(cluster)?;
        if recorded.is_superset(&refused) {
            return Ok(());
        }
        cluster.read_state(|state| retain_needed_refusals(&mut recorded, state));
        recorded.extend(&refused);
        match record_setting(
            cluster,
            MaintenanceSetting::Refusals,
            version,
            &codec::encode(&recorded),
        )
        .await?
        {
            Err(Rejection::Conflict) => cluster.run_barrier().await?,
            result => _ = result?,
        }
    }
}

/// Keeps those of the `refused` indexes that a retry may find in the log, or as a job's last step.
fn retain_needed_refusals(refused: &mut BTreeSet<u64>, state: &ClusterState) {
    let parts = state.added.jobs.iter_open_jobs().flat_map(|job| job.parts.values());
    let steps = BTreeSet::from_iter(parts.map(|part| part.step_index));
    refused.retain(|index| index + 2 * DEDUPLICATION_WINDOW > state.index || steps.contains(index));
}

pub(super) fn get_refusals(cluster: &Cluster) -> Result<(u64, BTreeSet<u64>)> {
    decode_setting(get_setting(cluster, &MaintenanceSetting::Refusals.get_name())?)
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use sealdex_protocol::SessionId;
    use sealdex_protocol::command::{Command, Task};
    use sealdex_protocol::ids::RequestId;
    use sealdex_protocol::job::*;
    use sealdex_protocol::proposal::Proposal;
    use sealdex_scheme::keys::DocumentHash;

    use super::*;
    use crate::BodyKind;
    use crate::record::{ContentLocation, Record};
    use crate::snapshot::LoggedOperation;

    /// Whether the second of two overlapping puts of 0.1.0 applies, if both have the only `word`.
    fn is_second_put_applied(word: &str, require: &[&str], deny: &[&str]) -> bool {
        let terms = Bytes::from([&[word.len() as u8 - 1], word.as_bytes()].concat());
        let content = ContentLocation::Inline(Bytes::new());
        let record = codec::encode(&(("a", 1u8, 0u32, 1u32, terms), BodyKind::Text, content));
        let operations = vec![LoggedOperation::new(DocumentHash(1), Some(Record(record.into())))];
        let logged = codec::encode(&(operations, 0u64, Some((1u64, (require, deny)))));
        let mut updates = [2, 3].map(|index| (index, codec::decode(&logged).unwrap()));
        clear_refused_updates(&LatestVersions::default(), &mut updates);
        !updates[1].1.operations.is_empty()
    }

    #[test]
    fn refusal_is_kept_while_it_is_the_last_step_of_a_job() {
        let mut state = ClusterState::default();
        let definition = JobDefinition {
            request_id: RequestId::generate(),
            lifetime: JobLifetime::Request,
            tracks_writes: false,
            description: Default::default(),
        };
        let create = JobCommand::Create { definition, session: SessionId(1), checked_index: 0 };
        state.apply(&Command::OpenSession(Task::Job)).unwrap();
        state.apply(&Command::Job(create)).unwrap();
        let (claim, progress, uploads) = Default::default();
        let step = JobStep { part: 0, expected_index: 0, claim, progress, uploads };
        let job = Some(JobCondition { job: JobId(2), step: Some(step) }.into());
        state.apply_proposal(&Proposal { job, ..Proposal::new(Command::Noop, 0) }).unwrap();
        state.index = 3 * DEDUPLICATION_WINDOW;
        let mut refused = BTreeSet::from([3, 4, state.index]);
        retain_needed_refusals(&mut refused, &state);
        assert_eq!(refused, [3, state.index].into());
    }

    #[test]
    fn updates_of_the_first_release_keep_their_outcome() {
        assert!(is_second_put_applied("résumé", &[], &["resume"]));
        assert!(is_second_put_applied("b", &[], &["matter:a|b"]));
        assert!(is_second_put_applied("public", &["public"], &[]));
        assert!(!is_second_put_applied("résumé", &["resume"], &[]));
        assert!(!is_second_put_applied("resume", &[], &["resume"]));
        assert!(!is_second_put_applied("resume", &[], &[]));
    }
}
