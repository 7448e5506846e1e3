# The state travels in chunks, and its object table is compact

**Problem.** A model's stress test inflated the state to 95 MB, and a starting gateway caused over 40 elections: the leader cloned and encoded the state on its request threads, for every attempt.
An object took 167 bytes on 40 servers, so 100 TB in objects of 32 MiB would have needed 520 MB, twice the frame limit (calculated).

**The table.**

| Option | Bytes an object, 40 servers (calculated) | Verdict |
|---|--:|---|
| Shared lists of servers, permuted by the object's ID | 56 | Released layouts are random permutations, so it needs a second form. Every missing holder and replaced disk makes another list |
| One byte for each holder, in a dictionary of each page | 70 | The dictionary depends on the history unless each encoding rebuilds it, and a checkpoint hashes the encoding |
| **Runs of consecutive servers; writers rotate instead of shuffling** | 36; up to 70 if incarnations alternate, 110 for released layouts | One form for all, and canonical by itself |

Entries are in 4,096 copy-on-write pages, so a clone copies pointers. `status` and a removal visit each distinct placement once, instead of each object.

**The transfer.**

| Option | Verdict |
|---|---|
| The leader encodes its whole reply in the background, and serves it by offset | The least code, but only the leader can serve it, and an election restarts the download |
| A follower sends its own state, and the leader the later commands | A new path through the verification, in which a follower's lie can pass for the leader's |
| **The leader names a checkpoint and its head; any server sends the bytes** | All servers have the same bytes for a checkpoint. The gateway assembles the reply that the leader would have sent, so the verification is unchanged |

**What reading the callers showed.** The audit of the leader deposes one whose sync does not arrive in 5 s, which is true of any large download; it now waits for a download, for at most 60 s.
A cached reply would make the audit see a stale head and blame the leader, so only the state is kept between attempts. Servers keep 256 more bytes of commands for each object, or a
download could end behind the commands that they still have, and start again.

**Not done.** `Command::Restore` still carries the state in one Raft entry. `journal/measurements/` has the measurements.
