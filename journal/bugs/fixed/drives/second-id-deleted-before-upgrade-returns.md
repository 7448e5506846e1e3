# A second ID that was deleted before the upgrade returned once

Found by a model tester. **Fixed.** The last section has the fix, and the others the earlier attempt.

**How it showed.** A file has two IDs, as after `add /drive` and `add drive`. A user deletes one document under the third release, and the
first `add --sync` with that spelling after the upgrade stored it again. A delete after that lasts.

**Cause.** That release recorded a file's version for its source only, and the other ID still has that source. See `journal/bugs/fixed/drives/deleted-second-id-returns.md`.

**Wrong guess.** The first analysis said that the cluster is in the same state as if the second spelling had never been added. But other files usually still have both IDs.

**Fix.** `add/second_ids.rs` fails a file without a document if an earlier release has stored it under another ID, and has stored some file of the command under both spellings. The
file may instead be newer than the last command with this spelling, but its bytes have a document either way, so the refusal hides nothing from a search.

**Cost.** One fingerprint for each upload, which tells this release's documents from earlier ones. Such a newer file needs an `add` without `--sync`.

**Why the remainder has no fix.** Under the third release, take these histories, each followed by a merge:

| History | What `add drive --sync` must do after the upgrade |
|---|---|
| `add /drive`, `add drive`, and a delete of every `drive/…` | store nothing |
| `add /drive` | store every file, because a file's ID is its path as given |

Both spellings write the same fingerprints, which depend only on the source. A merge erases the IDs of deleted documents, as it must. Only one gateway's audit log differs, which operators
may archive and no request reads. Refusing would fail every file of the first command with a new spelling, such as a nightly job with an absolute path. The only way on would be an `add`
without `--sync`, which stores all documents again that were deleted on purpose.

**Test.** `second_id_that_may_have_been_deleted_is_refused_but_a_new_spelling_is_stored` in `crates/sealdex/tests/cli/sync_upgrades.rs`. The remainder is
`test_second_id_without_a_record_stays_deleted` in `tests/known_bugs/test_drive_upgrades.py`, expected to fail.

## The fix

[Entries replaced the fingerprints](../../../decisions/drives/synchronization.md). A file's ID no longer depends on the spelling of a command, so no command creates a second ID, and both histories have the same answer. The tests are `file_has_one_id_through_every_link_and_spelling` and `second_ids_follow_edits_and_deletions_but_no_new_file_gets_one`.
