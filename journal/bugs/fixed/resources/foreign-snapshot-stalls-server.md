# A server with the snapshot of another cluster neither rejoins nor exits

Found by a model tester.

**How it shows.** `log/snapshot` is copied from another cluster. The server waits without end to verify its log.

**Cause.** A snapshot names no cluster. The server takes the keys of its peers from it, and so refuses all of them.

**Fix.** A snapshot that records another key for the server itself counts as corrupt, and the server rejoins. That needs no new format.

**Test.** `server_with_the_snapshot_of_another_cluster_rejoins` in `crates/sealdex-server/tests/log/rejoin.rs`.
