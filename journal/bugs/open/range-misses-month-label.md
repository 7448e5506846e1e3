# A range misses a label that names only a month or a year

Found by a model's comparison of short and wide ranges on the same labels. It predates wide ranges.

**How it shows.**

| Label | Missed by | Found by |
|---|---|---|
| `signed:2003-05` | `signed:2000..2005` | `signed:2000..`, `signed:2000-01..2005-12` |
| `date:2003-05` | `date:2003`, `date:2000..2005`, `date:2000..` | `date:2003-05`, `"date":2000..` |
| `date:2003` | `date:2000..`, `date:..2005` | `date:2000..2005`, `"date":2000..` |

A hold or a wall with such a range misses the same documents. Labels with a day or a timestamp are found.

**Cause.** A short range is a list of labels, plus the terms under which `list_range_terms` indexes more precise ones. That function knows days, timestamps and decimals,
but no months. `date:` tests a document's dates, and only a label with a day gives one. A wide range reads the facet index, which has every value.

**Options, none built.**

| Fix | Cost |
|---|---|
| Index a month under its year, and a `date:` month or year under its coarser periods | A new analyzer version, which indexes every document again, and a new grammar, so that stored holds and walls keep their meaning |
| Add the twelve months of each year to the query | A new grammar, 13 times the terms, and nothing for an open `date:` range |
| Also test the facet index | Every range and `date:` would get 503 after an upgrade until the segments are rewritten, and holds and walls would differ from searches |

The first is the right one, together with the next change of the analyzer.

**Test.** `test_range_finds_a_label_that_names_a_month_or_a_year` in `tests/known_bugs/test_queries.py`, marked as expected to fail.
