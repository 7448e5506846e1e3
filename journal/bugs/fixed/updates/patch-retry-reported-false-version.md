# The retry of a PATCH reported a version that never existed

**Found by** a model tester. A PATCH applied, another client replaced the document, and the retry answered with the new labels plus the patched one, and with their ETag.

**Cause.** The round computed its reply from the current record, although its commit only returned the first attempt's index.

**Fix.** With a key, the reply is used only if the update at that index has the round's own read index. Otherwise `keywords` is null. Comparing the two indexes alone would miss an attempt that commits after this one's read.

**Cost.** `keywords` is also null if a seal removes the update before the gateway has looked at it.

**Test.** `retry_of_a_patch_reports_no_version_that_never_existed`.
