# Adding a removed server's number again lets an old disk fork the cluster, or stops a restart

Found by a model tester. **This is still open.**

**How it shows.** Servers 2 and 3 are removed, the machine of server 1 and the gateway is copied, and both numbers are added
again. Restored from the copy, that machine serves a deleted document and acknowledges puts on a second log. Likewise, a
majority with a new gateway never restarts if one of its servers was down while such numbers were added again.

**Cause.** `is_admitted` in `log/admission.rs` refuses the certificate of a number that the local state counts as removed, so no
announcement arrives. A later membership is recognized only by a higher `highest_number`.

**Fix to try.** Refuse `node add` of a number that is not above `highest_number`, or admit removed numbers for announcements and
compare a count of additions.

**Test.** `test_old_disk_forms_no_second_cluster_after_numbers_are_reused` and
`test_majority_restarts_after_one_server_missed_the_reuse_of_numbers` in `tests/known_bugs/test_storage.py`, marked as expected
to fail, not strictly, since timing decides.
