//! Saved searches, each with the matches that its owner has seen (`journal/decisions/search/saved-searches.md`).
//!
//! The new matches are the present ones that are not in that set, so none is missed, whatever made it
//! match. The set is always stored with `max_matches` digests, so that servers do not learn its size.

use foldhash::HashSet;
use futures::TryStreamExt;
use sealdex_protocol::codec;
use sealdex_protocol::version::Version;
use serde::{Deserialize, Serialize};

use crate::cluster::run_blocking;
use crate::error::check_limit;
use crate::file_entry::{RowKind, build_removal, decode_value};
use crate::limits::{
    MAX_CLUSTER_SEEN_MATCHES, MAX_OWNER_SEEN_MATCHES, MAX_SAVED_NAME_BYTES, MAX_SAVED_QUERY_BYTES,
    MAX_SAVED_SEARCHES, MAX_SEEN_MATCHES,
};
use crate::memory::RecordCharge;
use crate::snapshot::{Row, RowView};
use crate::{Attempt, Client, Error, Result, SearchRequest};

/// A match's digest in each copy of an update, and its ID while the search is saved.
const MEMORY_PER_WRITTEN_MATCH: usize = 128;

/// A keyed hash of a match's ID and of the duplicate key of its file.
pub type MatchDigest = [u8; 8];

/// Identifies a saved search.
#[derive(Clone, Serialize)]
pub struct SavedSearchName {
    /// Any string that only one person has.
    pub owner: String,
    /// Unique among those of `owner`.
    pub name: String,
}

/// A query that one person has saved. A row stores it.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedSearch {
    /// See [`SavedSearchName::name`].
    pub name: String,
    /// The text of the query.
    pub query: String,
    /// How many seen matches it can record.
    pub max_matches: u32,
    /// When they were recorded.
    pub seen_at: String,
    /// Random, so that no writer can choose a document whose digest is seen.
    digest_key: [u8; 32],
    /// Whether the families of the matches count as matches. Only cluster version 11 stores it.
    #[serde(
        deserialize_with = "deserialize_later_flag",
        skip_serializing_if = "std::ops::Not::not"
    )]
    pub includes_family: bool,
}

/// A row is authenticated, so the only possible error is that it ends before the flag.
fn deserialize_later_flag<'de, D: serde::Deserializer<'de>>(source: D) -> Result<bool, D::Error> {
    Ok(bool::deserialize(source).unwrap_or_default())
}

/// The result of [`Client::list_new_matches`].
pub struct NewMatches {
    /// Some of the new matches, ascending.
    pub ids: Vec<String>,
    /// The number of all new matches.
    pub new_count: u64,
    /// The number of all matches.
    pub count: u64,
    /// Those of the seen matches and of `ids`, as far as the search can record them.
    pub digests: Vec<MatchDigest>,
}

fn hash_owner(owner: &str) -> [u8; 16] {
    *blake3::hash(owner.as_bytes()).as_bytes().first_chunk().expect("32 bytes")
}

fn iter_searches<'a>(
    view: &'a RowView,
    prefix: &[u8],
) -> impl Iterator<Item = SavedSearch> + use<'a> {
    view.iter_range(RowKind::SavedSearch.build_key(prefix), &[]).map(|row| decode_value(&row))
}

impl SavedSearchName {
    fn build_key(&self, kind: RowKind) -> Vec<u8> {
        kind.build_key(&[&hash_owner(&self.owner), self.name.as_bytes()].concat())
    }

    fn get_search(&self, view: &RowView) -> Option<SavedSearch> {
        view.get_row(&self.build_key(RowKind::SavedSearch)).as_ref().map(decode_value)
    }

    /// The seen digests precede the random ones that pad them.
    fn list_digests(&self, view: &RowView) -> Vec<MatchDigest> {
        let value = view.get_row(&self.build_key(RowKind::SeenMatches)).and_then(|row| row.value);
        value.unwrap_or_default().as_chunks().0.to_vec()
    }

