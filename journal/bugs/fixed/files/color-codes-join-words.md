# Terminal color codes join the next word

Found by a model review.

**How it showed.** A colored word in a log is indexed as `32mword`. Alternative readings also give rare extra matches.

**Cause.** Escape sequences are read as text.

**Fix.** Control sequences are removed from the text, and a further reading has spaces in their positions.

**What cannot be detected.** An alternative reading exists because the file does not say which is meant; omitting it would
turn an extra match into a miss.

**Recall,** together with the warning for [small pictures](../../open/small-picture-is-misread.md). On the 547 public files it is 95.88%, and was 95.87% in the third release; no format's fell. 81 files get a warning, and 84 did.

**Test.** `escapes_and_control_codes_are_decoded` in `crates/sealdex-extract/tests/extract/text_files.rs`.
