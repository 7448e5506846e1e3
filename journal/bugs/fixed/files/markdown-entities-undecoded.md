# Entity in Markdown is not decoded

Found by a model tester.

**How it showed.** `force&nbsp;majeure` and `Lumi&#232;re` in Markdown. docs/guides/files.md says "with escapes decoded".

**Cause.** `format.rs` reads Markdown as plain text.

**Fix.** Any plain text gets a further reading with its entities and backslash escapes decoded (`text_file.rs`).

**Test.** `escapes_and_control_codes_are_decoded` in `crates/sealdex-extract/tests/extract/text_files.rs`.
