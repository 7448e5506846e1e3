# Terminal color codes join the next word

Found by a model review.

**How it showed.** A colored word in a log is indexed as `32mword`. Alternative readings also give rare extra matches, and
uncertain words in a picture of under 60,000 pixels give no warning.

**Cause.** Escape sequences are read as text.

**Fix.** Control sequences are removed from the text, and a further reading has spaces in their positions. A small picture gets
a warning if it has more confident text than a logo, and an uncertain word of over three letters.

**What cannot be detected.** The confidence of tesseract is as low for a drawing as for a misread word, so a small picture with
few words still gives no warning. An alternative reading exists because the file does not say which is meant; omitting it would
turn an extra match into a miss.

**Recall.** On the 547 public files it is 95.88%, and was 95.87% in the third release; no format's fell. 81 files get a warning, and 84 did.

**Test.** `escapes_and_control_codes_are_decoded` in `crates/sealdex-text/tests/extract/text_files.rs`;
`uncertain_word_counts_in_a_sentence_but_not_in_a_logo` in `recognition.rs`.
