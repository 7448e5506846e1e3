//! The invariants that every plan keeps. The planner's model test disables each one in turn.

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Invariant {
    /// No document is replaced or moved on weak evidence while its directory may not be mounted.
    LostDirectories,
    /// No document is replaced or deleted while a failed or unread file may continue it.
    ContinuedDocuments,
    /// The labels and the deletions of a container's members stay with the file that has those members.
    ContainerMembers,
    /// A document gains a label only through its own file.
    ProvenLabels,
    /// No file is stored without a walled or held label that it may need.
    ProtectedLabels,
    /// After a failure, the next run has at least the evidence of this one.
    FailureRecords,
}

#[cfg(test)]
thread_local! {
    pub(super) static DISABLED_INVARIANT: std::cell::Cell<Option<Invariant>> =
        const { std::cell::Cell::new(None) };
}

impl Invariant {
    #[cfg(not(test))]
    pub fn is_enforced(self) -> bool {
        true
    }

    #[cfg(test)]
    pub fn is_enforced(self) -> bool {
        DISABLED_INVARIANT.get() != Some(self)
    }
}
