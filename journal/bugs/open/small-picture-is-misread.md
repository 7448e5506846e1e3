# A word in a small picture can be misread without a warning

Found by a model review. **This is still open for a picture with few words.**

**How it shows.** A message has a slightly blurred stamp of 200 by 60 pixels that says "Privileged". It is indexed as `Prvileged` and `Privceged`, without a warning. The same picture as a file of its own gets one.

**Cause.** A picture of under 60,000 pixels in a document or a message is probably a logo, so its uncertain words gave no warning.

**Fix in part.** Such a picture gets a warning if it has more confident text than a logo, and an uncertain word of over three letters.

**What remains.** The confidence of tesseract is as low for a drawing as for a misread word. A warning for every uncertain small picture would end the silent miss, and would also mark each message with a logo in its signature. That was not built or measured.

**Tests.** `uncertain_word_counts_in_a_sentence_but_not_in_a_logo` in `recognition.rs`, and `test_word_of_a_blurred_stamp_in_a_message_is_found` in `tests/known_bugs/test_misreadings.py`, marked as expected to fail.
