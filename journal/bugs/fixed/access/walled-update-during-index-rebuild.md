# A walled key deleted documents while the index was rebuilt

Found by a model tester.

**How it showed.** After an upgrade, a key behind a wall on `client:cafe` got 404 for a document with `client:café`, and then
deleted it. Another writer's put dropped the label.

**Cause.** A get loads the index of a run without a segment from its records, which lack the terms of this release until the run is
rewritten. An update trusted that index instead of reading the record, and so did a restore that keeps walled labels.

**Fix.** `RunView::get_resident_index` returns nothing for a run of an earlier format, so every caller reads the record and upgrades it.

**Wrong guess.** The first test passed without the fix, because its cluster had holds, under which an update reads outdated records anyway.

**Test.** `wall_binds_updates_before_the_index_is_rebuilt` in `compatibility/reindexing.rs`.
