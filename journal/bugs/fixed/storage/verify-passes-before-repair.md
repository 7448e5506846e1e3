# A second `verify` passes before the damage is repaired

Found by a model review, in a test that had been changed to wait for the status after a clean `verify`.

**How it shows.** `verify` finds a damaged fragment. The next one passes at once, while the object does not survive a minority yet.

**Cause.** The first check removes the fragment from the catalog, and the second checks only what is listed.

**Fix.** A `verify` that finds nothing waits up to 30 s for every object to have a durable, verified layout, and reports those that are left.
The changed test no longer waits.

**Test.** `verify_passes_only_when_the_damage_is_repaired` in `crates/sealdex-client/src/tests/safe_losses.rs`.

## Segments

A model review found the same for a segment: the scrub at a server's start drops a damaged replica, and `verify` passed while the file was still
damaged. It now also waits for each segment to have three replicas, or one on every server. It does not wait for their preferred placement, which
can take hours after a server is added. `test_replica_without_its_trailer_is_reported_or_repaired` in `tests/known_bugs/test_storage.py` requires
an intact file as soon as `verify` passes, and failed 4 of 4 runs without this.
