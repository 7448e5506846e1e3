# A range omits decimals and timestamps during an upgrade

Found by a model review.

**How it showed.** Until the runs of the fourth release were rewritten, `rate:10..20` silently omitted `rate:12.5`. Only walls, holds, changes and exports waited.

**Cause.** Those runs lack the terms by which a range finds such labels, and a plain search was allowed the earlier meaning.

**Fix.** Every search with a range or a date waits, and then gets 503, unless it has `allow_outdated`. The separate flag for changes and exports is gone. The terms of a document's role also began with
the tag of range terms, so a search by `container_id` would have waited too. They no longer count as such.

**Cost.** The wait does not depend on whether any label is a decimal or a timestamp, which only a read of all records could tell.

**Test.** `only_new_features_wait_for_the_migration` in `crates/sealdex/tests/compatibility/background_migration.rs`.
