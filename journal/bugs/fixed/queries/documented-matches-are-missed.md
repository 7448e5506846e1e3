# Wildcards, word forms and ranges missed documented matches

Found by model testers.

| How it showed | Cause | Fix |
|---|---|---|
| `stra?e` missed `Straße`, `?алаган` missed `Ґалаган`, and `grob~1` missed `Groß` | `?` had a smaller alphabet than `~1`, and neither had the letters that fold to two | One list of foldings serves both. Stored holds keep their frozen meaning, and cover the new one |
| `sm??h indemnity` scored every hit 0 | Each spelling was a ranked term, and the first 512 used up the limit | They are one term |
| `sue~` missed `sued`, and `approve~` missed `approvals` | Snowball gives some inflections another stem, and the paradigms lacked endings | Plain inflections need no stem, and the endings are added |
| `signed:2003-05-01..2003-05-31` missed `signed:20030506`, which a wide range found | Such a label has no range terms | A search lists those spellings, for the years 1900 to 2099 |
| `balance:-10..100` missed `balance:+7` and `balance:−8`, which also sorted as text | The signs counted as prefixes | They are signs |
| A match of `NOT w/5` had no mark | A word of the next part counted as its neighbor | Each part is matched alone |

**Costs.** The index cannot tell `ß` from `ss`, so `bo?` also finds `boss`, [which a deletion keeps](delete-reads-two-letters-as-one.md). A word has a few more forms, and a short range of days has one more term for each day.

**Limits.** A short range, such as `balance:0..10`, still lists no label with `+`, which would add a term for every number of every range.

**Tests.** `review_operators.rs` and `query_readings.rs` in `crates/sealdex-text/tests`, and the unit tests of `spelling.rs`, `word_forms.rs`, `field_values.rs` and `highlight.rs`.
