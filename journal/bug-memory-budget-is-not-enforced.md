# The memory budget is an estimate, and requests can exceed it

Found by a model tester. **This is still open.** The part about walls is fixed: see `bug-ranges-of-walls-exhaust-memory.md`.

**How it shows.** With a budget of 128 MiB, the put and the index build of one text of 458,752 distinct words peak at 490 MiB. A request's charge
falls short by up to 190 MiB, a hostile file can take 4 GiB in a parser, a rebuilt run is never split, and neither the lists of a prefix of a million words nor request heads, of up to 400 KB for each connection, are charged.

**Cause.** Charges are estimates, nothing limits the allocations themselves, and one document is the smallest unit of a build.

**Options.** None is built.

- A charge for each token of a text, before its distinct words are known, would refuse prose that fits.
- Refusing a document whose build exceeds the share would refuse its restore too, and does not help with one that another gateway has accepted.
- That refusal would not keep the budget either. A release build with 128 MiB is idle at 75 MiB. One text of 55,000 distinct words takes it to 163 MiB, and
  eight of 110,000 to 502 MiB, because a run may always take 448 MB to build.
- A build that spills its vocabulary to disk would end this, but is a new segment builder.

**Test.** `test_document_of_distinct_words_stays_near_the_memory_budget` in `tests/known_bugs/test_limits.py`, marked as expected to fail.
