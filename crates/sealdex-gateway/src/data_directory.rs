//! The subdirectories of a gateway's data directory.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use crate::config::{GatewayConfig, GatewayError};

/// Creates the subdirectory `name` of the data directory, and returns its path.
pub(crate) fn create_subdirectory(
    config: &GatewayConfig,
    name: &str,
) -> Result<PathBuf, GatewayError> {
    let directory = config.data_directory.join(name);
    match DirBuilder::new().recursive(true).mode(0o700).create(&directory) {
        Ok(()) => Ok(directory),
        Err(error) => Err(GatewayError::DataDirectory(directory, error)),
    }
}

/// Creates `directory` if it is missing, but not its parent, which may be an unmounted disk. The
/// caller's next use of `directory` reports a failure.
pub(crate) fn recreate_directory(directory: &Path) {
    _ = DirBuilder::new().mode(0o700).create(directory);
}
