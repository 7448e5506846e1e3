# The purge showed servers that a delete hit a document, and its shard

Found by a model review.

**How it showed.** After the delete of an unknown ID, `compact` replaced no segment. After that of a stored one, it replaced
exactly its shard's.

**Cause.** A run that was due was rewritten only if it had a deleted document.

**Fix.** The decision now uses what servers know anyway: a due run is rewritten if a seal, or an import into its shard, has followed its build.
The catalog does not store the version of the last seal. Each gateway takes the version at which it first saw the sealed index, which is
never too early, so no format changes. A run is still rewritten at once when a quarter of it is deleted, as its padded size would show that.

**Cost.** A cluster with updates rewrites all its runs every 9 to 12 hours under the default `purge_deadline_seconds`, and at each `compact`. IDs are
hashed over the shards, so a few deletes or replacements for each shard already caused that. It is new for clusters that only add. A gateway's
restart can cause one further rewrite. A cluster that only had one import rewrites nothing.

**Does the deadline hold at full size?** By the code, a rewritten run is not due again for 3/8 of the deadline, so no run starves while a full rewrite takes less than that: 9 hours by default.
Seals have their own permit, small merges have their own permits and threads, and the command waits for `compact` without a timeout. A full rewrite of 50,000,000 documents took 4.6 minutes on 8 gateways,
without a failed request ([full-scale.md](../../../measurements/full-scale.md)), and at the 19 s for a million that a model tester measured it takes 16 minutes on one.

I scaled that down to 500,000 documents and a deadline of 120 s, which is the rate of 360,000,000 documents under the default. One gateway and 6 servers of commit `c6b291a` served `peak`, with 800 updates and 300 searches a second,
on a machine with a load average of 90 to 160 on 32 cores.

| | 240 s | 200 s |
|---|--:|--:|
| Longest life of a removed file, s | 113 | 113 |
| Updates, none failed | 192,150 | 159,987 |
| Their p99 and maximum, ms | 148; 655 | 176; 410 |
| Wrong answers | 0 | 0 |

I listed the files that outlived the deadline only in the second run: two objects with fragments of 18 and 33 KB, which I take for deletion deltas by their size. A `compact` beside that load took 68 s, and no update failed.
So the scheduler is unchanged. After 12 hours without an update, the first one makes all runs due at once, which costs the latency of a `compact`. I did not run 50,000,000 documents, or large contents.

**Test.** `test_servers_do_not_see_whether_a_delete_hit_a_document` in `tests/known_bugs/test_access.py`.
