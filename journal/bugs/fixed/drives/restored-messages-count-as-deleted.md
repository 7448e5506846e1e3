# The messages of a restored mailbox still counted as deleted

Found by a model tester.

**How it showed.** A mailbox was deleted, and then restored or added again. When the mail program later moved its messages to another mailbox, `--sync`
deleted them from the first and skipped them in the second, with a warning.

**Cause.** Equal members share an entry, which said only that one of them had been deleted. Nothing ended that.

**Fix.** The entry also has a hash of each deleted member's ID. A split, an import or the adoption after a restore ends the deletion when it finds that
very member stored. An equal member elsewhere ends nothing.

**What remains.** A deletion that an earlier release recorded has no ID, and so does not end.

**Test.** `messages_that_have_returned_no_longer_count_as_deleted`.
