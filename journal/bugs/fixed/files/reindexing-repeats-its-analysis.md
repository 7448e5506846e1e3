# Reindexing of large texts repeats its work, and starves on a busy machine

Found by a model review: two tests had failed under load, and their timeout had been raised from 60 s to 600 s.

**How it showed.** Twelve small compressed files, each with 12 MB of text, took 39 to 99 s to reindex at a load average of 265 to 295. Searches for words got 503 meanwhile.

**Cause.** The analysis ran inside the round of a conditional update. Each commit of such a record starts a seal, which makes the rounds in progress start again, with their analysis.
The files formed one batch, because they are small, and so were indexed one after another. And all of it ran at nice 10.

**Wrong guesses.** The extraction of plain text had become slower, but is 2.8 of 18 CPU seconds, and repeats no pass: each is another reading of the text.
Concurrent batches alone made it worse, 113 s against 99 s side by side, because each commit then repeated the analysis of all the others.

**Fix.** The analysis precedes the rounds, and is repeated only if the record has changed. Once a batch has 8 MiB of text, its other documents become batches of their own.
The reindexer runs on the threads of large searches, at nice 5. Side by side at a load average of 265, the twelve files took 26 s instead of 83 s, and 7.9 CPU seconds of the gateway instead of 11.9.

**Cost.** During a reindexing, large searches for labels share their threads with it.

**Tests.** `small_files_whose_records_exceed_one_update_are_indexed_again` and `record_above_the_limit_of_a_batch_is_indexed_again` in `sealdex-gateway` have 60 s again.
