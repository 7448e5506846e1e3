# A deleted document returned if another key resumed an interrupted `add`

Found by a model review.

**How it showed.** `add` was killed or lost the cluster, and one of the documents that it had stored since its last checkpoint was
deleted. The next `--sync` stored that file again if it had another API key, if it followed more than 262,144 commands later, or if the
file had moved.

**Cause.** Only [the put's `Idempotency-Key`](interrupted-add-revives-deleted.md) showed that it had applied. Such keys were scoped
to the caller and derived from the path, and a forgotten key looked like an unused one.

**Fix** (`add/pending_uploads.rs`).

- The keys of `add` have a prefix that all writers without a restriction share, and `/v1/added-files/applied` tells which have applied. That replaces the repeated
  put, so `--dry-run` gets the same answer.
- Uploads form blocks of 128. Before the first of a block, `add` records its start in a request with such a key. A block without a start sent
  nothing. While the log remembers the start's key, it also remembers those of the block's puts. Otherwise the outcome is unknown, and the
  block's files that have no document fail. That needs no arithmetic on log indexes, so it also holds after a restore.
- A second fingerprint finds an upload by the file's bytes and modification time. A moved file fails if that upload may have applied,
  because it could also be a copy.
- An upload that has certainly failed is forgotten, or a file that is refused every night would become doubtful.

**Wrong guess.** Shared keys were rejected earlier because one user could suppress another's update. To do so a writer needs the recorded
nonce, and so the file's path and bytes, with which it can already record that file as deleted. That
[overlooked the key of a block](../access/restricted-writer-uses-shared-key.md).

**Other options.** The put and its fingerprint in one log command would never be in doubt, but each put would rewrite a bucket of megabytes, or
servers would keep a receipt for every upload.

**Cost.** One more request for each block, and at most 1,024 for a command. Two temporary fingerprints for each upload. After a late
resumption, up to 128 files that nobody deleted fail until `add` without `--sync` stores them. One new route, and a reserved prefix of keys.

**Test.** `crates/sealdex/tests/cli/sync_interruptions.rs`. A restore into a new cluster stands for a log that has forgotten the keys.
