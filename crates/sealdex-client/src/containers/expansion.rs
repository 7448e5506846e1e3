//! Begins the expansion of a container that an earlier release stored as one document, and ends a
//! split that cannot finish.

use std::collections::BTreeSet;

use bytes::Bytes;
use sealdex_protocol::codec;
use sealdex_text::query::{Grammar, Query};
use sealdex_text::{ExtractedText, LabelSelection};

use super::queries::{list_member_ids, select_members};
use crate::holds::HoldTable;
use crate::record::Record;
use crate::record::relation::{IS_DELETED, Relation, Role};
use crate::restriction::list_denials;
use crate::settings::{decode_setting, get_setting};
use crate::snapshot::LoggedOperation;
use crate::update::Records;
use crate::{Attempt, Body, Client, Document, Error, KeywordSet, Result, WallLabels};

/// The keywords that the API keys of unfinished restores deny. No backup has it.
const RESTORED_DENIALS_SETTING: &str = "restored-denials";

type DeniedKeywords = Vec<(String, Grammar)>;

impl Client {
    /// Makes the members of earlier releases' containers inherit `keywords` like those that a stored
    /// key denies, or with `is_installed` ends that. A restore installs its keys after its documents.
    pub async fn record_restored_denials(
        &self,
        keywords: &[(String, Grammar)],
        is_installed: bool,
        step: &Attempt,
    ) -> Result<()> {
        let step = step.begin_step(None);
        let own = BTreeSet::from_iter(keywords.iter().map(codec::encode));
        loop {
            let (version, stored) = self.read_restored_denials()?;
            let mut modified = stored.clone();
            modified.retain(|keyword| !own.contains(&codec::encode(keyword)));
            modified.extend(keywords.iter().filter(|_| !is_installed).cloned());
            let value = codec::encode(&modified);
            if modified == stored
                || step.put_setting(&[], RESTORED_DENIALS_SETTING, version, &value).await?
            {
                return Ok(());
            }
        }
    }

    /// Returns the labels of `protected`, and those that the keys of unfinished restores deny.
    pub(super) fn add_restored_denials(&self, protected: &LabelSelection) -> Result<WallLabels> {
        let mut labels = protected.clone();
        for (keyword, grammar) in self.read_restored_denials()?.1 {
            let denied = KeywordSet::parse_denied(vec![keyword], grammar);
            labels.terms.extend(LabelSelection::from_queries(denied.get_queries()).terms);
        }
        Ok(WallLabels::from_selection(&labels))
    }

    fn read_restored_denials(&self) -> Result<(u64, DeniedKeywords)> {
        decode_setting(get_setting(&self.0.cluster, RESTORED_DENIALS_SETTING)?)
    }

    /// Ends the split of the container `id` if its change still has `change_id`. The members so far
    /// stay, and an unread one with the warning `cause` stands for the others, as in a damaged file.
    pub async fn abandon_split(&self, id: &str, change_id: u64, cause: &str) -> Result<()> {
        let Some(change) = self.load_change(id).await?.filter(|change| {
            let pending = &change.pending;
            pending.id == change_id && pending.stored_count.is_some() && !pending.modifies_members()
        }) else {
            return Ok(());
        };
        // No other document can have taken this ID.
        let key = format!("(unread members {change_id:016x})");
        let Some(member_id) = list_member_ids(id, &key).next() else { return Ok(()) };
        let warning = Some(format!("further members are not stored, because {cause}"));
        let extracted = ExtractedText { warning, ..ExtractedText::default() };
        let mut body = Body::from_extracted_file(key, Bytes::new(), extracted);
        let role =
            Role::Member { suffix_bytes: (member_id.len() - id.len()) as u32, is_unread: true };
        body.set_relation(Relation { role, ..Relation::default() });
        let hash = self.0.cluster.keys.hash_document_id(member_id.as_bytes());
        let keywords = change.record.list_labels().into_iter().map(str::to_owned).collect();
        let member = Record::encode_restored(&Document { id: member_id, keywords, body })?
            .inherit_protection(&change.record);
        let decide = move |_: &Records, _: &HoldTable| Ok(vec![(hash, Some(member.clone()))]);
        let end_split = async {
            change.commit_members(vec![hash], &[], decide, |_| {}).await?;
            let deleted_ids = self.list_matching_ids(select_members(id, &[IS_DELETED])).await?;
            let document = self.get_document(id).await?.ok_or(Error::Superseded)?;
            change.finish_split(&document, deleted_ids.len() as u64).await
        };
        match end_split.await {
            Err(Error::Superseded) => Ok(()),
            result => result,
        }
    }

    pub(super) async fn begin_expansion(
        &self,
        id: &str,
        mut denied_keywords: DeniedKeywords,
    ) -> Result<()> {
        denied_keywords.extend(self.read_restored_denials()?.1);
        let hash = self.0.cluster.keys.hash_document_id(id.as_bytes());
        let decide = move |records: &Records, holds: &HoldTable| {
            let Some(whole) = records.get(&hash).filter(|record| record.awaits_expansion()) else {
                return Ok(Vec::new());
            };
            // What covers the labels alone covers the members anyway, until a label is removed.
            let labeled = whole.replace_relation(Some(Relation::for_new_container()));
            let is_inherited = |query: &Query| {
                let is_covered = match whole.get_analyzer_version() {
                    0 => whole.may_match(query, sealdex_text::ANALYZER_VERSION),
                    _ => whole.is_covered_by(query),
                };
                is_covered && !labeled.is_covered_by(query)
            };
            let walls = denied_keywords
                .iter()
                .flat_map(|(keyword, grammar)| list_denials(keyword, *grammar));
            let mut inherited_walls =
                Vec::from_iter(walls.filter_map(|(query, id)| id.filter(|_| is_inherited(&query))));
            inherited_walls.sort_unstable();
            inherited_walls.dedup();
            let relation = Relation { inherited_walls, ..Relation::for_stored_container() };
            let record = whole.replace_relation(Some(relation));
            let record = record.keep_holds(holds.list_hold_ids(is_inherited));
            Ok(vec![LoggedOperation::new(hash, Some(record))])
        };
        self.commit_derived_records(&[hash], &[], decide).await
    }
}
