# A renamed directory loses its rule, or gets another one

Found by a model tester.

**How it showed.** New files of an empty walled directory were public after its rename. After `2→3, 1→2` one directory had two
clients' rules. A nested drive lost its rule and its IDs at a new mount point.

**Cause.** A displaced marker was overwritten unread, rules were copied one after the other onto any target, and nothing
considered a rule whose directory had vanished.

**Fix.** See [rules follow markers](../../../decisions/drives/rules-follow-markers.md).

**Test.** `crates/sealdex/tests/cli/sync_rules.rs`.
