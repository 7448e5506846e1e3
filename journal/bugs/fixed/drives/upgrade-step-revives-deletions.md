# The upgrade step `add DIRECTORY --public` stores deleted documents again

Found by a model tester.

**How it showed.** The command exited with 0 and named no deletion.

**Cause.** The step lacked `--sync`.

**Fix.** The changelog and the guide give `--sync` with it.

**Test.** `crates/sealdex/tests/cli/sync_advice.rs` runs the commands of the guide, of that step and of the messages beside a
deleted document.
