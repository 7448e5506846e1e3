# A nested proximity matches because its search ran out of steps

Found by a model review.

**How it showed.** Two chains of six `aa`, joined by `w/99`, need twelve occurrences, but matched a text of eleven. A delete by query could remove
such a document, an exclusion hid it, and a hold with that exclusion did not cover it.

**Cause.** The [backtracking search](nested-proximity-reuses-word.md) is exponential, and at its step limit a window counted as a match.

**Fix.** Such a text is now undecided, and queries are evaluated in three-valued logic.

- A search, or a change or export by query, gets 400 if an undecided pattern determines whether a live document that the caller may read matches.
  In a run, the plan is evaluated once with the possible and once with the certain matches. They are compared after the walls, so a hidden document causes no refusal.
- A hold covers an undecided document, also through an exclusion. A highlight omits an undecided passage.

**Rejected.** Failing in the matcher is simpler, but the matcher also sees hidden and deleted documents. No step limit at all lets one text block a thread for good.

**Cost.** Such a query is refused instead of answered. A later fix made that [quick](undecided-proximity-is-refused-late.md).

**Test.** `undecided_proximity_is_refused_only_if_it_decides_about_a_visible_document` in `sealdex-gateway`.
