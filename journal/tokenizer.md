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