    fn build_rows(&self, search: &SavedSearch, mut digests: Vec<MatchDigest>) -> Vec<Row> {
        digests.resize_with(search.max_matches as usize, rand::random);
        let values = [
            (RowKind::SavedSearch, codec::encode(search)),
            (RowKind::SeenMatches, digests.into_flattened()),
        ];
        let build_row = |(kind, value): (_, Vec<u8>)| Row {
            key: self.build_key(kind).into(),
            terms: Vec::new(),
            value: Some(value.into()),
        };
        values.map(build_row).into()
    }

    /// Fails unless there is room for this search with `max_matches`.
    fn check_quotas(&self, view: &RowView, max_matches: usize) -> Result<()> {
        let freed_count = self.get_search(view).map_or(0, |old| old.max_matches as usize);
        let sum_matches = |prefix: &[u8]| {
            let stored_count: usize =
                iter_searches(view, prefix).map(|next| next.max_matches as usize).sum();
            stored_count - freed_count + max_matches
        };
        let owner = hash_owner(&self.owner);
        let search_count = iter_searches(view, &owner).count() + usize::from(freed_count == 0);
        check_limit("the caller's list of saved searches", search_count, MAX_SAVED_SEARCHES)?;
        check_limit(
            "the sum of the caller's max_matches",
            sum_matches(&owner),
            MAX_OWNER_SEEN_MATCHES,
        )?;
        check_limit(
            "the sum of the cluster's max_matches",
            sum_matches(&[]),
            MAX_CLUSTER_SEEN_MATCHES,
        )
    }
}

impl Client {
    /// Returns the searches of `owner`, ascending by name.
    pub async fn list_saved_searches(&self, owner: &str) -> Result<Vec<SavedSearch>> {
        let (view, owner) = (self.load_current_rows().await?, hash_owner(owner));
        run_blocking(usize::MAX, move || iter_searches(&view, &owner).collect()).await
    }

    /// Returns the search `name`, and the digests of its seen matches.
    pub async fn get_saved_search(
        &self,
        name: &SavedSearchName,
    ) -> Result<Option<(SavedSearch, Vec<MatchDigest>)>> {
        let (view, name) = (self.load_current_rows().await?, name.clone());
        run_blocking(usize::MAX, move || Some((name.get_search(&view)?, name.list_digests(&view))))
            .await
    }

    /// Saves `query` with the matches of `request` as seen at `time`. A search that already has this
    /// query and `includes_family` keeps its seen matches instead.
    pub async fn save_search(
        &self,
        name: SavedSearchName,
        (query, includes_family, request): (String, bool, SearchRequest),
        max_matches: u32,
        time: String,
        attempt: &Attempt,
    ) -> Result<SavedSearch> {
        if name.name.trim().is_empty() || max_matches == 0 {
            return Err(Error::from_input(
                "a saved search",
                "needs a name, and a max_matches above 0",
            ));
        }
        if includes_family {
            self.require_cluster_version(Version::V11, "saving a search with families")?;
        }
        check_limit("name", name.name.len(), MAX_SAVED_NAME_BYTES)?;
        check_limit("query", query.len(), MAX_SAVED_QUERY_BYTES)?;
        check_limit("max_matches", max_matches as usize, MAX_SEEN_MATCHES)?;
        // This spares the search. Only the check in the write is atomic.
        let (view, own_name) = (self.load_current_rows().await?, name.clone());
        run_blocking(usize::MAX, move || own_name.check_quotas(&view, max_matches as usize))
            .await??;
        let _memory =
            RecordCharge::reserve(MEMORY_PER_WRITTEN_MATCH * max_matches as usize).await?;
        let operation = if includes_family { "save search with families" } else { "save search" };
        let digest = attempt.hash_request(&codec::encode(&(operation, &name, &query, max_matches)));
        let search = SavedSearch {
            name: name.name.clone(),
            query,
            max_matches,
            seen_at: time,
            digest_key: rand::random(),
            includes_family,
        };
        let NewMatches { count, digests, .. } =
            self.list_new_matches(&search, Vec::new(), request, max_matches).await?;
        if count > max_matches.into() {
            let reason = format!(
                "has {count} matches, above the max_matches of {max_matches}; narrow it, or raise that up to {MAX_SEEN_MATCHES}"
            );
            return Err(Error::from_input("query", reason));
        }
        let (own_name, own_search) = (name.clone(), search.clone());
        let list_rows = move |view: &RowView| {
            own_name.check_quotas(view, max_matches as usize)?;
            let is_same = |old: &SavedSearch| {
                old.query == own_search.query && old.includes_family == includes_family
            };
            Ok(match own_name.get_search(view).filter(is_same) {
                Some(old) => own_name
                    .build_rows(&SavedSearch { max_matches, ..old }, own_name.list_digests(view)),
                None => own_name.build_rows(&own_search, digests.clone()),
            })
        };
        // No search has this key, because each of theirs begins with an owner.
        let quota_key = RowKind::SeenMatches.build_key(&[]);
        self.write_rows_in_turn(attempt, digest, quota_key, list_rows).await?;
        Ok(self.get_saved_search(&name).await?.map_or(search, |(stored, _)| stored))
    }

