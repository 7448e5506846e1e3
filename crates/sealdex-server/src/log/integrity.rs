//! Compares the files of a running replica with its memory, and writes them again.

use std::io;
use std::sync::Arc;

use super::disk::{CheckDepth, Identity, LogDirectory, create_corruption_error};
use super::replica::Replica;

/// Fails if a restart would not restore `replica`. Blocks.
pub(super) fn check_files(
    replica: &Replica,
    directory: &LogDirectory,
    identity: Identity,
    depth: CheckDepth,
) -> io::Result<()> {
    let name_file =
        |name| move |error: io::Error| io::Error::new(error.kind(), format!("{name}: {error}"));
    if directory.read_identity().map_err(name_file("log/identity"))? != identity {
        return Err(create_corruption_error("log/identity: the file is not this server's"));
    }
    replica.machine.check_snapshot(depth).map_err(name_file("log/snapshot"))?;
    replica.store.check_chunks(depth).map_err(name_file("log/wal"))
}

/// Writes the identity last, so that a crash cannot leave a new one beside a partial log.
pub(super) async fn rewrite_files(
    replica: &Arc<Replica>,
    directory: Arc<LogDirectory>,
    identity: Identity,
) -> io::Result<()> {
    let directory = replica
        .run_blocking(move |replica| {
            directory.recreate_directories()?;
            replica.machine.repair_snapshot().map(|()| directory)
        })
        .await?;
    replica.store.rewrite_chunks().await?;
    replica.run_blocking(move |_| directory.write_identity(&identity)).await
}
