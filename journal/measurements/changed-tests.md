# Tests that were changed after a failure

A model that had written none of these changes checked whether each old test was wrong, and whether its replacement is as strict.

## Changes since the third release

Many expected-failure tests were deleted in favor of Rust tests. So 148 of them, as of `83b5096`, ran unchanged against the fixed binary, and 142 passed.
Four show bugs that are still open, one is that of `add` below, and one had [random input](../bugs/fixed/files/binary-file-passes-for-utf16.md).

| Test | Verdict |
|---|---|
| Four tests of walls that expect `skipped` | As strict. They required a refusal of a deleted file that `--sync` must now skip; each still requires it without `--sync`, and that nothing is stored |
| The model of `add` | Stricter on documents that return, but **weaker:** any moved file with the bytes of a deleted one could lack its document. Now only the deleted file may. Seeds 1 to 6 pass |
| Long words | The old test required the bug. The new one did not compare the terms, and now does |
| A range after a quoted name; `401k:2019` in `keywords` | As strict: each compares the exact query, and the old value was the bug |
| A denied word on an outdated text; word searches during reindexing | The old tests were wrong: a stored text can gain `mis-statement`, and a file any word, so their answers could pass a wall or miss a document. The new ones require 503, and exact answers afterwards. That costs availability until reindexing ends |
| A replica without its trailer | **Weaker:** it ignored the result of `verify`. With that assertion back it failed now and then, and [`verify` was fixed](../bugs/fixed/storage/verify-passes-before-repair.md#segments) |
| Two tests of reused server numbers | The test of the refusal is stricter: both passed at once if the number was refused |
| A terminated export | **Weaker:** it accepted a partial file under the final name. It now counts the lines |
| The history checker: a delete wins from an import's start | It accepts one more order, which the guarantees allow: the delete wins, and a later put of another document loses. Its new test rejects the converse |
| The page: a walled label removes the open document | As strict. The wall now precedes the sign-in, so that only the label can cause a reload |
| The page: an expired sign-in offers a sign-out | Stricter: it requires the provider's sign-out URL with the token, not any navigation |
| `add` waits for the index rebuild | It does so only [if a scan of the records cannot replace its searches](../bugs/fixed/drives/add-fails-during-index-rebuild.md), and then for at most `--retry-seconds` |

## Changes from `02e92fa8` to `ecb3858e`

| Test | Verdict |
|---|---|
| A fragment that cannot be opened | Stricter, since `status` must notice without `verify`. But it had dropped the symbolic link, accepted any reason for the lost server, and left a moment in which the file was missing. It now has both errors, requires a healthy cluster before and the exact fault, and replaces the file atomically. Both cases fail without the fix. Its 20 s tell the search for missing files, which runs each second, from the scrub |
| An undecided proximity, 5 s and then 60 s | **Weaker, and both asserted speed.** It now compares CPU times in one gateway: 5,000 texts may take less than ten times as long as 50. They took 2.1 and 1.2 s. Without the shared budget 50 took 6.2 s, and 5,000 got no reply in 100 s |
| The size of a segment, 60 and then 80 bytes a pair | The old bound contradicts the [padding](../bugs/fixed/storage/segment-size-reveals-keyword-count.md): these files have 33 and 28 bytes a pair without it, and 76.2 and 76.6 with it. **The target of 60 is missed.** The bounds had slack, and are now 77, and 154 instead of 160 |
| Collisions of probed addresses | As strict: the same two-sided tolerance, over the buckets that are no filler |
| Segment sizes at rest, in files and on real servers | Stricter: equal sizes, instead of at most 6 changes in 30, a ratio of 1.2, or only fragments |
| Five tests of pages in date order | They still compare whole pages, but now expect that a document created after the first page is omitted. The guarantee allows both; the third release listed it. A cursor that had to expire must now give its page |
| Tables of distinct words | As strict. Their tables shrank to 35,000 words, since larger ones are now refused, and the allowed weight of a run shrank more |
| The memory of a stored document, 458,752 and then 900,000 words | Right: the smaller case stays as a regular test with the same bound |
| Repeated proximities, 64 and then 256 | As strict: the limit changed, and both sides of it are tested |
| An ambiguous update; a refused update that applies; a chunk of an overtaken import | Stricter: real servers instead of a script, the same three outcomes, and a required final state |
| The model of `add` | It excuses one more file: one with the path and the bytes of a deleted document, which the command has reported as skipped. That is the documented behavior |
| The audit log's write error; a walled label on the page; reused backup names; uploads under an address space limit; the wait for reindexing | Stricter: more required outcomes, 4 GiB instead of 5.7, and 60 s instead of 600 |
| Unread backups, now with a budget of 8 GiB | As strict: that restores its precondition under the new cap |

## Changes after `ecb3858e`

These verdicts come from reading, except where a check is named.

| Test | Verdict |
|---|---|
| The pinned hash of every character's terms | As strict. Without the new term `a-1` of the soft hyphen, the new code gives the old hash, so no other character changed. Analyzer 4 is not released |
| A soft-hyphenated compound; the words of `text_lists.rs`; restored texts | Stricter: exact matches instead of any, a prefix, and more inputs. Two more words change the seeded corpus, but remove no kind of word |
| The date of a cover sheet | As strict: it still compares all dates and senders, and now also expects the sheet's own date. The old expectation [lost the date of a note](../bugs/fixed/files/own-headers-taken-for-cover-sheet.md). So `date:` also finds a file by its sheet |
| An addressed cover sheet; a timestamp after `at` | Stricter: the same cases require the fields and the phrase, where a warning sufficed. They now test the reader, without a cluster |
| A scanned redline | Stricter: the same picture in three orientations, and phrases of both versions. The archive of fixtures gained one file, and the others have their checksums |
| A restore's retry without a key | It repeats one more refusal: a 504 of a restore with the text of that refusal, once, and only without a key after an applied step. The guarantees forbid 503 once a restore has applied something. The repeat must give the same statuses, and the final state is compared as before |
| A walled writer records a file as deleted | Another outcome, as strict: the old test required a document after `--sync`, the new one an error that names the doubt, twice, and then the document from a plain `add`. Both reject the silent skip. Its forger is stronger. But the nightly run still does not store the file by itself |

## Earlier changes and gaps

| Test | Verdict or change |
|---|---|
| A million forged replies was ignored | It runs, in 45 CPU seconds, instead of its first 20,000 |
| A missing `vault`, and a fault that cannot be injected, were skipped | They fail under `SEALDEX_FORBID_SKIPS` |
| Only CI limited the test threads | `.cargo/config.toml` does so for every `cargo test` |
| `lying_log` waits for all servers | Right for its subject. The schedule that it excludes has [its own test](../bugs/open/stale-read-without-head-exchange.md) |
| The slow leader; the wait for a known leader; the refusal of `GetCommands`; the waits before a replica is destroyed | By reading, as strict: they establish preconditions, and change no assertion |
| All servers lie | As strict: a cached answer must be exact, and a client without a cache must fail |
| The text mix of 1,500 documents | Right: 200 searches a second without a segment need 2.4 cores, and 429 is the promised reply |
| Segment sizes were not compared | They are again, [with padding](../bugs/fixed/storage/segment-size-reveals-keyword-count.md) |
| Token replay ran only without resident keywords | It also runs with the default count |
| No server holds the whole index, at some time | Right: a substitute's copy is surplus until repair drops it |
| Churn with a snapshot every 1 MiB | As strict for garbage collection. `test_disk_use.py` bounds it with the default interval, and fails if the log is never truncated or the interval is four times as long. **A wrong guess** was a fixed bound of 48 MiB: a snapshot had 28 MiB, and the interval grows with it |
| No test between a rotation's purge and its last command, or of a liar during a rotation | Two tests in `key_rotation.rs`. Both passed at once |
| No test noticed a missing fsync | `write_fails_if_only_its_fsync_fails` does for the log's records, and two like it for snapshots and for `sync_file` |
| `qualify_error` | `imports.rs` in the client's tests covers it by now |

`test_power_loss.py` restarts a cluster with only the bytes and names that an fsync has covered, also in a rotation. It fails without each of seven syncs: of the bytes and of the name of a fragment, a segment and the audit log, and of the log's records.
Still without a test in CI: a real power loss, which can also keep a part of an unsynced write, and real identity providers.

## Tests that had not been seen to fail

A build had each fix, or its deciding condition, behind an environment variable. Every test below failed without its fix, so none needed a change.

| Area | Removed |
|---|---|
| Servers | the refusal of a removed number; formatting beside a log file; the relayed snapshot; the relay's comparison of logs; skipping a failing server in a removal, with 240 files; both fixes of the log's purge |
| `add` | the inode test for copies; the record of retired sources; the inode test for successors |
| Queries | the single lookup of a prefix's words; the limit of repeated words; the refusal of an undecided proximity |
| Walls | operator words in a label; variants in a conjunction; a date that overrides a walled period |
| Limits and memory | the values of ranges in walls and holds; the text of members; labels on an oversized record; the wait for other users' memory; two resizes that wait for each other; unmapping |
| Other | the repeat of a slow update; `compact` waits for running merges; removed spool directories; a read error of the spool |

The test of a PDF page that ends with an abbreviation failed on the binary of `c6b291a`. The deadline's test of a running merge passes either way, as it should: that path needed no fix.
**A wrong first result:** the tests of `add` and of the PDF seemed to pass without their fixes, because their processes start with an empty environment.
The other new tests of the readers and of spellings up to `02e92fa8` were not checked.

For the tests of `02e92fa8` to `ecb3858e`, fixes were reverted or bugs planted:

| Area | Tests that failed | Removed |
|---|--:|---|
| A standby's groups and tokens; purges | 2; 3 | both commits |
| Segment privacy | 4 | the padding for distinct labels |
| Readers | 25 | the readers of `02e92fa8`; those before each of the two later corrections; adjacent short words; the bound on leading pages |
| Queries and walls | 9 | footnote numbers, soft hyphens and `10k:2019`; the higher limit of proximities; the shared steps; the check of a denied keyword |
| The tail | 7 | the reserve; a user's share; the budget's bound; the reserve's two bounds; the reset at a seal |
| Memory | 11 | merged lists and their shaped postings; the leaner build; merges in passes; segments for split runs; the split of a rebuild; the refusal of a document; the bound on connections |
| The audit log | 1 | the refusal while its disk hangs |

**Two missed a planted bug.** `merged_lists_of_a_prefix_give_the_answers_of_the_token_streams` passed when the merged list dropped its words of several tokens, because its hyphenated words continued with a digit and were never joined. It now has joined ones.
`sizes_do_not_reveal_the_exact_document_count` passed when the resident index was sized by the exact count, because its segments were too small. It now has larger ones too.
Three tests require that something stays as it was, and pass on the old code as they should: an underlined word is no insertion, and two kinds of denied keyword are accepted.
The new tests of `add`, imports, date pages, lying leaders and the page were not checked again.

## Two cores

All 1,203 unit and integration tests of `02e92fa8` passed at their first run under `taskset -c 30,31`, in 30 minutes, while other work used those cores too. Doctests were not in that run.

## Failures on an overloaded machine

| Test | Cause |
|---|---|
| `small_files_whose_records_exceed_one_update_are_indexed_again` | It asserted speed: 60 s for a test of 29 CPU seconds, whose indexing runs at nice 10. At a load of 180 on 32 cores it took 59 s. It and its neighbor first got 600 s, which was a looser limit. They have 60 s again, since large texts are reindexed concurrently |
| `object_written_before_the_cluster_grew_cannot_commit` | Starvation. 32 copies on two shared cores, with 224 servers, failed 40 of 96 runs, all because no leader answered within 5 s. Two copies there failed 0 of 30. Unchanged |
| `no_route_applies_after_its_retry`, once with "the import's session expired" at a load of 220 | Not established: its log was lost, and it did not recur. By reading, that needs about 9 s without a durable renewal, as on a stalled disk, and 503 is then the promised reply. **A wrong guess:** that the breakpoint caught a late `CloseSession` of the setup and blocked the retry's connection. It caught none, even when those were delayed |
| The same test, always, since removed numbers are refused | It undid a removal by adding the number again. It now requires that refusal, and so cannot show a late removal. `late_removal_does_not_undo_the_cancellation_of_its_retry` does, with a voter, and fails without the fence |

`chunk_of_one_attempt_does_not_override_a_later_line_of_another` failed once an import [read its progress at the start](../bugs/fixed/updates/slow-import-retry-forgets-progress.md). Its third case needs an attempt that reads the progress after
the other's publications, and relied on the delayed read for that. That attempt now begins after them. The assertions are unchanged.
A model review found it as strict on safety. The former schedule of that case is now the fourth, which expects an unknown outcome, and no case has an earlier attempt that reads the progress late.

`test_content_survives_a_key_rotation` failed once, because its harness read a file's record as that of a directory. Records were named by inode number, and the descriptors that reserve a number
end with their process, which that test restarts. That cause is inferred from the traceback. Records now include the birth time. No assertion changed.

## With packs and segment format 9

| Test | Change | A model review |
|---|---|---|
| `lying_server`, false absence | Proofs of absence are gone, so it sends the bare claim, for stored s-terms | As strict |
| `model`, imports, transitions, restores, fencing | Follow the new mechanisms. `FixScan` counts as no change, like `CloseSession` | As strict |
| `text_lists` | Byte limits and the comparison of copies follow the larger blocks | Looser |
| `heavy_documents` | The refused text has 6 million tokens instead of 1 million | Weaker: it no longer tests distinct pairs |
| Three tests of the purge times of content objects | One test searches every decrypted file for a deleted content's key | It has no case with a restart |
| The page's loading of hits, imported containers, refusals of `*` and wide ranges, relocations | Follow the new behavior | None |
| `lazy_ratios_save_a_quarter_of_the_writes_and_the_eager_ones_catch_up` | It expected a third, before leaves grew | None |
| `test_stored_document_of_fewer_distinct_words_stays_near_a_lowered_memory_budget` | Now [expected to fail](../bugs/open/memory-budget-is-not-enforced.md) | None |
| Three tests of `text_lists` on anchored positions and on prefixes without resident words | Those encodings are gone. One test requires equal reads for any resident set and labels, and checks the same answers | As strict on answers and sizes, and it compares the blocks that are read instead of the number of rounds |
| `a_range_covers_finer_labels_unless_it_was_stored_earlier` | `1042-13` instead of `1042-01` is outside `1040..1050`, because [a range finds months](../bugs/fixed/queries/range-misses-month-label.md) | **Weaker:** no case had `1042-01` any more. It must now be inside the range |
| `released_deletions_hold_after_the_upgrade` | After the restore of an unconverted backup, an older new file [needs `add FILE`](../bugs/fixed/drives/renamed-deleted-file-returns-after-upgrade.md) | Another outcome, as strict: both states are exact. But the nightly run no longer stores that file |
| `an_uncommitted_upload_survives_a_restart_until_its_session_closes` | Looks for the bytes of a small and of a large fragment, because a small one in the [page file](../decisions/storage/page-file.md) has no name | Stricter: the bytes must be present and then gone |
| `find_stored_keys` of the collection tests | Also decrypts the objects in the page file | As strict: any page that is not zero must belong to an object that it decrypts |
| `contents_are_stored_once_while_they_are_received_and_not_for_a_finished_job` | Gets a small [upload window](../bugs/fixed/updates/disk-replacements-fail-import.md) from a memory budget instead of a constant for tests, and waits for the upload, which runs in the background | As strict: the bytes are still required before the import ends |
| `part_of_a_background_job_has_one_worker_at_a_time` | Uses the [workers](../decisions/storage/backup-jobs.md) that replace `begin_background_job`. The first session expires instead of closing, and its late commit must fail | Stricter on fencing, but **weaker:** no dropped worker had to release its part. One does again |
| The refusals and hints in `sealdex-text/tests/query.rs` | `licen?e` and `a NOT w/5 b` [are now valid](../decisions/queries/term-reports.md), so the cases have three `?` or a `*` | As strict: each refusal keeps a case, and the new operators have their own tests |
| `export_by_query_writes_files_and_a_manifest` | The manifest has [`family_id` and `parent_id`](../decisions/files/families.md) | As strict: the row is still compared whole |
| The breakpoints of `fencing.rs` | Ignore the periodic write of the audit log's end | As strict: no route writes a setting under `/audit/`, and the retention has another name |
| Two tests of `false_files.rs` | Wait for three replicas before they falsify any | As strict: it is a precondition, and no assertion changed. No test has a replica that is still copying from a false one |
| The fencing scenarios, and the scopes of routes | Add `start_restore`. After the creation of a background job, later commits belong to its workers and are no pause points. `start_backup`, `start_verification` and `report_terms` change nothing that a user can read | As strict for the earlier routes, none of which creates a background job. The new one is compared after its jobs have ended |

## The rolling upgrade, the audit log's expiry and later features

The reviewer wrote none of these changes, except where a row says so.

| Test | Change | A model review |
|---|---|---|
| `rolling-upgrade`, attribution | The error of an update whose retry succeeded belongs to the previous gateway | Correct, but **it had gaps:** only an update's last error was kept, so a refused connection could hide an earlier 503. Requests that were in progress when a process was stopped, the most exposed ones, were not checked at all |
| `rolling-upgrade`, abandoned attempts | A timeout of under 60 s is no failure | **Looser than needed:** it also excused a connection that was not accepted within 3 s |
| The replacement of both, by the reviewer | The workload lists every failed attempt by the time of its failure. It omits only the timeouts that a client chose: of a first attempt that races with its retry, and of a replay | Stricter, by another model's review. It passes with and without partitioning. The errors of the matters' clients are still not counted |
| `files_of_earlier_releases_are_read_and_expire_only_with_a_retention` | A retention of 1 day instead of 30, and a later file, because a file now needs later ones to expire | As strict: the file must still go, and the log be complete. No test on a gateway showed that an old file *stays* without later ones; `test_audit_expiry.py` now does |
| `clock_that_is_years_ahead_expires_no_more_than_one_day_would` | Replaces the test of the hourly limit | Stricter: one day for each wrong date, instead of one an hour. The manual's "deletes nothing early" was one day too strong |
| `file_from_a_clock_that_was_years_behind_is_kept_for_the_retention` | No longer expected to fail. It feeds the writes in their order | Stricter: it also requires the later expiry, twice |
| `records_of_a_crashed_process_are_checked_after_the_restart` | One more assertion | Stricter |
| Tests of backup stores | Create the store's marker | As strict: only the setup changed |
| The refusals of `lease~2` and `secret~2` | `~1` is now valid | As strict: each refusal keeps a case |
| The two tests of `test_families.py` that were expected to fail | Pass, with more cases | Stricter |
| `test_links_open_a_search_and_a_document` | Opens the link in another browser context | As strict: the same assertions, and the same browser has a test of its own |
| The fencing scenarios | Add saved searches and `add_text_files`. Only the latter's retry without a key may get 412 | As strict for the earlier routes. The state that is compared has one more listing |
| `deletes_during_imports.rs`, `sync_model` | A random key for each import; an optional comparison of plans | As strict |
| The fencing scenarios, late seals | A late publication is no change if its session is that of a seal | Slightly looser, and justified: only the indexer's seal opens such a session, and what a user can read is still compared |
| `test_header_of_a_message_without_received_grants_no_access` | A search now finds the folder | Another outcome. It is stricter on access, which it also checks by a get |
| `test_resumed_deletes.py`, `intact_server_keeps_the_updates_that_the_leader_lacks…` | No longer expected to fail; also requires a refused fragment | Stricter |
| `ServerRelays`, by the reviewer | Finds a connection's process with `find`, outside the accepting thread, because [it delayed connections by seconds](final-promise-check.md#the-whole-check) | None. No assertion, limit or seed changed |
| `test_purge_continues_after_verify_is_interrupted` | Waits until the third server has its fragment | As strict: it is a precondition, and no assertion changed |

## Mutations of the last tests

A model reviewer put 24 mutations into one build, each behind an environment variable, for tests that nobody had seen fail.

| Area | Mutations | Detected |
|---|---|--:|
| Audit reader | Recent days are not required | 1 of 1 |
| Admission by scheduling delay, since reverted | Always loaded; no delay | 2 of 2 |
| Prefetches and revocation | No bound; no wait; any barrier is recent | 3 of 3 |
| Hedging | No avoidance; endless avoidance; no hedge; no budget; a wrong median; no share of late calls; no hedge before 1 s | 5 of 7 |
| Holds and `verify` | No resident search; no wait for the index | 2 of 2 |
| Verification and the scrub | No checksums; no hash; all tiers cached; no pause; one step only | 5 of 5 |
| Edit distance | No swap; any distance; separate weights; no wall on suggestions | 4 of 4 |

The tests of the scrub's pause and of its last step were written for this, and the share of late calls has a test since.
No test shows that a hedge starts before 1 s, or that a round counts its replies toward the bound on prefetches.

The test relay now finds a connection's source outside its accepting thread (`a42ef725`). A model that did not write that read it: the links are classified as before, and no limit, timing or seed has changed.
