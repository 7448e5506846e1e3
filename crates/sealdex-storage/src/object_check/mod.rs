//! Restores an object from holders that may lie, and finds those that do.

mod consistent_sets;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use sealdex_protocol::catalog::ObjectLayout;
use sealdex_protocol::membership::Membership;
use sealdex_protocol::message::Response;
use sealdex_protocol::storage_message::{FileKey, StorageRequest, StorageResponse};
use sealdex_protocol::{ObjectId, SessionId};
use sealdex_transport::pacing::{MIN_BYTES_PER_SECOND, Pacer};
use sealdex_transport::transfer::{IDLE_TIMEOUT, estimate_transfer_time};
use sealdex_transport::{Connections, Lane};

use self::consistent_sets::{ConsistentSetSearch, get_min_set_size};
use super::paced_read::read_in_parts;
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
/// if its holder has stored it under that session. Background work passes its `pacer`.
pub async fn read_fragments(
    connections: &Connections,
    membership: &Membership,
    object: ObjectId,
    layout: &ObjectLayout,
    session: Option<SessionId>,
    pacer: Option<&Pacer>,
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
        let read = |range| read_file(connections, &member.address, key, range, Lane::Bulk);
        let data = match pacer {
            Some(pacer) => read_in_parts(pacer, 0..length, read).await,
            None => read(0..length).await,
        };
        Some((index, (number, data.ok()?)))
    });
    let (mut reads, mut replies) = (FuturesUnordered::from_iter(reads), BTreeMap::new());
    let start_time = Instant::now();
    while reads.len() > membership.members.len() / 2 {
        replies.extend(reads.next().await.flatten());
    }
    // The remaining minority may send slowly on purpose. The others have shown what the link needs.
    let paced_bytes = pacer.map_or(0, |_| length * layout.holders.len() as u64);
    let max_wait = IDLE_TIMEOUT
        + estimate_transfer_time(length)
        + Duration::from_secs_f64(paced_bytes as f64 / MIN_BYTES_PER_SECOND)
        + 4 * start_time.elapsed();
    let remaining = reads.take_until(tokio::time::sleep(max_wait));
    replies.extend(remaining.collect::<Vec<_>>().await.into_iter().flatten());
    Fragments { layout: layout.clone(), replies }
}

impl Fragments {
    /// Returns the object that some of the fragments decode to and that `is_authentic`. Prefers to
    /// avoid the holders whose number `is_suspect`. Blocks.
    pub fn find_object(
        &self,
        is_suspect: impl Fn(u16) -> bool,
        is_authentic: impl Fn(&[u8]) -> bool,
    ) -> Option<Bytes> {
        self.iter_candidates(is_suspect, SEARCH_TIMEOUT).find(|object| is_authentic(object))
    }

    /// Decodes the first unsuspected fragments, then consistent sets, then random sets. The last
    /// are needed only if too few right fragments remain to form a consistent set.
    fn iter_candidates(
        &self,
        is_suspect: impl Fn(u16) -> bool,
        timeout: Duration,
    ) -> impl Iterator<Item = Bytes> {
        let data_count = usize::from(self.layout.data_fragments);
        let total_count = self.layout.holders.len();
        let subset_count: f64 = (0..data_count)
            .map(|index| self.replies.len().saturating_sub(index) as f64 / (index + 1) as f64)
            .product();
        let start = Instant::now();
        let iter_trials = move |timeout| {
            let trials = 0..(subset_count * TRIALS_PER_SUBSET) as u64;
            trials.take_while(move |_| start.elapsed() < timeout)
        };

        let mut indexes = Vec::from_iter(self.replies.keys().copied());
        let mut random_sets = iter_trials(timeout).map(move |trial| {
            // The first trial uses the data fragments, which need no decoding.
            if trial > 0 {
                indexes.shuffle(&mut rand::rng());
            }
            if trial % 2 == 0 {
                indexes.sort_by_cached_key(|index| is_suspect(self.replies[index].0));
            }
            indexes.clone()
        });
        let has_redundancy = self.replies.len() >= get_min_set_size(data_count);
        let create_search = move || {
            ConsistentSetSearch::new(
                &self.select_data(self.replies.keys()),
                data_count,
                total_count,
            )
        };
        let mut search = None;
        let consistent_sets = iter_trials(timeout * 3 / 4)
            .take_while(move |_| has_redundancy)
            .filter_map(move |_| search.get_or_insert_with(create_search).run_trial());

        let sets = random_sets.next().into_iter().chain(consistent_sets).chain(random_sets);
        sets.filter_map(move |indexes| {
            let subset = self.select_data(indexes.iter().take(data_count));
            let mut object =
                erasure::decode_fragments(subset, data_count, total_count).ok()?.concat();
            object.truncate(self.layout.length as usize);
            Some(object.into())
        })
    }

