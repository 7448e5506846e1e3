# A grant of `public` reached every text with that word

Found by a model tester.

## How it showed

A group with `--grant public` read and deleted a memo that had only the label `confidential` and the text "Not for public release".

## Cause

A label and a word share one term, and grants and `require` looked up that term.

## Fix

A document with text has a further term for each label that could be a word. A grant needs the shared term, and either that one or
no text. A document of only labels, which is the form of the largest collections, has no further term.

## Rejected

- Refusing grants that are not `name:value`: it would lock out the stored groups that use them correctly.
- A term only for labels that are also words of the text, beside the one for those that are not: it adds almost nothing to the
  index, but is rare, so each search would probe the servers for it.
- A label field for these terms: it would compete with `client` and `matter` for the memory of the arrays.

## Cost

One term for each such label of a document with text. A key that required a word of the text no longer finds those documents.

## Test

`no_text_satisfies_a_grant`.
