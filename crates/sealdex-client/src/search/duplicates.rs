//! Counts the copies of a file or a message once (`journal/decisions/search/duplicates.md`).
//!
//! Every gateway's tables have the [keys](crate::record::Record::get_duplicate_key) of all files, so
//! the coordinator compares the matches that the walls have left, and reads no record.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use itertools::Itertools;
use sealdex_api::{CUSTODIAN_FIELD, DuplicateGroup};
use sealdex_protocol::RunId;
use sealdex_text::fields::split_field_label;
use sealdex_text::query::Query;
use sealdex_text::term::Term;

use super::matched_version::MatchedVersion;
use super::matches::{Candidate, Matches};
use super::request::{PreparedSearch, SearchRequest};
use super::results::SearchResults;
use crate::cluster::run_blocking;
use crate::ownership::{ListValues, ask_owners, list_field_values};
use crate::record::relation::{FamilyRole, MEMBER_SEPARATOR};
use crate::snapshot::{MigrationState, RunView};
use crate::{Client, Error, Result};

/// Keeps the reply of an owner small enough for the timeout of a call.
const MAX_DOCUMENTS_PER_CALL: usize = 1 << 14;
/// Its key and its location, while they are sorted.
const MEMORY_PER_MATCH: usize = 32;
/// Besides its ID, of which the groups, the query, its plan and the reply each have a copy.
const MEMORY_PER_COPY: usize = 256;

/// The matches of one search that are copies of each other.
pub struct Duplicates {
    matches: Arc<Matches>,
    /// Each has at least two documents. The first stands for all, and the others ascend by ID.
    groups: Vec<Vec<(String, Candidate)>>,
}

/// Returns the ID of the message if `id` is that of an attachment. Tables have no roles, but only a
/// message is a member whose ID starts those of others. `prefixes` has such starts.
fn find_family_id<'a>(id: &'a str, prefixes: &HashSet<String>) -> &'a str {
    let family_id = FamilyRole::Attachment.get_family_id(id);
    if family_id.contains(MEMBER_SEPARATOR) && !prefixes.contains(id) { family_id } else { id }
}

impl Duplicates {
    fn new(matches: Arc<Matches>, candidates: impl Iterator<Item = Candidate>) -> Self {
        let add_key = |candidate| Some((matches.get_duplicate_key(candidate)?, candidate));
        let mut keyed = Vec::from_iter(candidates.filter_map(add_key));
        keyed.sort_unstable();
        let groups =
            keyed.chunk_by(|left, right| left.0 == right.0).filter(|group| group.len() > 1);
        let add_id = |&(_, candidate): &(_, Candidate)| {
            (String::from_utf8_lossy(&matches.get_id(candidate)).into_owned(), candidate)
        };
        let groups = groups.map(|group| group.iter().map(add_id).sorted_unstable().collect());
        let mut groups: Vec<Vec<_>> = groups.collect();
        let prefixes =
            groups.iter().flatten().filter_map(|(id, _)| id.rsplit_once(MEMBER_SEPARATOR));
        let prefixes = HashSet::from_iter(prefixes.map(|(prefix, _)| prefix.to_owned()));
        let family_ids = groups.iter().flatten().map(|(id, _)| find_family_id(id, &prefixes));
        let mut family_sizes = HashMap::from_iter(family_ids.map(|id| (id.to_owned(), 0_u32)));
        for &(_, candidate) in keyed.iter().filter(|_| !groups.is_empty()) {
            let id = matches.get_id(candidate);
            let size =
                family_sizes.get_mut(find_family_id(&String::from_utf8_lossy(&id), &prefixes));
            size.into_iter().for_each(|size| *size += 1);
        }
        // So a message and its attachments come from one copy, if any has all that match.
        for group in &mut groups {
            let family_ids = group.iter().map(|(id, _)| find_family_id(id, &prefixes));
            let ranks = family_ids.map(|id| (Reverse(family_sizes[id]), id));
            let first_index = ranks.position_min().expect("a group has two documents");
            group[..=first_index].rotate_right(1);
        }
        Self { groups, matches }
    }

