//! Restores an object from holders that may lie, and finds those that do.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::join_all;
use rand::seq::SliceRandom;
use sealdex_protocol::catalog::ObjectLayout;
use sealdex_protocol::membership::Membership;
use sealdex_protocol::message::Response;
use sealdex_protocol::storage_message::{FileKey, StorageRequest, StorageResponse};
use sealdex_protocol::{ObjectId, SessionId};
use sealdex_transport::{Connections, Lane};

use super::{call_storage, erasure, read_file};

/// Fragments have no authenticators of their own, so subsets are tried for up to this long.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(4);
/// The search also ends when it has tried each subset this many times on average.
const TRIALS_PER_SUBSET: f64 = 32.0;

/// The fragments that the holders of one layout have returned.
pub struct Fragments {
    layout: ObjectLayout,
    /// The holder's number and its reply, by fragment index.
    replies: BTreeMap<usize, (u16, Bytes)>,
}

/// Reads the whole fragment of each holder that answers. If `session` is given, a fragment counts only
/// if its holder has stored it under that session.
pub async fn read_fragments(
    connections: &Connections,
    membership: &Membership,
    object: ObjectId,
    layout: &ObjectLayout,
    session: Option<SessionId>,
) -> Fragments {
    let key = FileKey::for_fragment(object, layout.generation);
    let data_count = usize::from(layout.data_fragments).max(1);
    let length = erasure::get_fragment_length(layout.length, data_count);
    let reads = membership.members.iter().map(|member| async move {
        let number = member.id.number;
        let index =
            layout.holders.iter().position(|id| id.is_some_and(|id| id.number == number))?;
        if let Some(expected) = session {
            let request = StorageRequest::GetSession(key);
            match call_storage(connections, &member.address, request, 0).await.ok()? {
                Response::Storage(StorageResponse::Session(actual)) if actual == expected => {}
                _ => return None,
            }
        }
        let data =
            read_file(connections, &member.address, key, 0..length, Lane::Bulk).await.ok()?;
        Some((index, (number, data)))
    });
    let replies = join_all(reads).await.into_iter().flatten().collect();
    Fragments { layout: layout.clone(), replies }
}

impl Fragments {
    /// Returns the object that some of the fragments decode to and that `is_authentic`. Every other
    /// trial avoids the holders whose number `is_suspect`. Blocks.
    pub fn find_object(
        &self,
        is_suspect: impl Fn(u16) -> bool,
        is_authentic: impl Fn(&[u8]) -> bool,
    ) -> Option<Bytes> {
        let data_count = usize::from(self.layout.data_fragments);
        let spare_count = self.replies.len().checked_sub(data_count)?;
        let subset_count: f64 =
            (1..=data_count).map(|factor| (spare_count + factor) as f64 / factor as f64).product();
        let deadline = Instant::now() + SEARCH_TIMEOUT;
        let mut replies = Vec::from_iter(&self.replies);
        let trials = 0..(subset_count * TRIALS_PER_SUBSET) as u64;
        trials.take_while(|_| Instant::now() < deadline).find_map(|trial| {
            // The first trial uses the data fragments, which need no decoding.
            if trial > 0 {
                replies.shuffle(&mut rand::rng());
            }
            if trial % 2 == 0 {
                replies.sort_by_cached_key(|(_, (number, _))| is_suspect(*number));
            }
            let subset =
                replies[..data_count].iter().map(|&(&index, (_, data))| (index, data.clone()));
            let parts =
                erasure::decode_fragments(subset.collect(), data_count, self.layout.holders.len());
            let mut object = parts.ok()?.concat();
            object.truncate(self.layout.length as usize);
            is_authentic(&object).then(|| object.into())
        })
    }

    /// Compares the fragments with the encoding of the authentic `object`. Returns the layout of
    /// those that are right, and the numbers of the holders of the others. Blocks.
    pub fn check_parity(&self, object: &Bytes) -> (ObjectLayout, Vec<u16>) {
        let ObjectLayout { data_fragments, holders, .. } = &self.layout;
        let expected =
            erasure::encode_fragments(object, usize::from(*data_fragments), holders.len());
        let expected = expected.unwrap_or_default();
        let mut intact = ObjectLayout { holders: vec![None; holders.len()], ..self.layout };
        let mut wrong_holders = Vec::new();
        for (&index, (number, data)) in &self.replies {
            match expected.get(index) == Some(data) {
                true => intact.holders[index] = holders[index],
                false => wrong_holders.push(*number),
            }
        }
        (intact, wrong_holders)
    }
}
