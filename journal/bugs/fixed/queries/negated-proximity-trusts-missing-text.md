# `NOT w/5` trusts cut passages and unread text

A model tester found this.

**Symptom.** `privileged NOT w/5 "this notice"` matched and deleted files in which the words are always adjacent, if a page footer, a hyphenated line end or a tracked change was about 25 words away.
It also deleted a partly read PDF whose unread word was the neighbor, and a hold that excluded it omitted that file.

**Cause.** The copy of a passage was cut between the words. Deletions and holds assumed that further text never ends a match.

**Fix.** [Cut ends are marked](../../../decisions/queries/cut-passages.md). One function bounds a query over unread text for holds and deletions, and a negated proximity is unknown under either polarity.

**Tests.** `crates/sealdex-gateway/tests/http/grammars/coverage_model.rs`, and `a_word_at_a_cut_counts_only_if_no_occurrence_has_the_neighbor` in `crates/sealdex-text/tests/coverage.rs`.
