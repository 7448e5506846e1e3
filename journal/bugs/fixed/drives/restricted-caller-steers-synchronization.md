# A restricted caller makes the nightly synchronization disclose files

Found by a model tester.

**How it showed.** A key that required one client's label read all clients' files after it registered a drive. A placeholder
with another file's `source` received that file. A walled writer's rule relabeled hidden documents.

**Cause.** An unrestricted command trusted every drive, rule and source, whoever had stored it.

**Fix.** See [restricted callers](../../../decisions/drives/restricted-callers.md).

**Test.** `crates/sealdex/tests/cli/sync_restricted.rs`.
