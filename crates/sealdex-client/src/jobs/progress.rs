//! Reads the progress of a job's parts, and prepares their steps.

use bytes::Bytes;
use sealdex_protocol::job::JobPart;
use sealdex_protocol::{SessionId, codec};
use sealdex_scheme::keys::Purpose;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Job;
use crate::attempt::StoredProgress;
use crate::{Client, Error, NextStep, Result};

/// What the steps of one part have done.
pub struct Progress<T> {
    /// The default before the first step.
    pub value: T,
    /// The number of documents that the steps have dealt with.
    pub document_count: u64,
    /// The log index of the last step, or 0.
    pub step_index: u64,
    part: u32,
    claim: Option<SessionId>,
    /// Empty before the first step.
    encoded: Bytes,
}

impl<T: Serialize> Progress<T> {
    /// Whether the handle that has loaded it has claimed the part.
    pub(super) fn is_claimed(&self) -> bool {
        self.claim.is_some()
    }

    /// Returns the step to `document_count` and `value`, which applies only directly after this progress.
    pub fn advance(&self, document_count: u64, value: &T) -> NextStep {
        NextStep {
            part: self.part,
            expected_index: self.step_index,
            claim: self.claim,
            previous: self.encoded.clone(),
            next: codec::encode(&(document_count, codec::encode(value))).into(),
        }
    }
}

impl Job {
    /// Reads the progress of `part` from the replica. An ended job has none.
    pub async fn load_progress<T: Default + DeserializeOwned>(
        &self,
        part: u32,
    ) -> Result<Progress<T>> {
        let stored = self.get_part(part);
        let (encoded, step_index) = match &stored {
            Some(stored) => (self.client.decrypt_progress(stored).await?, stored.step_index),
            None => Default::default(),
        };
        let (document_count, value) = match decode_progress(&encoded)? {
            Some((document_count, value)) => (document_count, codec::decode(&value)?),
            None => Default::default(),
        };
        let claim = stored.and_then(|stored| stored.claim).filter(|&id| id == self.session.id);
        Ok(Progress { value, document_count, step_index, part, claim, encoded })
    }

    /// Excludes other clients from `part` until this handle is dropped or its session expires.
    /// Returns `false` if another one has claimed it.
    pub async fn claim_part(&self, part: u32) -> Result<bool> {
        let stored = self.get_part(part);
        let cluster = &self.client.0.cluster;
        if let Some(claim) = stored.as_ref().and_then(|stored| stored.claim)
            && !cluster.read_state(|state| state.is_session_closed(claim))
        {
            return Ok(claim == self.session.id);
        }
        let (next, expected_index) = match &stored {
            Some(stored) => (self.client.decrypt_progress(stored).await?, stored.step_index),
            None => Default::default(),
        };
        let (claim, previous) = (Some(self.session.id), Bytes::new());
        match self.commit_step(NextStep { part, expected_index, claim, previous, next }).await {
            Err(Error::Superseded) => Ok(false),
            result => result.map(|()| true),
        }
    }

    /// Returns [`Progress::step_index`] without decrypting the progress.
    pub(crate) fn get_step_index(&self, part: u32) -> u64 {
        self.get_part(part).map_or(0, |stored| stored.step_index)
    }

    fn get_part(&self, part: u32) -> Option<JobPart> {
        let cluster = &self.client.0.cluster;
        cluster.read_state(|state| state.added.jobs.get_job(self.id)?.parts.get(&part).cloned())
    }
}

impl Client {
    /// Returns the encoded progress after the last step of `part` that has taken effect.
    pub(super) async fn decrypt_progress(&self, part: &JobPart) -> Result<Bytes> {
        let StoredProgress { value, previous } =
            self.0.cluster.servers.decrypt_envelope(Purpose::Job, &[], &part.progress)?;
        match previous {
            Some(previous) if self.is_update_refused(part.step_index).await? => Ok(previous),
            _ => Ok(value),
        }
    }
}

/// Returns the document count and the encoded value, unless no step has taken effect.
pub(super) fn decode_progress(encoded: &[u8]) -> Result<Option<(u64, Vec<u8>)>> {
    Ok((!encoded.is_empty()).then(|| codec::decode(encoded)).transpose()?)
}
