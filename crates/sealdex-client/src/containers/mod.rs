//! Mailboxes and archives, whose members are documents of their own.
//!
//! No record lists the members: each has an index term for its container. A request changes only
//! the container's record, and stores in it what that means for the members ([`replacement`],
//! [`commit`]). Anyone then applies that change in batches ([`change`], [`moves`], [`split`]), each of which
//! also writes the container's record, and so applies only while the change is current. Until it ends,
//! no request writes the container or its members ([`exclusion`]), or uses them by query ([`query_gate`]).

mod access;
mod backlog;
mod batches;
mod change;
mod commit;
mod completeness;
mod content;
mod copies;
mod copying;
mod deletions;
mod exclusion;
mod expansion;
mod families;
mod guards;
mod history;
mod imports;
mod late_members;
mod marks;
mod matching;
mod member_checks;
mod moves;
mod orphans;
mod ownership;
mod plan;
mod queries;
mod query_gate;
mod queues;
mod refusals;
mod replacement;
mod request;
mod split;
mod steps;
mod visibility;

pub use access::{ContentAccess, DocumentRole};
pub(crate) use deletions::MemberDeletions;
pub use families::build_relative_query;
pub(crate) use guards::GuardCounter;
pub(crate) use history::HistoryRecorder;
pub(crate) use imports::{ContainerVersions, CopiedPart};
pub(crate) use marks::{MarkCache, ReadMarks};
pub use matching::MemberSummary;
pub(crate) use ownership::CopyJob;
pub use ownership::ImportedContainers;
pub use queries::build_member_query;
pub(crate) use queries::{select_hidden_documents, selects_hidden_documents};
pub(crate) use queues::ChangeQueues;
pub(crate) use replacement::{RelatedRecords, set_container_preconditions};
pub(crate) use request::ContainerRequest;
pub use split::{ContainerSplit, MAX_CONCURRENT_MEMBERS, SplitMember};
