# Hits and facets

The first two sections are from a shared machine of 32 cores at a load of 100 to 230, with a release build without LTO. So the times are upper bounds.

## 20 ranked hits with metadata and two excerpts

`experiments/hits/measure_hits.py CUAD --servers 3`, at `fcf9b055`, which still searched with Aho-Corasick. One run; the medians are those of six query forms.

| Files | Median, ms | Maximum | CPU in all processes |
|---|--:|--:|--:|
| Texts of 6 KB | 15 to 21 | 29 | 28 |
| The contracts as DOCX, 50 KB of text on average | 18 to 36 | 50 | 43 |
| DOCX of 20 contracts each, 1 MB of text | 108 to 153 | 261 | 266 |
| Scans | 13 | 20 | 13 |

## Three facets

`scripts/benchmark_archive.py --documents 100000 --rate 1000 --steps ranked faceted`, before the index had columns: the gateway took 0.58 ms of CPU for a ranked search, and 0.69 ms with three facets of 10 values.
All 11,972 faceted answers equalled the model. That is one run. With 4,000 matches and more, facets then at least doubled the time, which [columns address](../decisions/search/facets.md#the-form-in-memory).

## On an idle machine

[Both scripts ran there](archive-format-9.md#hits-and-facets) with the columns and `memmem`. `experiments/hits/measure_facets.py` compares searches by their number of matches.
