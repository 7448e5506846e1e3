# An unreadable part of a later message gives no warning

**Status.** Open. A model tester found it; b6d62bf has it too.

**Symptom.** The second message of a text export or of an .eml file has an encrypted ZIP part without a name. The file lacks `has:warning`.

**Cause, by reading.** `add_warning` drops every warning under `is_quotation && is_alternative`, also for encoded content that the plain reading lacks. 6fcbd73 reopened it.

**Test.** Those in `tests/known_bugs` with the marker `later-message-drops-warning`, which are expected to fail.
