//! Fault injection and history checking for Sealdex clusters of real processes.
//!
//! A [`workload`] sends requests to gateways and records a [`history`], which the [`checker`] tests
//! against the product's promises. A [`campaign`] does so while it injects [`faults`] into a
//! [`cluster`]. See `docs/internals/testing.md`.
//!
//! # Faults
//!
//! Each round injects overlapping faults into a minority of the servers and into any gateways,
//! often just after starting an import or a compaction, or during a repair or membership change.
//! Another minority is chosen only when `status` and `verify` report full health. Before that, the
//! gateways get twelve pauses of up to 0.8 s, which do not count as faults.
//!
//! | Fault | Method |
//! |---|---|
//! | `kill`, `pause` | SIGKILL, SIGSTOP |
//! | `isolate`, `block-inbound`, `block-outbound`, `partial-partition`, `slow-network` | A relay in front of each server holds back or delays the bytes of chosen links. |
//! | `empty-disk`, `old-disk` | Restart with an empty directory, or with an earlier copy. |
//! | `flip-bytes` | Up to 128 bytes change in the files of a running process, which restarts later. |
//! | `full-disk` | The process's own tmpfs is filled. Needs permission to mount. |
//! | `clock-jump` | The wall clock moves by up to ten years. Needs libfaketime. |
//! | Whole cluster | All processes are killed, the network splits in two, all connections are reset, or a server is added or removed. |
//! | Directed | The leader is isolated together with a gateway; all replies to gateways are withheld; a server forgets committed writes while the rest of their majority is down. |
//!
//! A fault that the machine cannot inject is printed as `SKIPPED`.
//!
//! # Matters
//!
//! A matter has four documents, one label, a hold on it, a wall that denies it to one writer, and
//! an API key. It begins with a restore of its backup, followed by at least 150 writes: puts,
//! imports, deletes, label changes, both changes by query, changes of the hold and the wall, the
//! key's revocation and further restores. Some deletes race with a hold or a label. A write without
//! a reply after 100 ms is also sent to the next gateway, and its first attempt keeps running.
//! Readers query every gateway, as the admin and as the walled writer. Holds are released for every
//! other 10 s, so that unconditional updates are tested too.
//!
//! Each matter's history must be linearizable, refusals included. A violation quotes the latest
//! writes.
//!
//! | Violation | Meaning |
//! |---|---|
//! | `LateWrite` | An attempt applied after its retry was acknowledged. |
//! | `ReadPastWall`, `WritePastWall` | The writer reached a walled document, also during a restore. |
//! | `IgnoredHold` | A held document was deleted or replaced, or was restored before its hold. |
//! | `RevivedKey`, `RevivedHold` | A revoked key or a released hold came back. |
//!
//! # Key rotations
//!
//! Between faults, and while they last, the campaign installs a next key with rolling restarts and
//! requests the rotation. Further faults follow at once, and some kill all gateways together. When
//! the rotation has finished, it restarts the gateways with only the new key, and begins again.
//! Matters restore backups under either key. These restarts do not count as faults.
//!
//! At the end, the last rotation must finish within 120 s. The gateways then restart with empty
//! disks and only the last key, `verify` must be clean, and every document and content is read. One
//! content fills a whole object, which nothing but a rotation copies.
//!
//! # The heavy campaign
//!
//! `sealdex-faults heavy` adds clients with large data. Each minority gets more faults, and each
//! round pauses a gateway for 12 to 25 s, beyond its sessions. It needs about 4 GB of disk, and up
//! to 3 GB for each tmpfs.
//!
//! | Client | Does | Checks |
//! |---|---|---|
//! | Importer | Imports `--documents` (300,000), then ranges of them, each in several chunks. That causes merges and splits | |
//! | Restorer | Restores backups of a tenth as many documents, taken from another cluster | |
//! | `--uploaders` (1) | Replace six files of up to `--max-content-bytes` (40 MB), and `--small-files` (200) of up to `--max-small-file-bytes` or from `--files` | |
//! | Relabeler | Changes a label of files and by query, in a race with their writers | |
//! | Searcher | Streams results of up to all documents | every document's presence, and the count |
//! | Downloader | Reads the files | their bytes |
//! | Scanner | Exports, or takes a full or incremental backup and restores it into a new cluster | every document's keywords and content, and that they form one snapshot |
//!
//! Each writer deletes some of its documents after a write. If its gateway stops responding, it
//! retries elsewhere and leaves the first attempt running, so a late attempt would bring those
//! documents back. A request that lasts ten minutes and a task that a gateway has to restart are
//! violations too. The text of the files is not searched. At the end the leader and the rest of the
//! largest minority are destroyed, and an export and a restored backup must have every byte.
//!
//! # The soak
//!
//! ```text
//! TMPDIR=/dev/shm target/release/sealdex-faults heavy --duration 3600 --purge-deadline 40 --no-compaction --keep-key --matters 0 \
//!     --documents 2000 --small-files 1000 --max-small-file-bytes 600000 --max-content-bytes 600000 --uploaders 4 --rate 100
//! ```
//!
//! This replaces files of 300 KB for an hour, so that the collection runs during the faults.
//! `cargo test` has a run of 20 s.
//!
//! | Option | Effect |
//! |---|---|
//! | `--purge-deadline` | Sets `indexer.purge_deadline_seconds`. At the end the packs must shrink to what the live contents allow |
//! | `--no-compaction`, `--keep-key` | Both would rewrite every pack. Omit them to test that too |
//! | `--upgrade-from BINARY` | An earlier release stores the documents and files. After the upgrade, ten rounds of kills interrupt the migration |
//!
//! Every 10 s a line with `space:` shows the largest server's files and snapshot, and the packs'
//! bytes and write amplification. The snapshot grows until it has the 262,144 remembered requests.
//! `tests/known_bugs/test_backup_jobs.py` kills and pauses gateways during a backup to MinIO and
//! its restore. It needs `minio`, which `.ci/run` installs. `tests/known_bugs/test_collection.py`
//! lets collections run during moves, a stalled export, a stalled import and the label changes of a
//! paused gateway. `tests/known_bugs/soak_partitioning.py` compares whole replies of partitioned
//! gateways with a model, behind walls and during faults.

#![forbid(unsafe_code)]

pub mod campaign;
pub mod checker;
pub mod cluster;
pub mod containers;
pub mod faults;
pub mod gateway_client;
pub mod heavy;
pub mod history;
mod matters;
pub mod model;
pub mod report;
pub mod retry;
pub mod workload;
