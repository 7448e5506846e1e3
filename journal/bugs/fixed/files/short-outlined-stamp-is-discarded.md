# A short outlined stamp was discarded as noise

Found by a model tester.

**How it showed.** `"PX 42"` missed a PDF whose stamp is drawn as outlines. There was no warning.

**Cause.** To keep icons and charts from adding words, `recognition.rs` required a certain word of three letters.

**Fix.** Adjacent words of one line count together, if each has a confidence of at least 80. A lone word of two letters is still discarded, because icons give those, such as `m9`.

**Tests.** `short_words_are_noise_unless_they_are_reliable_and_adjacent` in `recognition.rs`, and `test_short_outlined_stamp_is_found` in `tests/known_bugs/test_files.py`.
