# A plain message after an HTML message loses words

**Status.** Open. A model tester found it; b6d62bf has it too.

**Symptom.** An .eml file has an HTML message, an envelope line and a plain message. The words after a `<` in the plain message are not found.

**Cause, by reading.** `read_quoted` takes the raw remainder as indexed, but it was read as HTML. 6fcbd73 reopened it.

**Test.** Those in `tests/known_bugs` with the marker `message-after-html-loses-words`, which are expected to fail.
