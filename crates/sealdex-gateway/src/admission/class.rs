//! The classes of work, and what one user may have of each.

use crate::limits;

/// Requests, or steps of requests, that share a queue, so that one class cannot starve another.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum RequestClass {
    Read,
    /// The execution of a search with a phrase, proximity, a prefix or hits.
    TextSearch,
    Update,
    Upload,
    Transfer,
    Backup,
    Administration,
    /// The status and the metrics, which must answer while reads wait for a majority.
    Monitoring,
    /// The parsing of a file for the index.
    Extraction,
    /// The parsing of a file for a waiting reader.
    Display,
    /// The recognition of one image.
    Ocr,
    /// Other work on a blocking thread.
    Computation,
}

impl RequestClass {
    /// Whether an endpoint of this class changes nothing, and runs its own barrier.
    pub fn is_read(self) -> bool {
        matches!(self, Self::Read | Self::Monitoring)
    }

    /// Requests are shed, but not their later steps.
    pub(super) fn is_shed_under_overload(self) -> bool {
        matches!(self, Self::Read | Self::TextSearch | Self::Update)
    }
}

pub(super) const CLASS_COUNT: usize = 12;

/// The limits of a lone user. All users together have at most twice as much.
#[derive(Clone, Copy)]
pub(super) struct ClassLimits {
    pub name: &'static str,
    /// Running and waiting.
    pub max_admitted: usize,
    pub max_running: usize,
    /// How many run while they are slow.
    pub min_running: usize,
}

/// Returns the limits in the order of the variants of [`RequestClass`].
pub(super) fn list_class_limits(core_count: usize, ocr_bytes: usize) -> [ClassLimits; CLASS_COUNT] {
    let create_adaptive = |name, min_running| ClassLimits {
        name,
        max_admitted: limits::MAX_CONCURRENT_READS,
        max_running: limits::MAX_RUNNING_READS,
        min_running,
    };
    let create_fixed = |name, max_admitted, max_running| ClassLimits {
        name,
        max_admitted,
        max_running,
        min_running: max_running,
    };
    let create_unqueued = |name, max_admitted| create_fixed(name, max_admitted, 2 * max_admitted);
    // The requests that take these steps are already admitted.
    let create_step = |name, max_running| create_fixed(name, usize::MAX / 2, max_running);
    [
        create_adaptive("reads", limits::MIN_RUNNING_READS),
        create_adaptive("searches with phrases or prefixes", limits::MIN_RUNNING_TEXT_SEARCHES),
        // Updates share their fsyncs, so fewer of them would not be faster.
        create_fixed("updates", limits::MAX_CONCURRENT_UPDATES, limits::MAX_RUNNING_UPDATES),
        create_unqueued("file uploads", limits::MAX_CONCURRENT_UPLOADS),
        create_unqueued("imports, exports and changes by query", limits::MAX_CONCURRENT_TRANSFERS),
        create_unqueued("backups and restores", limits::MAX_CONCURRENT_TRANSFERS),
        create_unqueued("administrative requests", limits::MAX_CONCURRENT_ADMINISTRATION),
        create_unqueued("requests for the status", limits::MAX_CONCURRENT_ADMINISTRATION),
        create_step("extractions", 2 * core_count),
        create_step("text reads", 2 * core_count),
        create_step(
            "OCR processes",
            (ocr_bytes / limits::MEMORY_PER_OCR_PROCESS / 2).clamp(1, core_count),
        ),
        create_step("computations", 2 * core_count),
    ]
}
