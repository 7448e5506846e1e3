//! The subdirectories of a gateway's data directory.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;

/// Creates `directory` if it is missing, but not its parent, which may be an unmounted disk. The
/// caller's next use of `directory` reports a failure.
pub(crate) fn recreate_directory(directory: &Path) {
    _ = DirBuilder::new().mode(0o700).create(directory);
}
