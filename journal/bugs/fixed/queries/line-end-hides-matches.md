# A line end or an invisible character hides proximities, amounts and Korean words

Found by a model tester.

**How it showed.** A word that is hyphenated at a line end counts as two in a proximity. `"pay $ 500"` misses a line end after
the symbol, `$700` misses U+200B there, and a Korean word misses a line end inside it.

**Cause.** Distances count tokens, not joined words. The padding of an amount includes neither character, and a line end is a
Korean space.

**Fix.** A number without a symbol in its own line takes one from across the line end, unless that belongs to a number in its line, as in
`20 €`. Invisible characters are padding. One line end attaches two Korean syllables, which a query with a space still matches. CR, U+0085
and U+2028 end a line too.

For distances, the token stream has the internal word `WORD_BREAK` at each token that continues a broken word. The matcher subtracts those
between two operands, and so does the builder of the lists of distances. A segment stores it like any word.

**Rejected.** Giving a broken word one position loses `"attorney client"` across `attorney-` and a line end. Removing invisible characters
joins words that only U+200B separates. A count of breaks in each posting would make most postings larger.

**Cost.** A proximity looks up one more list in each segment, and reads it if the segment has broken words, as it reads that of a common
operand. `docs/reference/security.md` lists what that shows. A compound that a line end breaks at its own hyphen counts as one word.

**Test.** `a_broken_word_counts_once_in_a_proximity` and `a_line_end_hides_no_amount_and_no_korean_word` in
`crates/sealdex-client/src/tests/spellings.rs`. The model test of text lists has broken words.
