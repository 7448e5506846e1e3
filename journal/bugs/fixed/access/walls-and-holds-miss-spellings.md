# Walls and holds missed spellings of a label

Found by a model review and a model tester.

## How it showed

A hold on `client:cafe` let a document with `client:café` be deleted. A wall or hold on `client:acme` missed that label with two
spaces inside its value, with a final U+061C or U+3164, and in `client:acme;beta` or `client:beta,acme`. A wall on `usc` did not
hide "U. S. C." in a document of the second release before it was reindexed.

## Cause

Each spelling had its own special case, and only walls had the one for accents. The quick test for unusual labels looked for three
lead bytes. Lists were split in a wall's keyword, but not in a document's label.

## Fix

One function lists the readings of a keyword, for rules and for stored labels, and one folds them. A wall or a hold matches the
label, its folded form and that form's variant term. A hold widens only the terms that it does not exclude, and not the words
beside the check of a phrase, which servers would then receive. The abbreviations that single letters of an older text may spell
are variant terms until that text is reindexed.

A document of 0.1.0 has no positions, so until it was reindexed a wall on an abbreviation, a phrase or a field did not
hide it. Such a caller [now waits for the reindexing](../backups/outdated-document-escapes-denied-word.md).

A wall on a word of 0.1.0 that is no word now, such as a Thai syllable cut inside the vowel sara am, did not hide text that was stored later.
I denied each of the 11,044 words that the released 0.1.0 indexed in 1,500 generated texts of valid words, and 728 missed their text. The 20 most
frequent were all such Thai fragments, and `ŉ` was not among them. I first thought that matching them needs the old segmenter. But those cuts are at the mark
that sara am decomposes into, so a Thai or Lao keyword now also hides itself with that mark after it, and without its leading marks. A wall on bare marks hides every text with
the vowel's second half. I did not repeat the count.

## Cost

A wall on `client:smith` also hides `client:smith, john`. A label with a list or an accent has further terms.

## Tests

`typed_labels_select_exactly_and_protect_their_variants`, `a_wall_on_a_fragment_of_a_thai_syllable_hides_new_text` and `a_new_analyzer_delays_the_queries_that_labels_do_not_decide`.
