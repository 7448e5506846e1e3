# A list of section numbers in chained proximities got 400

Found by a model tester.

**How it showed.** 64 alternatives such as `"section 4.2" w/10 breach w/20 notice` were refused for repeating the word `1`. So were 65 of
`(NAME OR counsel) w/10 (advice OR privileg*)`. The advice in the message fitted neither. The third release answered both.

**Cause.** A side effect of the [limit on repeated proximities](alternatives-exhaust-memory.md). `query/repetition.rs` charged a phrase to one of its words, although each phrase is distinct.

**Fix.** A phrase is charged as a whole. The second list does join the same two words each time, so it needed a higher limit: 256 instead of 64, where a nested proximity counts 16 times instead of 4.
By the measurements for that limit, 256 distances of the commonest word take about 5 CPU seconds, less than other allowed queries. The message also shows how to merge such a list.

**Test.** `nested_proximities_of_one_word_are_limited` in `crates/sealdex-gateway/tests/http/expansions.rs`.
