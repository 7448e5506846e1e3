# A hold or a wall covers its frozen meaning and the search's

**Problem.** A hold or a rule was read only by the grammar that stored it, so each fix of a search left them missing what it now found. A rule was also normalized before it was
parsed, and errors of wildcards were discarded. Model testers found a wall on `Falcon™` and holds on `"müll?r"` and `fee/hour:100..` that covered nothing.

| Option | Result |
|---|---|
| Fix the lowering in place | Releases documents from a hold that excludes the operand, such as `herr -"müll?r"` |
| A sixth grammar for new holds and rules | The stored ones keep missing, and a gateway of the fifth release cannot decode the table |
| Widen each operand by its polarity | As exact for the cases tried, but its proof depends on each extension |
| **The union of both meanings, computed when the rule is loaded (chosen)** | No stored format of holds changes, and later fixes apply by themselves. `dialect.rs` lowers every operand, and `coverage.rs` forms the union |

A name that became a field after the rule was stored, such as `subject:`, remains a label: that is a new meaning and no miss, and it would make walled callers wait for a reindexing.

## Symbols that a stored rule has lost

Earlier releases stored `Falcon™` as `falcontm` and `CO₂` as `co2`, and the index has no trace of the sign. So such a rule also hides the spellings that it may have had: without a final
`tm` or `sm`, and with one or two digits after a letter as words of their own. A new rule stores its keyword as typed if normalizing would hide less, and otherwise records that nothing was lost.

My first version replaced the symbols by spaces. That turns `bates:ab10..20` into an invalid search, whose operands are then hidden as words. They are replaced by `®`, which no lexer splits at.

**Costs.**
- An earlier rule on `prism` also hides `pri`, and one on `q3` the phrase `q 3`, until it is removed and set again after `finalize`: an edit may have copied the keyword from the list of walls. One on `X™` or `10²` cannot be recovered: `atm` must not hide `a`.
- A hold or rule of the fourth release with a range or `date:` now has the terms of finer labels, so its callers wait until that release's segments are rewritten.
- A search that is refused is refused as a new hold or rule too. A stored one may expand to 65,536 words, and beyond that has only its frozen meaning.
