# In a nested proximity, one word serves as both operands

Found by a model tester.

**How it showed.** "Give written notice now" matches `notice w/10 ("written notice" OR (30 w/2 days))`, although it matches
neither alternative.

**Cause.** `query/check.rs` allows any overlap once either operand contains a proximity.

**Fix.** A second bug had the same cause. Each proximity kept only its widest spans, which an enclosing `pre/n` may not be able to use, so
queries nested three deep, or with over 16 alternative proximities, missed matches. Neither is decidable from spans alone.

A nested proximity is now decided in two passes (`query/nested_proximity.rs`). The first ignores order and reuse, takes linear time, and
returns windows that contain every match. The second backtracks in each window from the rarer operand, and uses each token once.
Stored holds also keep the meaning in which a word may serve twice.

**Rejected.** Allowing an overlap only strictly inside a span still reuses the middle word of three. Listing all spans is quadratic in a long
text with a large distance.

**Cost.** The search is exponential in the operands that compete for the same tokens. After 4 million steps in one part of a text, the text is
[undecided](step-limit-counts-as-match.md).

**Test.** `crates/sealdex-text/tests/proximity.rs` compares 10,000 random queries of up to four levels with a model that lists every match.
