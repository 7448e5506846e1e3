# A prefix of many Bates numbers takes minutes in a phrase or proximity

Found by two model testers.

**How it showed.** With 1,000,000 numbers, `acme* w/5 privileged` took about 50 s of CPU time. With 3,000,000, `"acme* page"`
had no answer in 100 s.

**Cause.** The time was quadratic twice. A round reads at most 2 MiB and forgot the other missing blocks, so each round looked up every word of the prefix again. And
each step of 1 MiB of postings visited every word's list.

**Fix.** The missing dictionary blocks stay recorded, and the next lookup waits until all are read. Beyond 65,536 lists a step reads 16 bytes for each, with their count rounded up to a power
of two.

| `"acme* page"`, one run each, on a machine with a load average of over 100 | Before, release build | Now, debug build |
|---|--:|--:|
| 1,000,000 numbers, CPU time of the gateway | 76 s | 6.5 s |
| 3,000,000 numbers, elapsed time | over 100 s | 42 s |

**Options not taken.** A refusal by the number of stored words would show that documents behind a wall have them. Checking the records of the other operand's documents
would show servers which documents those are.

**Limit.** Time is linear in the prefix's words. `journal/bugs/fixed/queries/prefix-exceeds-memory-budget.md` has the memory.

**Test.** `words_of_a_prefix_are_not_looked_up_in_every_round` in `sealdex-scheme`.
Under limits on memory and CPU time: `test_phrase_with_a_prefix_of_serial_numbers_is_answered` in `tests/known_bugs/test_limits.py`.
