//! Recognizes the unfinished requests of releases without jobs, while the log remembers them. No attempt resumes
//! those, so a retry must be refused, or it would apply twice.

use sealdex_protocol::chain::AppliedRequest;
use sealdex_protocol::ids::RequestId;

use super::identity::create_refusal;
use super::{Attempt, RequestDigest};
use crate::Result;

const STEP_TAG_BITS: u32 = 44;

impl Attempt {
    /// Fails if a release without jobs has applied some of the request with this key and `digest`.
    pub(crate) fn check_no_earlier_release(&self, digest: RequestDigest) -> Result<()> {
        let Some((identity, _)) = &self.identity else { return Ok(()) };
        identity.check_release()?;
        let cluster = self.get_cluster();
        let start_index = cluster.log.read_requests(|window| window.get_evicted_index());
        if cluster.read_state(|state| state.added.jobs.is_in_use_at(start_index)) {
            return Ok(());
        }
        let requests = cluster
            .log
            .read_requests(|window| window.list_requests_after(window.get_evicted_index()))?;
        match requests.iter().any(|request| is_step_of(request, identity.request_id, digest)) {
            true => Err(create_refusal()),
            false => Ok(()),
        }
    }
}

/// Those releases encrypted a step's progress into its request ID, and tagged it in its fingerprint.
fn is_step_of(request: &AppliedRequest, final_id: RequestId, digest: RequestDigest) -> bool {
    let hash_input = |domain: u8, header: u64, body: u128| {
        let input =
            [&[domain][..], &final_id.0, &header.to_le_bytes(), &body.to_le_bytes()].concat();
        u128::from_le_bytes(blake3::keyed_hash(&digest.0, &input).as_bytes().as_chunks().0[0])
    };
    let AppliedRequest { id, fingerprint, .. } = *request;
    fingerprint.to_be_bytes()[0] == final_id.0[0] && {
        let progress = u128::from_le_bytes(id.0) ^ hash_input(1, fingerprint, 0);
        let tag = hash_input(0, fingerprint >> STEP_TAG_BITS, progress) as u64;
        (tag ^ fingerprint).trailing_zeros() >= STEP_TAG_BITS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn step_of_the_last_release_without_jobs_is_recognized() {
        let (final_id, digest) = (RequestId([2; 16]), RequestDigest([1; 32]));
        let id = RequestId(0x7fa3_d1f9_f034_5f55_0a37_6927_a0d5_f8d7_u128.to_le_bytes());
        let step = AppliedRequest { id, fingerprint: 0x200_51e2_633f_38d6, index: 1 };
        assert!(is_step_of(&step, final_id, digest));
        assert!(!is_step_of(&step, final_id, RequestDigest([3; 32])));
    }
}
