//! Checks the objects that servers have repaired, or of which a holder has returned wrong bytes.
//!
//! A server cannot tell whether it has encoded the right bytes, and may lie. So when a server
//! changes an object's layout, the catalog also keeps the last verified one, and reads and repair
//! fall back to it. A gateway then reads every new fragment, authenticates the object and checks
//! the parity. If enough fragments are right, it commits the layout as verified. Otherwise it
//! encodes the object again itself. Until then the object counts under `repairs` in `status`, and
//! occupies space twice.
//!
//! A fragment's checksums pass another holder's file. So gateways run the same check on every
//! object in `verify`, on every object of a server that has returned a wrong fragment, and before a
//! removal finishes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use futures::StreamExt;
use rand::seq::SliceRandom;
use sealdex_protocol::catalog::ObjectLayout;
use sealdex_protocol::command::{LayoutVerification, Rejection, Task};
use sealdex_protocol::limits::MAX_OBJECT_BYTES;
use sealdex_protocol::{ObjectId, SessionId};
use sealdex_scheme::envelope::ObjectCipher;
use sealdex_storage::{read_fragments, read_object, write_object};
use sealdex_transport::Lane;
use sealdex_transport::pacing::Pacer;
use tokio::sync::SemaphorePermit;
use tokio::time::{Instant, sleep};

use super::Servers;
use crate::proposal::Maintenance;
use crate::tasks::run_blocking;
use crate::{Error, Result};

const AUDIT_INTERVAL: Duration = Duration::from_millis(500);
pub(super) const RETRY_DELAY: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_AUDITS: usize = 16;

/// An authentic object, and the fragments of one layout that equal its encoding.
pub(super) struct CheckedLayout {
    object_bytes: Bytes,
    pub intact: ObjectLayout,
    /// The numbers of the holders that returned other bytes.
    wrong_holders: Vec<u16>,
}

/// The numbers of the members that the catalog lists as holders of an object, but that lack a right fragment.
#[derive(Debug, Default, PartialEq)]
pub struct FalseHolders {
    /// These have returned other bytes.
    pub wrong: Vec<u16>,
    /// These have returned none.
    pub withholding: Vec<u16>,
}

