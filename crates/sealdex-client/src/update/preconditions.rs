//! Tells a concurrent job which versions each operation of an update could have replaced.

use std::cell::LazyCell;
use std::sync::Arc;

use sealdex_protocol::version::Version;
use sealdex_text::query::Query;

use super::request::{Dependency, Records};
use crate::cluster::Cluster;
use crate::record::Record;
use crate::restriction::LabelRule;
use crate::snapshot::{LoggedOperation, Precondition};
use crate::{Client, Restriction, WallLabels};

/// What an update's operations depend on, besides its caller's rule.
pub(super) struct DecisionBasis {
    depends_on_records: bool,
    can_log_labels: bool,
    cluster: Arc<Cluster>,
    walls: WallLabels,
}

impl DecisionBasis {
    pub fn new(client: &Client, dependency: Dependency) -> Self {
        Self {
            depends_on_records: !matches!(dependency, Dependency::Request(_)),
            can_log_labels: client.has_cluster_version(Version::V11),
            cluster: client.0.cluster.clone(),
            walls: client.0.wall_labels.lock().clone(),
        }
    }

    /// A delete whose decision has read only labels may already have the [`Precondition::Labels`] of its query.
    pub fn set_preconditions(
        &self,
        operations: &mut [LoggedOperation],
        records: &Records,
        restriction: &Restriction,
    ) {
        let can_log_labels = self.can_log_labels
            && operations.iter().any(|operation| operation.record.is_none())
            && restriction.get_min_analyzer() == 0
            && restriction.iter_required().all(|query| query.get_min_analyzer() == 0);
        let depends_on_versions = self.depends_on_records || !restriction.is_empty();
        let rule = LazyCell::new(|| {
            let required = Query::all(restriction.iter_required());
            LabelRule::new((&self.cluster.keys, &self.walls), required, restriction.iter_denied())
        });
        for operation in operations.iter_mut().filter(|operation| !operation.is_imported) {
            let old = records.get(&operation.get_hash());
            let query_test = match operation.precondition {
                Precondition::Labels(test) => Some(test),
                _ => None,
            };
            let depends_on_labels =
                can_log_labels && (!self.depends_on_records || query_test.is_some());
            operation.precondition = match (old, &operation.record) {
                (Some(old), None) if depends_on_versions && depends_on_labels => {
                    Precondition::Labels(rule.build_test(old, query_test))
                }
                _ if depends_on_versions => {
                    Precondition::Version(old.map(Record::compute_version_id).unwrap_or_default())
                }
                (_, Some(new)) if let Some(walls) = restriction.get_protected_labels() => {
                    Precondition::Walls(walls.compute_digest(Some(new)))
                }
                _ => operation.precondition,
            };
        }
    }
}