    fn iter_omitted_ids(&self) -> impl Iterator<Item = &str> {
        self.groups.iter().flat_map(|group| &group[1..]).map(|(id, _)| id.as_str())
    }

    fn estimate_memory(&self) -> usize {
        self.groups.iter().flatten().map(|(id, _)| MEMORY_PER_COPY + 4 * id.len()).sum()
    }
}

impl Client {
    /// Like [`Self::search`], but of the matches that are copies of each other, only one matches: that
    /// whose family has the most matches, and then the lowest ID. `reserve_memory` gets the bytes that this holds.
    pub async fn search_distinct<E: From<Error>>(
        &self,
        mut request: SearchRequest,
        mut reserve_memory: impl FnMut(usize) -> Result<(), E>,
    ) -> Result<(SearchResults, Duplicates), E> {
        self.check_duplicate_keys().await?;
        let (keys, searcher) = (self.0.cluster.keys.clone(), &self.0.searcher);
        let query = request.take_query()?;
        let request = SearchRequest { query: Some(query.clone()), skip_count: false, ..request };
        let unpaged = SearchRequest {
            limit: None,
            cursor: None,
            sort: Default::default(),
            facets: None,
            keeps_hits: false,
            ..request.clone()
        };
        let unpaged =
            PreparedSearch { keeps_matches: true, ..PreparedSearch::new(&keys, unpaged)? };
        let mut searches = [unpaged, PreparedSearch::new(&keys, request.clone())?];
        self.pin_searches(&mut searches).await?;
        let [unpaged, PreparedSearch { pinned, .. }] = searches;
        let matches = searcher.run_search(&Arc::new(unpaged)).await?.matches;
        let matches = matches.expect("`keeps_matches` is set");
        reserve_memory(MEMORY_PER_MATCH * matches.count_candidates())?;
        let find_duplicates = move || {
            let candidates = (0..=matches.runs.len()).flat_map(|source| {
                matches.iter_ordinals(source, 0).map(move |ordinal| Candidate { source, ordinal })
            });
            Duplicates::new(matches.clone(), candidates)
        };
        let duplicates = run_blocking(usize::MAX, find_duplicates).await?;
        reserve_memory(duplicates.estimate_memory())?;
        let prepare = move || {
            let ids =
                Vec::from_iter(duplicates.iter_omitted_ids().map(Term::from).sorted_unstable());
            // The condition is there without any ID too, so that the plan does not show whether it has one.
            let omitted = Query::Ids(ids.into());
            let request = SearchRequest { query: Some(Query::all([query, !omitted])), ..request };
            let search = PreparedSearch::new(&keys, request)?;
            Ok::<_, Error>((PreparedSearch { pinned, is_batchable: false, ..search }, duplicates))
        };
        let (search, duplicates) = run_blocking(usize::MAX, prepare).await??;
        let results = searcher.run_search(&Arc::new(search)).await?;
        Ok((results.with_earlier_trace(duplicates.matches.trace.clone()), duplicates))
    }

    /// Returns the groups of copies among `versions`, which are from one search.
    pub async fn group_versions(
        &self,
        versions: Vec<&MatchedVersion>,
    ) -> Result<Vec<DuplicateGroup>> {
        self.check_duplicate_keys().await?;
        let Some(matches) = versions.first().map(|first| first.matches.clone()) else {
            return Ok(Vec::new());
        };
        let candidates = Vec::from_iter(versions.iter().map(|version| version.candidate));
        let find_duplicates = move || Duplicates::new(matches, candidates.into_iter());
        self.describe_duplicates(run_blocking(usize::MAX, find_duplicates).await?, |_| true).await
    }

