# Tokenizer

## Problem

Search is exact, with no prefix or phrase match. A word that the tokenizer does not emit in the form that a
person types is missing from results, and nobody notices. Each extra form costs a keyword pair.

## Compounds

| Option | Misses | Pairs in 1,863 Supreme Court opinions (51 MB) |
|---|---|---|
| Runs of letters and digits only | `non-compete`, `o'brien`, `at&t`, `12.3` as typed | 1,769,137 |
| Unicode word boundaries (UAX 29) | `smith` in `Smith's`; `non-compete` as typed | not measured |
| **Compounds whole and in parts** | | 1,846,336 (+4.4%) |

The first option could work if the query were split too, but then `non-compete` would match any document
with `non` and `compete`, and the assigned keyword `smith-jones` could not be searched whole. 4.4% is cheaper.

A colon is not a connector. Access rules use labels such as `client:acme`, and the text of a received email
must not be able to assign one.

NFKC turns `Acme™` into `acmetm` and `damages²` into `damages2`, so symbols are separated before
normalization. Curly apostrophes are not folded in `normalize_keyword`, which would merge distinct assigned
keywords. The tokenizer emits both spellings instead.

## A wrong guess

I expected ICU's dictionary to be enough for Chinese. It cut the first test sentence, `本合同适用法律`, into
`本合`, `同`, `适用`, `法律`, and lost `合同` (contract). Pairs of adjacent ideographs are now indexed too.

## Speed

One core of a busy 32-core machine, release build, the opinions above:

| Function | Result |
|---|---|
| `extract_words` | 72 MB/s on ASCII opinions, 70 MB/s on those with other characters |
| `normalize_keyword` | 15 ns as the tokenizer emits it, 40 ns in upper case, 679 ns with an accent |

94% of the bytes are in opinions with at least one non-ASCII character, so a fast path for whole ASCII
texts would rarely apply. The choice is made for each whitespace-separated chunk.

## Version 2

Queries now go through the analyzer, which also folds accents and records positions. Compounds stay, so that a keyword
or an access rule such as `non-compete` is still one list.

- **ICU's segmenter is gone.** It cut a query and a text differently, and cut Thai words at the vowel sara am. Each character of an
  unspaced script is a token, pairs of them are terms, and a longer word is a phrase. Korean is treated so too, for its particles.
- **Two readings.** `L.L.C.`, a zero-width space and a hyphenated line end give both the separate tokens and the joined word. Dropping
  zero-width spaces would have been simpler, but version 1 split there, and a rule may deny either half. A query for `U.S.` does not
  take the joined reading, or it would find `us`.
- **Rules do not weaken.** For every word that version 1 gives, I tested that denying it hides the same text under version 2. That
  held for all 614,027 words of the contracts. On synthetic text it failed for bare combining marks, for marks on a letter of another
  script, for `ŉ`, for fragments cut at sara am, and beside letters that the compiler's Unicode tables lacked. Stored documents keep their old words.
- **Cost.** The contracts, 27 MB, take 0.46 to 0.79 s against 0.51 s for version 1, on a loaded machine. They have 0.15% more terms, and
  token streams of 6.4 MB.
