# A second ID that was deleted before the upgrade returns once

Found by a model tester. **Open.**

**How it shows.** A file has two IDs, as after `add /drive` and `add drive`. A user deletes one document under the third release, and the
first `add --sync` with that spelling after the upgrade stores it again. A delete after that lasts.

**Cause.** That release recorded a file's version for its source only, and the other ID still has that source. See `bug-deleted-second-id-returns.md`.

**Why no fix is possible.** The cluster is in the same state as if the second spelling had never been added, and then the file must be stored.
That release itself stored the document again at each `add --sync`, so only the deletes since its last one are affected.

**Test.** `test_second_id_without_a_record_stays_deleted` in `tests/known_bugs/test_drive_upgrades.py`, expected to fail.
