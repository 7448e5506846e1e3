# A restore refused or changed what the cluster had stored

Found by two model testers, in seven forms.

**How it showed.**

- One CSV file of 270,000 amounts such as `1007,00 €`, or a text file of hyphenated abbreviations, made every backup and export
  fail to load with "keywords has size 1080008". So did a ledger after an upgrade, whose label changes got 413 too.
- A restored `Series 5, $.01` was found by `$5`, and `a $5m-`, a line end, `plus deal` lost its phrases.
- A message with a plain and an HTML body in a backup of the second release was never indexed again, so a hold on `$500` missed it.

**Cause.** Backups and exports held a file's words and a text rebuilt from its tokens. A restore analyzed both again, which derived
terms that the original lacked, applied the limits of new input to the result, and guessed the analyzer's version from the last
character of the text. Reindexing keeps the old words, so it could pass the limit too, and it used the same rebuilt text.

**Fix.**

- Backup format 4 carries the words, the token stream, the fields and the analyzer's version verbatim (`StoredAnalysis`). A text
  carries them only if analyzing it would give another record. A restore applies no limit and does not normalize labels again.
- An exported line has the same bytes in `analysis`, behind a hash of the fields that they stand for, so an edited line is indexed as
  edited. Any writer can send the field, so an import validates it, and always analyzes a current text itself.
- A file of an earlier backup or export is always outdated, and so is read again. Its list of words is complete, so an amount, a
  compound or a `00` that only the rebuilt text has is dropped; reindexing would otherwise keep it.
- Reindexing copies the tokens of a part that the parsers no longer find, and derives nothing from a word that it already has.
- The limit of 1,000,000 counts labels and tokens but no derived terms, so a text that one release accepted is accepted by the next.
  A label change counts only labels.

**Options.** Repairing the rebuilt text would need an exact inverse of each later tokenizer, and would not help existing backups.
An analysis for every text would enlarge backups of texts, and let a writer store a text that its own words do not find.

**Cost.** The formats of backups and exports change. An exported file's line has its words and tokens twice. The files of an earlier
backup are parsed again after their restore. A text may have 4,000,000 terms instead of 1,000,000.

**Tests.** `copies.rs` has a seeded comparison of records and answers. `record/stored_analysis.rs` copies records at the limits,
and fuzzes the decoder. `compatibility/` restores and imports what the releases wrote.
