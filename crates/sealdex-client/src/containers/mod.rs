//! Mailboxes and archives, whose members are documents of their own.
//!
//! No record lists the members: each has an index term for its container. A request changes only
//! the container's record, and stores in it what that means for the members ([`replacement`],
//! [`commit`]). Anyone then applies that change in batches ([`change`], [`moves`], [`split`]), each of which
//! also writes the container's record, and so applies only while the change is current.

mod access;
mod backlog;
mod change;
mod commit;
mod completeness;
mod copies;
mod copying;
mod damaged_items;
mod deletions;
mod expansion;
mod families;
mod imports;
mod late_members;
mod marks;
mod moves;
mod ownership;
mod queries;
mod refusals;
mod replacement;
mod split;

pub use access::{ContentAccess, DocumentRole};
pub(crate) use deletions::MemberDeletions;
pub use families::build_relative_query;
pub(crate) use imports::{ContainerVersions, CopiedPart};
pub(crate) use marks::{MarkCache, ReadMarks};
pub(crate) use ownership::CopyJob;
pub use ownership::ImportedContainers;
pub use queries::build_member_query;
pub(crate) use queries::{select_hidden_documents, selects_hidden_documents};
pub(crate) use replacement::{RelatedRecords, set_container_preconditions};
pub use split::{ContainerSplit, MAX_CONCURRENT_MEMBERS, SplitMember};
