# A replacement loses a live message and revives a deleted one

A model tester found this.

**Symptom.** A ZIP file had two mailboxes with deliveries of one message, and the first was deleted. After its top directory was renamed and it was added again, the
deleted delivery was back and the other was gone.

**Cause.** Moved members were paired in the order of the file, by their bytes or their message keys. So the deleted delivery took the stored member of the live one,
which then counted as a form of a deleted message.

**Fix.** `pair_moved_members` pairs by bytes before message keys, and never takes the bytes of a deleted member for a new form of a live one. Where a deletion is involved,
the longest common suffix of the directories decides between equal candidates. [If the mailboxes are renamed too](../../open/renamed-mailboxes-swap-deliveries.md), the order can still decide.

**Test.** `test_renamed_directory_keeps_the_deletion_of_one_delivery` in `tests/known_bugs/test_displaced_members.py`.
