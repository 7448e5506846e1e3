# A second `verify` passes before the damage is repaired

Found by a model review, in a test that had been changed to wait for the status after a clean `verify`.

**How it shows.** `verify` finds a damaged fragment. The next one passes at once, while the object does not survive a minority yet.

**Cause.** The first check removes the fragment from the catalog, and the second checks only what is listed.

**Fix.** A `verify` that finds nothing waits up to 30 s for every object to have a durable, verified layout, and reports those that are left.
The changed test no longer waits.

**Test.** `verify_passes_only_when_the_damage_is_repaired` in `crates/sealdex-client/src/tests/safe_losses.rs`.
