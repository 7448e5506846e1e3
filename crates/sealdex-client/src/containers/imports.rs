//! Adapts the containers and members of an import, and begins the expansion of a container that an
//! earlier release has stored.

use std::collections::BTreeSet;

use sealdex_protocol::limits::MAX_BATCH_OPERATIONS;
use sealdex_text::query::{Grammar, Query};

use super::replacement::adapt_put;
use crate::holds::HoldTable;
use crate::record::Record;
use crate::record::relation::{IS_CONTAINER, IS_UNEXPANDED, ROLE_TERMS, Relation};
use crate::restriction::list_denials;
use crate::snapshot::{HashedRecord, LoggedOperation};
use crate::update::Records;
use crate::{Client, Error, Restriction, Result};

/// The versions of some containers.
#[derive(Default, PartialEq)]
pub(crate) struct ContainerVersions(BTreeSet<[u8; 16]>);

impl ContainerVersions {
    fn add_records(&mut self, records: &[Record]) {
        let containers = records.iter().filter(|record| record.get_role().keeps_members());
        self.0.extend(containers.map(Record::compute_version_hash));
    }
}

impl Client {
    /// Adapts the `records` of a bulk import to the containers and members that they replace.
    /// Returns those containers, for [`Self::check_replaced_containers`].
    pub(crate) async fn adapt_imported_records(
        &self,
        records: &mut [HashedRecord],
    ) -> Result<ContainerVersions> {
        let mut containers = ContainerVersions::default();
        let cluster = &self.0.cluster;
        self.prepare_related_puts(Vec::from_iter(records.iter().map(|new| &new.record))).await?;
        let holds = self.0.holds.load_table(cluster)?;
        for records in records.chunks_mut(MAX_BATCH_OPERATIONS).filter(|_| holds.requires_guards())
        {
            let hashes = Vec::from_iter(records.iter().map(|new| new.hash));
            let replaced = self.read_marked_records(&hashes, &ROLE_TERMS).await?;
            containers.add_records(&replaced);
            let hash_record =
                |old: Record| (cluster.keys.hash_document_id(old.get_header().id), old);
            let replaced = Records::from_iter(replaced.into_iter().map(hash_record));
            let absent = records.iter_mut().filter(|new| !replaced.contains_key(&new.hash));
            self.add_later_labels(absent.map(|new| &mut new.record).collect()).await?;
            for new in records {
                let old = replaced.get(&new.hash);
                new.record = adapt_put(old, &new.record)?;
                if old.is_some() {
                    self.check_container_change(
                        old,
                        &new.record,
                        (&Restriction::default(), &holds),
                    )
                    .await?;
                }
                tokio::task::coop::consume_budget().await;
            }
        }
        Ok(containers)
    }

    /// Fails unless the containers that `records` replace are still `expected`, so that the part
    /// is built again: its pending changes lead only from those versions to the imported ones.
    pub(crate) async fn check_replaced_containers(
        &self,
        records: &[HashedRecord],
        expected: &ContainerVersions,
    ) -> Result<()> {
        if !self.0.holds.load_table(&self.0.cluster)?.requires_guards() {
            return Ok(());
        }
        let mut actual = ContainerVersions::default();
        for records in records.chunks(MAX_BATCH_OPERATIONS) {
            let hashes = Vec::from_iter(records.iter().map(|new| new.hash));
            let terms = [IS_CONTAINER, IS_UNEXPANDED];
            actual.add_records(&self.read_marked_records(&hashes, &terms).await?);
        }
        match actual == *expected {
            true => Ok(()),
            false => Err(Error::Unavailable {
                reason: "a container changed while it was being replaced".into(),
            }),
        }
    }

    pub(super) async fn begin_expansion(
        &self,
        id: &str,
        denied_keywords: Vec<(String, Grammar)>,
    ) -> Result<()> {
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