    /// Returns up to `limit` matches of `request` that are not among `seen_digests`. It changes nothing.
    pub async fn list_new_matches(
        &self,
        search: &SavedSearch,
        seen_digests: Vec<MatchDigest>,
        request: SearchRequest,
        limit: u32,
    ) -> Result<NewMatches> {
        let (_, sets) = self.search_one_snapshot(vec![request]).await?;
        let matches = std::pin::pin!(sets).try_next().await?.expect("each search has a result");
        let SavedSearch { max_matches, digest_key, .. } = *search;
        let compare_matches = move || {
            let seen_digests = HashSet::from_iter(seen_digests);
            let (mut ids, mut new_count, mut digests, mut new_digests) =
                (Vec::new(), 0, Vec::new(), Vec::new());
            matches.visit_matches(|_, document| {
                let (id, mut hasher) = (document.get_id(), blake3::Hasher::new_keyed(&digest_key));
                hasher.update(&document.get_duplicate_key().unwrap_or_default()).update(&id);
                let digest = *hasher.finalize().as_bytes().first_chunk().expect("32 bytes");
                if seen_digests.contains(&digest) {
                    return digests.push(digest);
                }
                new_count += 1;
                if ids.len() < limit.min(max_matches) as usize {
                    ids.push(String::from_utf8_lossy(&id).into_owned());
                    new_digests.push(digest);
                }
            });
            ids.sort_unstable();
            digests.extend(new_digests);
            digests.truncate(max_matches as usize);
            NewMatches { ids, new_count, count: matches.count_matches() as u64, digests }
        };
        run_blocking(usize::MAX, compare_matches).await
    }

    /// Makes [`NewMatches::digests`] the seen matches of the search `name`, if that exists.
    pub async fn mark_matches_seen(
        &self,
        name: SavedSearchName,
        digests: Vec<MatchDigest>,
        time: String,
        attempt: &Attempt,
    ) -> Result<()> {
        let digest = attempt.hash_request(&codec::encode(&("mark seen", &name, &digests)));
        let max_matches =
            name.get_search(&self.load_current_rows().await?).map_or(0, |old| old.max_matches);
        let _memory =
            RecordCharge::reserve(MEMORY_PER_WRITTEN_MATCH * max_matches as usize).await?;
        let list_rows = move |view: &RowView| {
            let search =
                name.get_search(view).map(|old| SavedSearch { seen_at: time.clone(), ..old });
            search.map(|search| name.build_rows(&search, digests.clone())).unwrap_or_default()
        };
        self.write_rows(attempt, digest, list_rows).await
    }

    /// Removes the search `name`, if it exists.
    pub async fn remove_saved_search(
        &self,
        name: SavedSearchName,
        attempt: &Attempt,
    ) -> Result<()> {
        let digest = attempt.hash_request(&codec::encode(&("remove search", &name)));
        let list_rows = move |view: &RowView| {
            let keys =
                [RowKind::SavedSearch, RowKind::SeenMatches].map(|kind| name.build_key(kind));
            keys.into_iter().filter(|key| view.get_row(key).is_some()).map(build_removal).collect()
        };
        self.write_rows(attempt, digest, list_rows).await
    }

    async fn load_current_rows(&self) -> Result<RowView> {
        self.synchronize().await?;
        self.0.snapshots.retry_read(|| self.load_rows()).await
    }
}
