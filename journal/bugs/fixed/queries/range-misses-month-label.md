# A range misses a label that names only a month or a year

Found by a model's comparison of short and wide ranges on the same labels.

**How it showed.** `signed:2000..2005` missed `signed:2003-05`, `date:2003` missed `date:2003-05`, and `date:2000..` missed `date:2003`. So did holds and walls.
Short ranges also missed `signed:2003-5-1`, and a range of days missed the label of a month that it filled.

**Cause.** A short range is a list of labels, plus the terms under which `list_range_terms` indexes more precise ones. That function knew only days of ten characters, timestamps and decimals.

**Fix.** A short range follows the rule of a wide one: it finds every year, month, day and timestamp that lies within it. A label is indexed under each period that contains it, and a range of days or
months lists the months and years that it fills. Record format 4 and the fifth grammar are unreleased, so both changed in place. A hold or a wall of an earlier release has no such term, and keeps its meaning.

| Rejected | Why |
|---|---|
| Add the twelve months of each year to the query | 13 times the terms, and nothing for an open `date:` range |
| Also test the facet index | Every range would get 503 after an upgrade, and holds and walls would differ from searches |

**Cost.** `matter:1040..1050` now finds `matter:1042-01` but not `matter:1042-13`, as `matter:1040..` always did.

**Tests.** `a_range_covers_finer_labels_unless_it_was_stored_earlier` in `crates/sealdex-text/tests/grammars.rs`, and `test_range_finds_a_label_that_names_a_month_or_a_year` in `tests/known_bugs/test_queries.py`, which has a wall and a hold.
