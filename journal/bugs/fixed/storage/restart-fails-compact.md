# `compact` failed if a server restarted while it deleted its garbage

Found by the fault harness.

**How it showed.** Once, in the fault harness's rolling upgrade: 503 with "server 3 did not delete its garbage".

**Cause.** The purge waited for a restarting server in its first call, but not in the second.

**Fix.** It repeats both calls, up to three times.

**Test.** None of its own. The rolling upgrade of `sealdex-faults` meets the case by chance.
