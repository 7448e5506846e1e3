# The name of an attachment in several RFC 2231 sections is garbled

A model tester found this.

**Symptom.** No search found its words, and there was no warning.

**Cause.** The library decodes each section by itself.

**Fix.** `get_attachment_name` joins their bytes first. The attachment's ID keeps the former spelling, so that no stored ID
changes. Stored messages are not indexed again.

**Test.** `name_in_several_sections_is_decoded_as_a_whole` in `crates/sealdex-extract/tests/extract/attachments.rs`.
