# Walls, holds and deletions read some terms differently from a search

A model tester found these.

| Symptom | Cause | Fix |
|---|---|---|
| A wall on `Falcon™` or `CO₂ deal` hid nothing | The keyword was normalized before it was parsed | The typed keyword is also read as a search, and stored if that hides more |
| `fee/hour:100..` found nothing, a hold on it covered nothing, and a deletion by its exclusion removed its matches | Ranges recognized fewer names than labels | Such a name is lowered as if it were in quotes |
| `"müll?r"` and `"j??n sm??h m??y"` read `?` as punctuation | In quotes, every error of the expansion was discarded | Errors are reported. Only a final `?` that cannot be a wildcard is punctuation |
| Stored walls and holds missed months and decimals in ranges | They had only their frozen meaning | They [also cover the search's](../../../decisions/queries/one-reading.md) |

`"is sm?th liable?"`, `name:张?明` and `amount:0...300` were silently misread too. The first now matches, and the others are refused.

**Tests.** `crates/sealdex-gateway/tests/http/grammars/coverage_model.rs` and `crates/sealdex-text/tests/coverage.rs`.