    fn select_data<'a>(&self, indexes: impl Iterator<Item = &'a usize>) -> BTreeMap<usize, Bytes> {
        indexes.map(|index| (*index, self.replies[index].1.clone())).collect()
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

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[derive(Clone, Copy, Debug)]
    enum Corruption {
        AllBytes,
        OneBit,
        /// The fragments of another object, which shares all but one of the data fragments.
        OtherCodeword,
    }

    /// Returns an object and its fragments, of which the first and the last `wrong_count - 1` are wrong.
    fn create_fragments(
        (data_count, total_count, wrong_count): (usize, usize, usize),
        corruption: Corruption,
    ) -> (Bytes, Fragments) {
        let mut random = StdRng::seed_from_u64(1);
        let mut bytes = vec![0; 100_003];
        random.fill_bytes(&mut bytes);
        let object = Bytes::from(bytes.clone());
        bytes[1000] ^= 1;
        let [mut fragments, forged] = [&object, &bytes.into()]
            .map(|object| erasure::encode_fragments(object, data_count, total_count).unwrap());
        for index in (total_count + 1 - wrong_count..total_count).chain([0]) {
            let mut data = fragments[index].to_vec();
            match corruption {
                Corruption::AllBytes => random.fill_bytes(&mut data),
                Corruption::OneBit => *data.choose_mut(&mut random).unwrap() ^= 1,
                Corruption::OtherCodeword => data = forged[index].to_vec(),
            }
            fragments[index] = data.into();
        }
        let layout = ObjectLayout {
            length: object.len() as u64,
            generation: Default::default(),
            data_fragments: data_count as _,
            holders: vec![None; total_count],
        };
        (object, Fragments { layout, replies: (0..).zip(fragments).enumerate().collect() })
    }

    #[test]
    fn largest_minority_of_wrong_fragments_costs_few_decodings() {
        for counts in [(14, 40, 19), (13, 39, 19), (5, 15, 7), (3, 9, 4), (4, 8, 2), (10, 18, 3)] {
            for corruption in [Corruption::AllBytes, Corruption::OneBit, Corruption::OtherCodeword]
            {
                let (object, fragments) = create_fragments(counts, corruption);
                // One search in 3,400 misses one of 19 wrong fragments, and the reader retries.
                let mut candidates = (0..2).flat_map(|_| {
                    fragments.iter_candidates(|_| false, Duration::from_secs(120)).take(4)
                });
                assert!(candidates.any(|actual| actual == object), "{counts:?}, {corruption:?}");
            }
        }
    }

    /// An open bug: journal/bugs/open/many-wrong-fragments-fail-read.md.
    #[test]
    #[should_panic(expected = "the search has not found the object")]
    fn object_is_found_although_49_of_100_fragments_are_wrong() {
        let (object, fragments) = create_fragments((34, 100, 49), Corruption::AllBytes);
        let found = fragments.find_object(|_| false, |actual| actual == object);
        assert!(found.is_some(), "the search has not found the object");
    }

    #[test]
    fn object_needs_only_data_count_right_fragments() {
        for (wrong_count, is_readable) in [(3, true), (4, false)] {
            let (object, fragments) = create_fragments((2, 5, wrong_count), Corruption::AllBytes);
            let mut candidates = fragments.iter_candidates(|_| false, Duration::from_secs(120));
            assert_eq!(candidates.any(|actual| actual == object), is_readable);
        }
    }
}
