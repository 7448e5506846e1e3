//! The classes of requests, and what one user may have of each.

use crate::limits;

/// Requests that share a concurrency limit, so that one class cannot starve another.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum RequestClass {
    Read,
    Update,
    Upload,
    Transfer,
    Backup,
    Administration,
}

pub(super) struct ClassLimits {
    pub name: &'static str,
    /// A lone user's admitted requests. All users together have at most twice as many.
    pub max_admitted: usize,
    /// How many of a user's admitted requests run. The others wait.
    pub max_running: usize,
    /// How many run while they are slow.
    pub min_running: usize,
}

pub(super) const CLASS_COUNT: usize = 6;

/// In the order of the variants of [`RequestClass`].
pub(super) const CLASS_LIMITS: [ClassLimits; CLASS_COUNT] = [
    ClassLimits {
        name: "reads",
        max_admitted: limits::MAX_CONCURRENT_READS,
        max_running: limits::MAX_RUNNING_READS,
        min_running: limits::MIN_RUNNING_READS,
    },
    ClassLimits {
        name: "updates",
        max_admitted: limits::MAX_CONCURRENT_UPDATES,
        max_running: limits::MAX_RUNNING_UPDATES,
        // Updates share their fsyncs, so fewer of them would not be quicker.
        min_running: limits::MAX_RUNNING_UPDATES,
    },
    ClassLimits::without_queue("file uploads", limits::MAX_CONCURRENT_UPLOADS),
    ClassLimits::without_queue(
        "imports, exports and changes by query",
        limits::MAX_CONCURRENT_TRANSFERS,
    ),
    ClassLimits::without_queue("backups and restores", limits::MAX_CONCURRENT_TRANSFERS),
    ClassLimits::without_queue("administrative requests", limits::MAX_CONCURRENT_ADMINISTRATION),
];

impl ClassLimits {
    const fn without_queue(name: &'static str, limit: usize) -> Self {
        Self { name, max_admitted: limit, max_running: limit, min_running: limit }
    }
}