    /// Returns the groups whose first ID `is_selected`, ascending by that.
    pub async fn describe_duplicates(
        &self,
        Duplicates { matches, mut groups }: Duplicates,
        is_selected: impl Fn(&str) -> bool,
    ) -> Result<Vec<DuplicateGroup>> {
        groups.retain(|group| is_selected(&group[0].0));
        groups.sort_unstable();
        let documents = groups
            .iter()
            .enumerate()
            .flat_map(|(index, group)| group.iter().map(move |&(_, candidate)| (candidate, index)));
        let documents = Vec::from_iter(documents.sorted_unstable());
        let mut custodians = vec![BTreeSet::new(); groups.len()];
        for chunk in documents.chunks(MAX_DOCUMENTS_PER_CALL) {
            let candidates = Vec::from_iter(chunk.iter().map(|&(candidate, _)| candidate));
            let values = self.list_custodians(&matches, &candidates).await?;
            chunk.iter().zip(values).for_each(|(&(_, index), own)| custodians[index].extend(own));
            tokio::task::yield_now().await;
        }
        let described = groups.into_iter().zip(custodians).map(|(group, custodians)| {
            let mut ids = group.into_iter().map(|(id, _)| id);
            DuplicateGroup {
                id: ids.next().expect("a group has two documents"),
                duplicate_ids: ids.collect(),
                custodians: custodians.into_iter().collect(),
            }
        });
        Ok(described.collect())
    }

    /// Fails while some files may lack their keys.
    pub(crate) async fn check_duplicate_keys(&self) -> Result<()> {
        if self.0.snapshots.load_migration_state().await? == MigrationState::COMPLETE {
            return Ok(());
        }
        let reason = "deduplicate needs the documents that are being indexed again after an \
                      upgrade; retry later, or omit it";
        Err(Error::Unavailable { reason: reason.into() })
    }

    /// Returns the values of [`CUSTODIAN_FIELD`] for each of the ascending `candidates`.
    async fn list_custodians(
        &self,
        matches: &Matches,
        candidates: &[Candidate],
    ) -> Result<Vec<Vec<String>>> {
        let sources = candidates.chunk_by(|left, right| left.source == right.source);
        let sources = Vec::from_iter(sources.map(|own| {
            (matches.get_run(own[0].source), Vec::from_iter(own.iter().map(|next| next.ordinal)))
        }));
        let ordinals_by_run = HashMap::<RunId, _>::from_iter(
            sources.iter().filter_map(|(run, ordinals)| Some((run.as_ref()?.run.id, ordinals))),
        );
        let create_question = |runs: &[&RunView]| ListValues {
            field: CUSTODIAN_FIELD.into(),
            ordinals: runs.iter().map(|view| ordinals_by_run[&view.run.id].clone()).collect(),
        };
        let runs = sources.iter().filter_map(|(run, _)| *run).collect();
        let mut foreign = HashMap::default();
        for (runs, answer) in ask_owners(&self.0.searcher, runs, create_question).await {
            foreign.extend(
                runs.iter().zip(answer).filter_map(|(view, own)| Some((view.run.id, own?))),
            );
        }
        let list_tail_values = |&ordinal: &u32| {
            let mut values = Vec::new();
            matches.tail[ordinal as usize].record.visit_field_labels(|label| {
                let label = split_field_label(label).filter(|&(name, _)| name == CUSTODIAN_FIELD);
                values.extend(label.map(|(_, value)| value.to_owned()));
            });
            values
        };
        let mut all = Vec::with_capacity(candidates.len());
        for (run, ordinals) in &sources {
            let values = match run {
                None => Some(ordinals.iter().map(list_tail_values).collect()),
                Some(view) if view.is_local() => list_field_values(view, CUSTODIAN_FIELD, ordinals),
                Some(view) => foreign.remove(&view.run.id),
            };
            all.extend(values.ok_or_else(|| Error::Unavailable {
                reason:
                    "no gateway has answered with the custodians of the duplicates; retry".into(),
            })?);
        }
        Ok(all)
    }
}
