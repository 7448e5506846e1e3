# A refusal reveals that a hidden ID exists

Found by a model review. **This is still open: no rule can prevent it while IDs are one namespace**.

**How it shows.** A walled key's put or delete gets 403 for a hidden ID, such as a path, and 200 for an unknown one. The time of
a prefix search also grows with hidden words.

**Why no rule can prevent it.** A put of an unknown ID succeeds, and a get then returns it. To be indistinguishable, the put of a hidden ID must do both. An ID names one
document, so the put would replace the hidden one, which loses it. If the put is acknowledged and dropped, confirmed data is lost, and the get shows that. Two documents under one
ID would need a namespace for each set of walls, and one of them would be lost when a wall is lifted.

**Why refusing is wrong too.** Take two clusters that differ only in a hidden document `x`, and the same caller's put of `x`. The replies must be equal. Two successes fail as above. Two refusals mean that
the put of an unknown ID is refused, and since any ID may be hidden in some such pair, that a caller behind a wall can never create a document. The read scope offers exactly that.

**Rejected.** Answering only the delete with 200. Every caller who may delete may put, so it hides nothing, and it would acknowledge a delete that did not happen.

A caller with the read scope learns nothing from IDs: a get of a hidden one returns 404.

**Test.** `test_update_does_not_reveal_that_a_hidden_id_exists` in `tests/known_bugs/test_access.py`, marked as expected to fail.

## The time of a prefix search

Text lists belong to a segment and not to a caller, so hidden documents' postings are read and then removed. A list of over 80 bytes also takes a second round.

**It does show hidden words.** A release build with three servers had 40,000 texts of 60 words in one segment, half of them behind a wall. The walled key sent each query 3,000 times,
in random order on one connection, and every reply was empty. Other jobs overloaded the machine, so a quiet one would need fewer requests. The table has the median time, and in how many of
the 3,000 rounds the query was slower than one for an absent word. Chance gives 1,500, with a standard deviation of 27.

| Hidden documents with the word | Prefix of 5 characters | Prefix of 8 characters | Whole word |
|---|---|---|---|
| 0 | 4.20 ms, 1,485 | 4.32 ms, 1,529 | 2.45 ms, 1,494 |
| 1 | 4.18 ms, 1,504 | 4.22 ms, 1,502 | 2.57 ms, 1,560 |
| 10 | 4.26 ms, 1,500 | 4.12 ms, 1,483 | 2.63 ms, 1,545 |
| 100 | 4.56 ms, 1,678 | 4.63 ms, 1,639 | 2.60 ms, 1,563 |
| 1,000 | 4.62 ms, 1,600 | 4.62 ms, 1,664 | 2.48 ms, 1,508 |
| 10,000 | 4.89 ms, 1,721 | 4.86 ms, 1,661 | 2.47 ms, 1,528 |

So a prefix that 100 hidden documents have can be recognized, and by extending it, their word. This run did not show one that 10 have, nor a whole word, which proves no absence of a signal.

**Why no rule can prevent it.** Take two clusters with the same visible documents, where only the hidden ones of the second have the prefix. A rule sees the caller, the query and the result, and can
refuse or delay the reply. The work is done before that, and only the second cluster reads a list.

| Rule | Flaw |
|---|---|
| Refuse a prefix that is expensive | The refusal tells what the time did, in one request |
| Delay by a random time, or to the next multiple of an interval | Repetition averages out the first, and the caller's concurrent searches move the work across a multiple |
| Delay every reply to one deadline | The caller sends enough searches at once that the work exceeds it, or times a request that shares the queue. Preventing that means reserving the slowest search's time for each search |
| Refuse every prefix to a restricted caller | Under a wall for everyone, nobody could search for one. Phrases and proximity read such lists too |

Only another index would hide it: one that does the work of the slowest query for every query, or lists for each set of walls. The second cannot exist in time, because a wall or a label binds the next
request after its acknowledgement, and can split the documents in any way. Until its lists were built, searches would have to fail or read the shared ones. Neither was built. An unconditional second round would remove the
step at 80 bytes, but not the dependence on the list's size.

**Test.** `test_work_of_a_prefix_search_does_not_depend_on_hidden_words` in `tests/known_bugs/test_hidden_words.py`, marked as expected to fail. It counts bytes from servers, so that it asserts no speed.
