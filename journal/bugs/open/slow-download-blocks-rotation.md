# Any reader's slow download blocks a key rotation and `compact`

A model tester found this. It came with [read leases](../../decisions/storage/read-leases.md): `c8abd800` rotates in 1 s.

**Symptom.** A read-only key downloads an unchanged file of 80 MB at 100 KB/s. `rotate-key` still runs after 45 s, and takes 1 s without
the download. `compact` waits too. `status` shows the rotation as finishing, and no task, so an admin cannot find the cause. By the code,
the wait ends after a sixteenth of the purge deadline, 90 minutes by default. The deadline itself held: 54 of 160 s beside stalled downloads.

**Cause.** `read_frames` in `content_reads.rs` pins the whole catalog until the last frame is read, and a purge waits for all pins of
earlier catalogs.

**No fix was tried.** A download needs only its own content, so a lease on those files would let `compact` go on. A rotation rewrites
that content too, so the download would have to continue from the new copy. `status` could at least name the wait.

**Test.** `test_rotation_finishes_during_a_slow_download` in `tests/known_bugs/test_purge.py`, marked as expected to fail.
