# Adding a removed server's number again lets an old disk fork the cluster, or stops a restart

Found by a model tester.

**How it shows.** Servers 2 and 3 are removed, the machine of server 1 and the gateway is copied, and both numbers are added
again. Restored from the copy, that machine serves a deleted document and acknowledges puts on a second log. Likewise, a
majority with a new gateway never restarts if one of its servers was down while such numbers were added again.

**Cause.** `is_admitted` in `log/admission.rs` refuses the certificate of a number that the local state counts as removed, so no
announcement arrives. A later membership is recognized only by a higher `highest_number`.

**Fix.** `node add` sends the new command `AddNewServer`, which the state machine refuses for a number that counts as removed.
The earlier command stays, because stored logs have it.

**Rejected.** Admitting removed numbers for announcements. An old disk cannot tell a server that was added again from a removed
one that lies, whose report could then mark every log as stale. A check in the gateway alone would race with another addition.

**Cost.** Servers must be added in ascending order, and a removed one needs a new bundle. A disk from before a reuse under an
earlier release is still not recognized.

**Test.** `test_number_of_a_removed_server_is_refused` in `tests/known_bugs/test_storage.py`.
It replaces two tests of the fork and the restart, which ended at once if the number was refused.
