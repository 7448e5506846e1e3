//! Tells a concurrent job which versions each operation of an update could have replaced.

use sealdex_protocol::version::Version;

use super::request::{Dependency, Records};
use crate::Restriction;
use crate::cluster::Cluster;
use crate::record::Record;
use crate::snapshot::{LoggedOperation, Precondition};

/// What an update's operations depend on, besides its caller's rule.
pub(super) struct DecisionBasis {
    depends_on_records: bool,
    can_log_labels: bool,
}

impl DecisionBasis {
    pub fn new(cluster: &Cluster, dependency: Dependency) -> Self {
        Self {
            depends_on_records: !matches!(dependency, Dependency::Request(_)),
            can_log_labels: cluster.has_version(Version::V11),
        }
    }

    /// A delete whose decision has read only labels may already have [`Precondition::Labels`].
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
        for operation in operations.iter_mut().filter(|operation| !operation.is_imported) {
            let old = records.get(&operation.get_hash());
            let depends_on_labels = can_log_labels
                && (!self.depends_on_records
                    || matches!(operation.precondition, Precondition::Labels(_)));
            operation.precondition = match (old, &operation.record) {
                (Some(old), None) if depends_on_versions && depends_on_labels => {
                    Precondition::Labels(old.compute_label_digest())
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
