# Text in an undeclared legacy encoding can be misread without a warning

Found by a model review.

**How it showed.** 18 of 100 Lithuanian files lost words, and only 189 of 291 short, deliberately ambiguous files had the correct
text.

**Cause.** `plain_text.rs` guesses the encoding, and indexes only the readings that it finds plausible.

**Fix.** The detector's statistics rule nothing out in a short text. With under 200 non-ASCII bytes, Windows-1250, -1254 and
-1257 are always indexed, and with under 32 also the Cyrillic, Greek, Hebrew and Arabic code pages. Code page 850 and Mac Roman,
which the detector lacks, are indexed if a word has one of their letters where Windows-1252 has a rare character. Files of two
translated program messages that lose a word, of 50:

| | lt | lv | el | de, 850 | fr, 850 | de, Mac | fr, Mac | cs, pl, ru, tr, Windows-1252 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 11 | 1 | 1 | 50 | 49 | 50 | 50 | 0 |
| After | 0 | 0 | 0 | 1 | 0 | 1 | 0 | 0 |

**What cannot be detected.** Every byte sequence is valid in most of these code pages, so a file does not determine its text.
`Straáe` in Windows-1252 and `Straße` in code page 850 are the same bytes. Indexing every reading would add false words to each
Western file. So every guess now gives a warning. We had feared that it would hide the real ones, but a silent miss is worse, and saving the file as UTF-8 ends it.

**Cost.** Short Windows-1252 files get more misspelled extra words: 10% of their words in French instead of 7%, and 13% in
Spanish instead of 5%. In Czech and Polish the extra words rose from about 40% to over 100%.

**Test.** `short_legacy_text_is_indexed_in_each_plausible_encoding` in `crates/sealdex-extract/tests/extract/text_files.rs`.
`only_a_guessed_encoding_gives_a_warning` in `mail_fields.rs`, and `test_word_of_a_short_text_in_code_page_850_is_found` in `tests/known_bugs/test_misreadings.py`.
