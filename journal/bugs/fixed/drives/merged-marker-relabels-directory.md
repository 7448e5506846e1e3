# A directory that is merged into another gives its rule to that one's files

Found by a model tester. The previous release did not have it.

**How it showed.** `intake` was added with `--keyword team:intake` before its parent, so it has a marker. Its contents are merged into the
existing `partners`, as by `cp -r intake/. partners/ && rm -r intake`. The next `add --sync` exits with 0, stores the rule for `partners`,
and adds `team:intake` to every document that was already there, also in subdirectories. Labels grant access. Moving the contents up into
the parent does the same.

**Cause.** A displaced marker is a proven rename (`add_marker_renames` in `sync/matching.rs`), even if its new directory still has files
with entries of their own. `refuse_joins` in `sync/rule_moves.rs` refuses only a target that has a rule.

**Fix.** A marker proves no rename into a directory in which a stored file has stayed. Its rule then does not follow.

**Test.** `tests/known_bugs/test_moved_rules.py`.
