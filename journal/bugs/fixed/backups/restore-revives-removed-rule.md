# A restore brought back a removed directory rule

Found by a model tester.

Later files got the label of the directory's former client, and that client's key read them.

**Cause.** Rules counted as protections, which have no tombstone. But a label also gives access through grants.

**Fix.** The removal of a rule records a tombstone of [its creation](removal-blocks-later-creation.md). A removal by an earlier release left no record, so such a rule still returns.

**Test.** `removed_directory_rule_stays_removed`.
