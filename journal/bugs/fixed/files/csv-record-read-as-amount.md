# A CSV record was read as one amount

Found by a model tester.

**How it showed.** Under the header `item,hours,rate`, `$500` missed the record `Retainer $500,120,350`, and `$500,120,350` found it.

**Cause.** `delimited.rs` took a line with a space, whose commas are all in amounts, for a sentence.

**Fix.** The first record under a header that begins the text is displayed as fields. It and every later such line may be a record or a total, and [has both readings](amount-after-first-line-is-split.md).
A sentence that follows no record and ends with a word keeps only its amount.

Variants of that file then showed that a line end in a quoted field ended the table, so later records kept their numbers joined. Such a field now continues its record.

**Tests.** `only_the_fields_of_a_record_are_separated` in `delimited.rs`, and `a_record_that_resembles_a_sentence_has_its_fields` in `crates/sealdex-extract/tests/extract/two_readings.rs`.
