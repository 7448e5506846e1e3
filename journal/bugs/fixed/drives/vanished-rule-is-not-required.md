# New files of a renamed walled directory are stored without its label

Found by a model tester.

**How it shows.** A directory with a walled rule is renamed, and no unchanged file identifies it: it was empty, or its files were saved anew.
Its new files must fail, but are stored without the label in two cases.

- A file from elsewhere is also moved into it. The first `add --sync` fails the new file, and the second stores it.
- Its new parent has a rule with any other label, such as `status:active`.

**Cause.** `extend_policy` in `sync/rule_moves.rs` requires the label only in a directory without entries, and a failure does not record that
requirement. It also takes a label from an outer rule for a rule of the directory itself.

**Fix.** `vanished_rules.rs` requires the labels of every file that arrives in one of the rule's [candidates](../../../decisions/drives/vanished-rules.md), which stay new until someone decides. An outer rule
decides only if it gives another value of the label.

**Test.** `tests/known_bugs/test_moved_rules.py`.
