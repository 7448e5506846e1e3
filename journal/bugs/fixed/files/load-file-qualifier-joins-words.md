# The qualifier of a Concordance load file joins the words of its fields

Found by a model tester.

**How it showed.** A Bates number in a `.dat` file was indexed as `þOST000017þ`, without a warning. A file with short fields was taken for binary, with one.

**Cause.** The qualifier `þ` is a letter, and the delimiter U+0014 is a control character.

**Fix.** If a text has a delimiter between two qualifiers, `load_file.rs` adds a reading without the qualifiers at the ends of its fields.
An Icelandic `þ` inside a field stays. Such delimiters no longer count as a sign of binary data.

**Cost.** The text of a load file is indexed twice.

**Tests.** `qualifiers_of_a_load_file_are_no_part_of_its_words` in `crates/sealdex-extract/tests/extract/reading_order.rs`.
