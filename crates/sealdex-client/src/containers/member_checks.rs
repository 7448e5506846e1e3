//! Checks what a change of a container implies for each of its members.

use sealdex_protocol::limits::MAX_DOCUMENT_KEYWORDS;
use sealdex_text::query::Query;

use super::queries::build_member_query;
use crate::holds::HoldTable;
use crate::record::Record;
use crate::record::relation::IS_MEMBER;
use crate::update::{LabelChange, LabelTerms};
use crate::{Client, Error, Restriction, Result};

/// Most checks fail at their first candidate, if at all.
const FIRST_READ_COUNT: usize = 64;
/// A record has each label among its terms and in its details, both times with its length.
const MIN_BYTES_PER_LABEL: usize = 4;

impl Client {
    /// Fails unless the caller may do to all members what replacing `old` with `new` implies.
    pub(super) async fn check_container_change(
        &self,
        old: Option<&Record>,
        new: &Record,
        rules @ (restriction, _): (&Restriction, &HoldTable),
    ) -> Result<()> {
        let Some(relation) = new.get_relation() else { return Ok(()) };
        let has_members = old.is_some_and(|old| old.get_role().keeps_members());
        if relation.pending.is_none() && !has_members {
            return Ok(());
        }
        let id = new.get_id();
        if !restriction.is_empty() {
            self.count_allowed_members(&id, restriction).await?;
        }
        let pending = relation.pending.unwrap_or_default();
        let known_hashes = [new.get_content_hash(), pending.split_options.compared_hash];
        let has_unknown_bytes =
            old.is_some_and(|old| !known_hashes.contains(&old.get_content_hash()));
        // A held member keeps its ID, too.
        if pending.deletes_members
            || has_members && has_unknown_bytes
            || pending.moved_to.is_some()
            || old.is_some_and(|old| new.conceals_content(old))
        {
            self.check_member_replacements(&id, rules, |_| Ok(None)).await?;
        }
        let Some(change) = LabelChange::from_pending(&pending) else { return Ok(()) };
        let id = pending.moved_from.unwrap_or(id);
        // The container itself may lack a protected label that its members would lose.
        for label in pending.removed_labels.iter().filter(|label| restriction.protects_label(label))
        {
            let holders = Query::all([build_member_query(&id), Query::from_label(label)]);
            if let Some(id) = self.list_matching_ids(holders).await?.pop() {
                return Err(Error::ProtectedLabel { id, label: label.clone() });
            }
        }
        self.check_member_labels(&id, &change, rules).await?;
        self.check_label_limits(&id, &change).await
    }

    /// Fails if `holds` forbid replacing a member of `id` with the result of `replace`. For a
    /// restricted caller, the error names only the container.
    pub(super) async fn check_member_replacements(
        &self,
        id: &str,
        rules: (&Restriction, &HoldTable),
        replace: impl Fn(&Record) -> Result<Option<Record>>,
    ) -> Result<()> {
        self.check_labeled_replacements(id, &[], rules, replace).await
    }

    /// Like [`Self::check_member_replacements`], for members that first get `added_labels`.
    pub(super) async fn check_labeled_replacements(
        &self,
        id: &str,
        added_labels: &[String],
        (restriction, holds): (&Restriction, &HoldTable),
        replace: impl Fn(&Record) -> Result<Option<Record>>,
    ) -> Result<()> {
        if holds.is_empty() {
            return Ok(());
        }
        let change = LabelChange::new(added_labels, &[]).ok();
        let terms = change.as_ref().map(LabelTerms::new).transpose()?;
        let is_affected = |leaf: &Query| terms.iter().any(|terms| terms.may_affect_leaf(leaf));
        let held = holds.select_candidates().remove_leaves(is_affected);
        let candidates = Query::all([build_member_query(id), held]);
        let check_member = |old: &Record| {
            let old = &old.add_stored_labels(added_labels);
            match holds.check_replacement(old, replace(old)?.as_ref()) {
                Err(Error::OnHold { id: member_id, hold, .. }) => {
                    let hold = hold.filter(|_| restriction.is_empty());
                    let member = hold.map(|hold| (member_id, hold));
                    Err(Error::HeldMember { id: id.to_owned(), member })
                }
                result => result,
            }
        };
        self.visit_members(&self.list_matching_ids(candidates).await?, check_member).await
    }

    /// Fails if `change` would take a member of `id` out of a hold, or out of a wall on several
    /// terms. It reads held members only if their hold depends on the labels of `change`.
    async fn check_member_labels(
        &self,
        id: &str,
        change: &LabelChange,
        rules @ (restriction, holds): (&Restriction, &HoldTable),
    ) -> Result<()> {
        let terms = LabelTerms::new(change)?;
        let relabel = |old: &Record| change.apply_to_member(old).unwrap_or_else(|| old.clone());
        if restriction.protects_compound_queries() {
            let protection = restriction.keep_only_protected_labels();
            let check = |old: &Record| protection.check_replacement(Some(old), Some(&relabel(old)));
            self.visit_members(&self.list_matching_ids(build_member_query(id)).await?, check)
                .await?;
        }
        match holds.has_leaf(|leaf| terms.may_affect_leaf(leaf)) {
            true => self.check_member_replacements(id, rules, |old| Ok(Some(relabel(old)))).await,
            false => Ok(()),
        }
    }

    /// Fails if `change` would give a member of `id` too many labels, or all of them too many bytes. It
    /// reads only very large records.
    async fn check_label_limits(&self, id: &str, change: &LabelChange) -> Result<()> {
        let added_count = change.count_added_labels();
        if added_count == 0 {
            return Ok(());
        }
        let min_bytes = MIN_BYTES_PER_LABEL * MAX_DOCUMENT_KEYWORDS.saturating_sub(added_count);
        let ids = self.list_matching_ids(build_member_query(id)).await?;
        change.check_added_bytes(ids.len())?;
        let sizes = self.list_record_sizes(&ids).await?;
        let large = ids.into_iter().zip(sizes).filter(|&(_, bytes)| bytes as usize >= min_bytes);
        let check_limits = |old: &Record| {
            let result = change.apply_to_record(old).map(drop);
            result
                .map_err(|error| error.with_field_prefix(format_args!("member {:?}", old.get_id())))
        };
        self.visit_members(&Vec::from_iter(large.map(|(id, _)| id)), check_limits).await
    }

    /// Calls `visit` with the record of each of the members `ids`, in bounded memory.
    async fn visit_members(
        &self,
        ids: &[String],
        visit: impl Fn(&Record) -> Result<()>,
    ) -> Result<()> {
        let (first_ids, other_ids) = ids.split_at(ids.len().min(FIRST_READ_COUNT));
        for ids in [first_ids, other_ids] {
            for batch in self.plan_member_batches(ids, 0).await? {
                let _reservation = self.reserve_batch_memory(&batch).await?;
                for record in self.read_marked_records(&batch.hashes, &[IS_MEMBER]).await? {
                    visit(&record)?;
                    tokio::task::coop::consume_budget().await;
                }
            }
        }
        Ok(())
    }
}
