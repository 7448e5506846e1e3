# Requests wrote and used the members of a container that was half changed

Found by model testers.

**How it showed.** A label change of a container applied twice, and removed a walled label that a member had got meanwhile. A walled user's deletion removed members that were walled after its check.
A mailbox was deleted before the message that a hold covered was stored. Attachments missed the label that their message got during the expansion. A production by folder, a production with families
after an interrupted rename, and a full export during a label change each succeeded with a part of a mailbox. A repeated `add --sync` exited with 0 while most members lacked the wall's label.

**Cause.** A change checks walls and holds once, and its batches are repeated by whoever finds it pending. Both are right only if nothing else writes the members, and nothing enforced that.
The test for queries saw only splits, took `folder:` for a label of the container, ran on another snapshot than the search, and was not called by label changes.

**Fix.** `find_busy_container` in the commit loop, and `check_idle_matches` on the snapshot of the search. The listing of file entries finishes the changes below its prefix.
See [the decision](../../../decisions/files/pending-changes.md).

**Tests.** `tests/pending_changes.rs` of the client, and `containers_equal_the_model_under_overlapping_changes`.
