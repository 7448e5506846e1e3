//! What the rounds of one update know about the containers whose members they check.
//!
//! A round that checks a large container may never commit, because each seal outdates its read, and
//! each write of a member conflicts with it. The update then *locks* the container with a pending
//! change that does nothing. That excludes other writes, so one check serves all later rounds. A
//! lock that is not renewed is finished like any stalled change.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use super::guards::iter_all_guards;
use crate::attempt::spawn_periodically;
use crate::holds::HoldTable;
use crate::record::Record;
use crate::record::relation::{PendingChange, Relation, Role};
use crate::snapshot::LoggedOperation;
use crate::update::Records;
use crate::{Client, Result};

const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct ContainerRequest(Mutex<State>);

#[derive(Default)]
struct State {
    lock: Option<Lock>,
    /// The containers that the current round has read with the lock.
    locked_ids: BTreeSet<String>,
    /// The containers on all of whose members the current round depends.
    checked_ids: BTreeSet<String>,
    /// The containers that the current round has read, and those that it gives a pending change.
    read_ids: Vec<String>,
    changed_ids: Vec<String>,
    holds_version: u64,
}

struct Lock {
    change_id: u64,
    container_ids: Arc<[String]>,
    /// The IDs whose writes have passed their check under this lock, with the holds' version.
    passed_checks: BTreeSet<(String, u64)>,
    _renewal: Arc<AbortOnDropHandle<()>>,
}

#[derive(Clone, Copy, PartialEq)]
enum LockAction {
    Acquire,
    /// Also writes the guards, so no write of a member that has not seen the lock can follow.
    Renew,
    Release,
}

impl ContainerRequest {
    /// Forgets the previous round, and removes the lock from the `records` that this one has read.
    pub fn begin_round(&self, records: &mut Records, holds: &HoldTable) {
        let is_container = |record: &&Record| {
            record.get_relation().is_some() && record.get_container_id().is_none()
        };
        let read_ids = records.values().filter(is_container).map(Record::get_id).collect();
        let mut state = self.0.lock();
        let lock = state.lock.take();
        let has_lock = lock.is_some();
        *state = State { lock, read_ids, holds_version: holds.get_version(), ..State::default() };
        drop(state);
        records.values_mut().filter(|_| has_lock).for_each(|record| self.remove_lock(record));
    }

    pub(super) fn has_lock(&self, pending: &PendingChange) -> bool {
        self.0.lock().lock.as_ref().is_some_and(|lock| lock.change_id == pending.id)
    }

    pub(super) fn remove_lock(&self, record: &mut Record) {
        if let Some(mut relation) = record.get_relation()
            && relation.pending.take().is_some_and(|pending| self.has_lock(&pending))
        {
            self.0.lock().locked_ids.insert(record.get_id());
            *record = record.replace_relation(Some(relation));
        }
    }

    /// Awaits the `check` of the write of `id` against the members of `container_ids`, unless it has
    /// passed before and those cannot have changed.
    pub(super) async fn check_members(
        &self,
        id: &str,
        container_ids: &[&str],
        check: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (key, is_locked) = {
            let state = &mut *self.0.lock();
            state.checked_ids.extend(container_ids.iter().map(|&id| id.to_owned()));
            let is_locked = container_ids.iter().all(|&id| state.locked_ids.contains(id));
            let key = (id.to_owned(), state.holds_version);
            if is_locked
                && state.lock.as_ref().is_some_and(|lock| lock.passed_checks.contains(&key))
            {
                return Ok(());
            }
            (key, is_locked && !container_ids.is_empty())
        };
        check.await?;
        if let Some(lock) = self.0.lock().lock.as_mut().filter(|_| is_locked) {
            lock.passed_checks.insert(key);
        }
        Ok(())
    }

    pub fn list_checked_ids(&self) -> Vec<String> {
        self.0.lock().checked_ids.iter().cloned().collect()
    }

    pub(super) fn add_changed_id(&self, id: String) {
        self.0.lock().changed_ids.push(id);
    }

    /// Locks the idle containers whose members the last round has checked, unless it had them locked.
    pub async fn lock_checked_containers(&self, client: &Client) -> Result<()> {
        let container_ids = {
            let state = self.0.lock();
            if state.checked_ids.is_subset(&state.locked_ids) {
                return Ok(());
            }
            Arc::<[_]>::from_iter(state.checked_ids.iter().cloned())
        };
        self.release_lock(client).await;
        let (change_id, renewer, ids) = (rand::random(), client.clone(), container_ids.clone());
        let _renewal = spawn_periodically(RENEWAL_INTERVAL, move || {
            let (client, ids) = (renewer.clone(), ids.clone());
            async move { _ = write_lock(&client, &ids, change_id, LockAction::Renew).await }
        });
        let (ids, passed_checks) = (container_ids.clone(), BTreeSet::new());
        self.0.lock().lock = Some(Lock { change_id, container_ids, passed_checks, _renewal });
        write_lock(client, &ids, change_id, LockAction::Acquire).await?;
        write_lock(client, &ids, change_id, LockAction::Renew).await
    }

    /// Unlocks the containers that the update has not replaced. After a failure the lock expires.
    pub async fn release_lock(&self, client: &Client) {
        let lock = self.0.lock().lock.take().map(|lock| (lock.container_ids, lock.change_id));
        if let Some((ids, change_id)) = lock {
            _ = write_lock(client, &ids, change_id, LockAction::Release).await;
        }
    }
}

impl Client {
    /// Fails if a hold that followed the commit of `request` has kept one of its changes from a member.
    /// `is_replay` says whether an earlier attempt may have made that commit.
    pub(crate) async fn check_changes_complete(
        &self,
        request: &ContainerRequest,
        is_replay: bool,
    ) -> Result<()> {
        let State { read_ids, changed_ids, holds_version, .. } =
            std::mem::take(&mut *request.0.lock());
        if is_replay {
            Box::pin(self.check_complete_changes(&[read_ids, changed_ids].concat())).await
        } else if !changed_ids.is_empty()
            && self.0.holds.load_table(&self.0.cluster)?.get_version() != holds_version
        {
            Box::pin(self.check_complete_changes(&changed_ids)).await
        } else {
            Ok(())
        }
    }
}

/// The result is boxed, because an update calls this, and this commits an update.
fn write_lock<'a>(
    client: &'a Client,
    container_ids: &[String],
    change_id: u64,
    action: LockAction,
) -> BoxFuture<'a, Result<()>> {
    let keys = client.0.cluster.keys.clone();
    let hashes =
        Vec::from_iter(container_ids.iter().map(|id| keys.hash_document_id(id.as_bytes())));
    let decide = move |records: &Records, _: &HoldTable| {
        let mut operations = Vec::new();
        for (&hash, record) in records {
            let Some(relation @ Relation { role: Role::Container { .. }, .. }) =
                record.get_relation()
            else {
                continue;
            };
            let pending = match (action, &relation.pending) {
                (LockAction::Acquire, None) => {
                    Some(PendingChange { id: change_id, ..Default::default() })
                }
                (LockAction::Renew, Some(lock)) if lock.id == change_id => {
                    operations.extend(iter_all_guards(&keys, &record.get_id()));
                    Some(PendingChange { batch_count: lock.batch_count + 1, ..lock.clone() })
                }
                (LockAction::Release, Some(lock)) if lock.id == change_id => None,
                _ => continue,
            };
            let record = record.replace_relation(Some(Relation { pending, ..relation }));
            operations.push(LoggedOperation::new(hash, Some(record)));
        }
        Ok(operations)
    };
    Box::pin(async move { client.commit_derived_records(&hashes, &[], decide).await })
}
