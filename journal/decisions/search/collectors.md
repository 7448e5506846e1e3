# One interface for what is computed from the matches

**Problem.** Pages and counts were branches in one function, which needed all matches in one process. Ranking, facets and gateways that each own some runs had no extension point.

| Unit of a partial result | Consequence |
|---|---|
| One run, as in tantivy | A page of 100 from 300 runs would select up to 30,000 candidates, where the lazy merge reads about 400 (calculated). Ranking could share no threshold |
| Any set of runs | Chosen. Within a set, the merge stays lazy |

A partial page owns its IDs, so it refers to no run. A page in date order decides by checksums over *all* matches whether to list the documents whose date has
changed, so a partial page carries those separately, and the decision moved to the last step. That also made two passes over the matches one.

Each search merges the partial results of the runs and of the tail, so the existing model tests of pages check the merge. It was not timed.
