# Small searches with ranges block or abort the gateway

Found by a model tester.

**How it showed.** Sixteen multi-searches that repeated `date:2000-01-01..2011-01-01` held all request threads for about a minute.
48 multi-searches of 256 ranges `NAME:1..4096` aborted the gateway: each took 264 MiB and was charged 0.6 MB.

**Cause.** The parser listed every day of a `date:` range, discarded them and counted one word. Queries were parsed on request
threads, and only their JSON was charged.

**Fix.** A range builds its keywords only when they are read, and then they count toward the query's limit. `routes/query_parsing.rs` charges each
parsed query before the next one is parsed, so at most one query of 4,096 words is uncharged. A query above 1 KiB, and each
one after 256 KiB of charges, is parsed in a computation slot. Searches, text reads, and changes and exports by query use it.

**Option not taken.** A charge from the text alone must assume 4,096 values for each `..`, and would refuse 256 ordinary date ranges.

**Cost.** A long query changes threads once more. One with hundreds of terms can get 429 while its user's memory is taken.

**Tests.** `days_of_a_date_range_are_not_listed` in `sealdex-text`, and `ranges_of_a_multi_search_are_charged_to_its_user` in `sealdex-gateway`.
Under limits on memory and CPU time: the two `test_multi_searches_of_...` in `tests/known_bugs/test_limits.py`.
