# Later messages of a text export have no sender, recipient or date

**Status.** Open. A model tester found it; b6d62bf has it too.

**Symptom.** A text file has a banner line and then several stored messages. Only the first has `from:`, `to:` and `date:`, and none has them if the banner ends with a colon. A hold on such a field misses the file.

**Cause, by reading.** `extract_text_with_headers` marks every later message as a quotation, and `is_quoting_text` accepts any final colon. 6fcbd73, which stopped quoted messages from supplying fields, reopened it.

**Test.** Those in `tests/known_bugs` with the marker `exported-messages-lose-sender`, which are expected to fail.