impl Servers {
    /// Waits until all fragments of `layout` may be in memory.
    pub(super) async fn reserve_check(&self, layout: &ObjectLayout) -> Result<SemaphorePermit<'_>> {
        Ok(self
            .checked_bytes
            .acquire_many(layout.length.min(MAX_OBJECT_BYTES as u64) as u32)
            .await?)
    }

    /// Returns a test of whether bytes are the whole ciphertext of `object`. It blocks.
    fn create_authenticator(
        &self,
        object: ObjectId,
        layout: &ObjectLayout,
    ) -> impl Fn(&[u8]) -> bool + use<> {
        let keys = self.context.keys.get_data_keys();
        let ciphers =
            Vec::from_iter(keys.iter_keys().map(|keys| ObjectCipher::new(keys, object.0)));
        let range = 0..ObjectCipher::get_plaintext_length(layout.length);
        move |bytes| ciphers.iter().any(|cipher| cipher.decrypt_range(&range, bytes).is_ok())
    }

    /// Returns the authentic ciphertext of `object`. It reads the parity only if it must.
    pub(super) async fn read_ciphertext(
        &self,
        object: ObjectId,
        layout: &Arc<ObjectLayout>,
    ) -> Result<Bytes> {
        let (membership, connections) = (self.log.get_membership(), &self.context.connections);
        let bytes =
            read_object(connections, &membership, object, layout, 0..layout.length, Lane::Bulk)
                .await?;
        let is_authentic = self.create_authenticator(object, layout);
        match run_blocking(bytes.len(), move || is_authentic(&bytes).then_some(bytes)).await? {
            Some(bytes) => Ok(bytes),
            None => self.recover_object(object, std::slice::from_ref(layout)).await,
        }
    }

    /// Returns the authentic ciphertext of `object` from one of `layouts`, and schedules its audit.
    pub(super) async fn recover_object(
        &self,
        object: ObjectId,
        layouts: &[Arc<ObjectLayout>],
    ) -> Result<Bytes> {
        for layout in layouts.iter().rev() {
            if let Some(checked) = self.check_layout(object, layout, None, None).await? {
                if checked.intact != **layout {
                    self.suspect_objects.lock().insert(object);
                }
                return Ok(checked.object_bytes);
            }
        }
        Err(Error::Corrupt {
            reason: format!("too few fragments of object {object} are authentic"),
        })
    }

    /// Checks every fragment of `object`, and schedules the repair of the wrong ones.
    pub async fn verify_object(&self, object: ObjectId) -> Result<FalseHolders> {
        let layout = self.log.read_state(|state| state.objects.get_layout(object));
        let layout = layout.ok_or(Rejection::ObjectMissing(object))?;
        let permit = self.reserve_check(&layout).await?;
        let checked = self.check_layout(object, &layout, None, Some(&self.pacer)).await?;
        drop(permit);
        let Some(CheckedLayout { intact, wrong_holders: wrong, .. }) = checked else {
            // Repair may have replaced the layout in the meantime.
            return self.read_whole_object(object).await.map(|_| FalseHolders::default());
        };
        if !wrong.is_empty() {
            self.suspect_objects.lock().insert(object);
        }
        let membership = self.log.get_membership();
        let holders = layout.holders.iter().flatten().filter(|&&holder| {
            membership.get_member(holder).is_some()
                && !intact.holders.contains(&Some(holder))
                && !wrong.contains(&holder.number)
        });
        let withholding = holders.map(|holder| holder.number).collect();
        Ok(FalseHolders { wrong, withholding })
    }

    /// Names server `number`, which runs and has not returned its fragments of `objects`, and schedules
    /// their repair.
    pub fn report_withheld_fragments(&self, number: u16, objects: &[ObjectId]) {
        let reason = format_args!("it has not returned {} of its fragments", objects.len());
        self.context.quarantine_server(number, reason);
        self.suspect_objects.lock().extend(objects);
    }

    /// Returns the objects that may have a wrong fragment and wait for their audit.
    pub fn list_suspect_objects(&self) -> BTreeSet<ObjectId> {
        self.suspect_objects.lock().clone()
    }

    pub(crate) async fn run_object_audits(self: Arc<Self>) {
        let mut retry_times = HashMap::default();
        loop {
            sleep(AUDIT_INTERVAL.mul_f64(rand::random_range(0.5..1.5))).await;
            retry_times.retain(|_, time| Instant::now() < *time);
            let suspects = self.list_suspect_objects();
            let mut objects = Vec::from_iter(suspects.iter().copied());
            self.log.read_state(|state| objects.extend(state.unverified_changes.keys()));
            objects.retain(|object| !retry_times.contains_key(object));
            // Gateways divide the work by taking it in different orders.
            objects.shuffle(&mut rand::rng());
            let (servers, suspects) = (&self, &suspects);
            let audits = futures::stream::iter(objects).map(|object| async move {
                (object, servers.audit_object(object, suspects.contains(&object)).await)
            });
            let mut audits = audits.buffer_unordered(MAX_CONCURRENT_AUDITS);
            while let Some((object, result)) = audits.next().await {
                match result {
                    Ok(true) => _ = self.suspect_objects.lock().remove(&object),
                    Ok(false) => {}
                    Err(error) => {
                        tracing::debug!(%object, %error, "cannot verify the layout of an object");
                        retry_times.insert(object, Instant::now() + RETRY_DELAY);
                    }
                }
            }
        }
    }

    /// Gives `object` a verified layout: the intact part of its current one, or else a new one.
    /// Returns `false` if the layout or the membership changed first.
    pub(super) async fn audit_object(
        self: &Arc<Self>,
        object: ObjectId,
        is_suspect: bool,
    ) -> Result<bool> {
        let read_layout = || {
            self.log.read_state(|state| {
                let change = state.unverified_changes.get(&object).cloned();
                let layout = state.objects.get_layout(object)?;
                // Servers repair an object that is not durable.
                let is_due =
                    (is_suspect || change.is_some()) && state.membership.is_durable(&layout);
                is_due.then_some((layout, change))
            })
        };
        let Some((layout, _)) = read_layout() else { return Ok(true) };
        let _permit = self.reserve_check(&layout).await?;
        let Some((expected, change)) = read_layout() else { return Ok(true) };
        let repair_session = change.as_ref().and_then(|change| change.session);
        let checked =
            self.check_layout(object, &expected, repair_session, Some(&self.pacer)).await?;
        let membership = self.log.get_membership();
        let (layout, session) = match checked {
            Some(checked) if membership.is_durable(&checked.intact) => (checked.intact, None),
            checked => {
                let earlier =
                    Vec::from_iter(change.iter().map(|change| change.verified_layout.clone()));
                let bytes = match checked {
                    Some(checked) => checked.object_bytes,
                    None => self.recover_object(object, &earlier).await?,
                };
                tracing::warn!(%object, "too few fragments passed their check; encoding the object again");
                let session = self.log.open_session(Task::Upload).await?;
                let write =
                    write_object(&self.context.connections, &membership, session.id, object, bytes);
                (write.await?, Some(session))
            }
        };
        let verification = LayoutVerification {
            object,
            expected,
            change_index: change.map(|change| change.index),
            layout: Arc::new(layout),
            session: session.as_ref().map(|session| session.id),
        };
        // After a rejection, the next audit sees the new layout or membership.
        Ok(self.log.propose_command(Maintenance::VerifyLayout(verification)).await?.is_ok())
    }

    /// Reads every fragment of `layout`. Returns `None` if they yield no authentic object.
    pub(super) async fn check_layout(
        &self,
        object: ObjectId,
        layout: &ObjectLayout,
        session: Option<SessionId>,
        pacer: Option<&Pacer>,
    ) -> Result<Option<CheckedLayout>> {
        let membership = self.log.get_membership();
        let fragments =
            read_fragments(&self.context.connections, &membership, object, layout, session, pacer)
                .await;
        let numbers = membership.members.iter().map(|member| member.id.number);
        let quarantined =
            BTreeSet::from_iter(numbers.filter(|&number| self.context.is_quarantined(number)));
        let is_authentic = self.create_authenticator(object, layout);
        let check = move || {
            let bytes =
                fragments.find_object(|number| quarantined.contains(&number), is_authentic)?;
            Some((fragments.check_parity(&bytes), bytes))
        };
        let Some(((intact, wrong_holders), object_bytes)) = run_blocking(usize::MAX, check).await?
        else {
            return Ok(None);
        };
        // In a layout that a server wrote, a wrong fragment need not be its holder's fault.
        if self.log.read_state(|state| {
            state.list_layouts(object).last().is_some_and(|last| *last == *layout)
        }) {
            for &number in &wrong_holders {
                if !self.context.is_quarantined(number) {
                    self.suspect_fragments(number);
                }
                self.context.quarantine_server(
                    number,
                    format_args!("its fragment of object {object} is wrong"),
                );
            }
        }
        Ok(Some(CheckedLayout { object_bytes, intact, wrong_holders }))
    }

    /// Schedules the audit of every object of which server `number` holds a fragment. Its checksums
    /// have passed a wrong one, and reads seldom use the parity.
    fn suspect_fragments(&self, number: u16) {
        let objects = self.log.read_state(|state| state.objects.clone());
        let held = objects.iter_range(..).filter(|(_, layout)| {
            layout.holders.iter().flatten().any(|holder| holder.number == number)
        });
        self.suspect_objects.lock().extend(held.map(|(object, _)| object));
    }
}
