# Orders, facets and short ranges read some label values otherwise than a search

Found by model testers. **This is still open.**

| How it shows | Cause | What a fix needs |
|---|---|---|
| `amount:desc` lists `n/a` before the largest number | `FieldKey::Descending` also reverses the variants of `SortValue` | Gateways that divide the indexes exchange these keys, so a new order must wait for the cluster version |
| `date:2024-03-02T09:30Z` matches `date:2024`, but sorts as undated and is missing from `date.year` | `DocumentDate::from_label` reads only days, so that [no stored hold changes](../../decisions/queries/grammar-versions.md) | A second date in each run's table |
| `balance:0..10` misses `balance:+7`, which a wide range finds | A short range lists its labels | Range terms for such labels, and so a new analyzer. Listing them would add a term for every number of every range |

**Test.** `tests/known_bugs/test_ordering.py`, marked as expected to fail.
