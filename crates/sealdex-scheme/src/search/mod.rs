//! The search of one run, without I/O.
//!
//! A [`Plan`] orders the terms of a [`Formula`] once for all runs. For each run, a [`RunSearch`]
//! names the scans of round 1 and the probes of round 2, and evaluates the formula on their replies
//! and on the resident index.

mod formula;
mod in_process;
mod matched_leaves;
mod run;
mod terms;

pub use self::formula::{Formula, Plan};
pub use self::in_process::{InProcessError, InProcessSearcher, Traffic};
pub use self::matched_leaves::{Leaf, LeafVisitor};
pub use self::run::{FetchedLists, RunSearch};
pub use self::terms::Terms;
