# The page exported and labeled documents that the reviewer had not seen

A model tester found this.

**Symptom.** An export had a hit that a colleague had relabeled from the filter `tag:responsive` to `tag:privileged`, or
the privileged copy instead of the ticked one. A replaced hit or hidden copy was labeled and exported. After one hit was
deleted, the whole selection had to be made again. Without a majority of servers, labeling 12 hits showed nothing for
over 90 s.

**Cause.** The selection had only IDs, and the export dropped the filters. Each label was retried four times, also after
the previous document had found the cluster unavailable.

**Fix.** [The selection holds versions](../../../decisions/clients/page-selection.md). An action shows its progress after
2 s, and labeling stops at the first error that is not about one document.

**Tests.** The first six, and the last, in `crates/sealdex-gateway/web/tests/test_review.py`.
