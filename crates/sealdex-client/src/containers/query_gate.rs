//! Keeps a change, an export or a report by query from using the members of a container that has a
//! pending change. Its result would have some of them before that change, and others after it.
//!
//! Every test reads the snapshot of the request's own search.

use std::sync::Arc;

use foldhash::HashMap;
use sealdex_text::query::Query;

use super::access::build_request;
use super::queries::{select_any, select_unexpanded_containers};
use crate::cluster::run_concurrently;
use crate::document::FOLDER_PREFIX;
use crate::record::Record;
use crate::record::relation::{
    HAS_PENDING_CHANGE, IS_MEMBER, MEMBER_SEPARATOR, PendingChange, Role, build_container_term,
};
use crate::snapshot::CapturedSnapshot;
use crate::update::{LabelChange, LabelTerms};
use crate::{Client, Error, QUARANTINE_LABEL, Restriction, Result, SearchRequest};

const MAX_CONCURRENT_READS: usize = 16;
const MAX_CONTAINERS_PER_SEARCH: usize = 512;

/// Whether the split of a file decides the value of `leaf` for a member.
fn depends_on_split(leaf: &Query) -> bool {
    leaf.depends_on_analysis()
        || match leaf {
            Query::Term(term) => term.contains(FOLDER_PREFIX) || term.ends_with(QUARANTINE_LABEL),
            Query::Exists(test) => test.as_ref().is_some_and(|test| {
                [FOLDER_PREFIX, QUARANTINE_LABEL].iter().any(|label| label.starts_with(&*test.name))
            }),
            _ => true,
        }
}

/// Returns a query that a member matches if it matches `query` at any time during `pending`.
fn relax_query(query: &Query, pending: &PendingChange) -> Result<Query> {
    let terms = LabelChange::from_pending(pending).as_ref().map(LabelTerms::new).transpose()?;
    Ok(query.remove_leaves(|leaf| {
        pending.stored_count.is_some() && depends_on_split(leaf)
            || terms.as_ref().is_some_and(|terms| terms.may_affect_leaf(leaf))
    }))
}

impl Client {
    /// Fails with [`Error::Unavailable`] if a container with a pending change has a member that
    /// `request` matches, or may get one. Pins the snapshot of `request` if it has none.
    pub async fn check_idle_matches(&self, request: &mut SearchRequest) -> Result<()> {
        let query = request.take_query()?;
        request.query = Some(query.clone());
        self.pin_snapshot(request).await?;
        let snapshot = request.snapshot.as_ref().expect("the request is pinned");
        if !self.may_have_unfinished_containers(snapshot, true).await {
            return Ok(());
        }
        let new_members = [select_unexpanded_containers(), query.remove_leaves(depends_on_split)];
        let restriction = &request.restriction;
        if let Some(id) =
            self.find_first_match(Query::all(new_members), restriction, snapshot).await?
        {
            return Err(Error::from_busy_container(&id));
        }
        let mut containers = HashMap::<_, Vec<_>>::default();
        for (container, pending) in self.read_changing_containers(snapshot).await? {
            let ids = containers.entry(relax_query(&query, &pending)?).or_default();
            ids.extend([container.get_id()].into_iter().chain(pending.moved_from));
        }
        for (query, ids) in containers {
            self.check_no_matching_member(&query, &ids, restriction, snapshot).await?;
        }
        Ok(())
    }

    /// Fails with [`Error::Unavailable`] unless an export of `snapshot` can represent each container
    /// of which `restriction` allows a part. The line of a whole file makes an import repeat its split.
    pub(crate) async fn check_idle_containers(
        &self,
        restriction: &Restriction,
        snapshot: &Arc<CapturedSnapshot>,
    ) -> Result<()> {
        if !self.may_have_unfinished_containers(snapshot, false).await {
            return Ok(());
        }
        let mut ids = Vec::new();
        for (container, pending) in self.read_changing_containers(snapshot).await? {
            let (id, role) = (container.get_id(), container.get_role());
            if !pending.changes_stored_members()
                && (restriction.is_empty() || role == Role::Unexpanded)
                && !self.may_lose_bytes(&id, &pending, Some(snapshot)).await?
            {
                continue;
            } else if !role.is_deleted() && restriction.decide_access(&container)? {
                return Err(Error::from_busy_container(&id));
            }
            ids.push(id);
        }
        self.check_no_matching_member(&Query::from_constant(true), &ids, restriction, snapshot)
            .await
    }

    async fn read_changing_containers(
        &self,
        snapshot: &Arc<CapturedSnapshot>,
    ) -> Result<Vec<(Record, PendingChange)>> {
        let query = Some(Query::from_term(HAS_PENDING_CHANGE));
        let request =
            SearchRequest { query, snapshot: Some(snapshot.clone()), ..Default::default() };
        let reads = self.search_versions(request).await?.map(|version| async move {
            let record = self.read_version(&version).await?.record;
            let pending = record.get_relation().and_then(|relation| relation.pending);
            Ok((record, pending.unwrap_or_default()))
        });
        run_concurrently(MAX_CONCURRENT_READS, reads.collect()).await
    }

    /// The error names a container whose ID begins that of a member which `restriction` allows.
    async fn check_no_matching_member(
        &self,
        query: &Query,
        container_ids: &[String],
        restriction: &Restriction,
        snapshot: &Arc<CapturedSnapshot>,
    ) -> Result<()> {
        for ids in container_ids.chunks(MAX_CONTAINERS_PER_SEARCH) {
            let terms = ids.iter().map(|id| Query::Term(build_container_term(id)));
            let members = Query::all([Query::any(terms), select_any(&[IS_MEMBER]), query.clone()]);
            if let Some(member_id) = self.find_first_match(members, restriction, snapshot).await? {
                let is_container =
                    |id: &&String| member_id.starts_with(&[id, MEMBER_SEPARATOR].concat());
                return Err(Error::from_busy_container(
                    ids.iter().find(is_container).unwrap_or(&member_id),
                ));
            }
        }
        Ok(())
    }

    async fn find_first_match(
        &self,
        query: Query,
        restriction: &Restriction,
        snapshot: &Arc<CapturedSnapshot>,
    ) -> Result<Option<String>> {
        let request = SearchRequest {
            limit: Some(1),
            snapshot: Some(snapshot.clone()),
            ..build_request(query, restriction)
        };
        Ok(self.search(request).await?.collect_ids().await?.pop())
    }
}
