# A writer behind a wall could record a walled file as deleted

Found by a model review. **Fixed.** The last section has the fix, and the others the earlier attempt.

**How it showed.** A restricted writer that knew the path and the bytes of a walled file without a document sent their fingerprint to `/v1/added-files/insert`. Each `add --sync` then
reported the file as skipped, with exit status 0. The writer could also remove the recorded labels and origins of a walled file, after which `add` stored a copy of it outside the wall.

**Cause.** All writers share one set of fingerprints. They are hashes, so the gateway cannot check them against the caller's rights.

**Fix.** The gateway can recognize one kind of value, the hash of a label. It ignores a caller's insertion or removal of a label that is denied to that caller, and with each insertion
it records the caller's denied labels in that bucket (`drives/fingerprints.rs`). `--sync` skips a file with such a label only if that label is recorded for its bytes, and for its path or inode.
Otherwise the file fails, and the message has the command that stores it (`add/walled_writers.rs`). The third release recorded these labels too.

| Other option | Flaw |
|---|---|
| The gateway derives a version from a document that the caller may write | The writer puts the file without its label, records it and deletes it |
| Ignore all versions of restricted writers | Under a wall for everyone, each deleted document would return |
| Record the writer of each fingerprint | It doubles the set under such a wall, and the file's history is spread over many keys. Not built |

**Cost.** Take a file whose document was deleted, and which only later gets a label, through a rule or a move. If someone to whom that label is denied has run `add` before, it fails
and is not skipped. Each bucket takes 16 bytes for each denied label of such writers. `--sync` looks up the labels of the files that it skips, and reads all buckets if one is not recorded.

**What remains.**

- The writer can still have a file skipped whose label was recorded for those bytes and that path: one that returns after `--delete`, or whose upload failed.
- The writer can remove the records of a deleted walled file, so that `--sync` stores it again, with its label.
- The check covers the labels of rules and `--keyword`. It omits denied periods, and a restricted caller finds only the labels of walls and holds.

A second record of each version, whose values are the hashes of its labels, would close the first two. It must be removed wherever a version is, and a missed removal would keep a file out, so it was not built.

A writer with only a grant or `require` may give a document any other labels. So it may store that very file and delete it, which is a real deletion.

**Test.** `tests/known_bugs/test_walled_writers.py`. The tests of the first two remaining cases are marked as expected to fail.

## The fix

[Entries replaced the fingerprints](../../../decisions/drives/synchronization.md). Writers no longer share a set of hashes. A restricted caller changes an entry only together with a document that it may access. If it stores and deletes a walled file's bytes without the label, that file fails and is not skipped. The tests in `tests/known_bugs/test_walled_writers.py` pass.
