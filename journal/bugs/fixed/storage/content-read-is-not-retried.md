# The get of a content failed while a server restarted

Seen twice as a 503 with "too few fragments of object ... are readable", which a repetition cured. It was in no release.

**The first guess was wrong:** a race with rebalancing, packing or collection. Six readers and two writers ran against the release binary, with a purge deadline of 8 s:

| Faults | Servers | Gets of a content | With this error |
|---|--:|--:|--:|
| Continuous `compact`, 29 kills of one server, a quarter with an erased disk | 3 | 73,879 | 0 |
| The same, and every second one with the restart of another server | 5 | 64,144 | 0 |
| 165 restarts without waiting for the previous one, 7 with an erased disk | 3 | 39,145 | 14 |

**Cause.** In all 14, one server lacked its fragment, as a new disk does until it is filled, and another one was restarting. A new disk votes before it has its fragments, so the log was available and the object was not.
The read of a record retries for 5 s, and none of those failed. That of a content made three attempts without a delay. The two original errors were not kept, so they may have had another cause.

**Fix.** A content is retried like a record. One whose addresses no pack has after a barrier still fails at once. With it, the last scenario had no error in 70,531 gets and 328 restarts.

**Test.** `read_of_a_content_outlasts_a_brief_lack_of_fragments`.
