# A forwarded message supplied its sender and date after a banner with a number

Found by a model tester. The fix of [export headings](export-heading-drops-message-fields.md) caused it.

**How it showed.** `from:` matched the quoted sender after `Forwarded at 10:42:` or `Forwarded from Human Resources:`, and `NOT from:` missed the file.

**Cause.** `classify_introduction` took a date or a time for a counter, an invoice number for a Bates number, and `Resources` for `source`.

**Fix.** A forwarding banner is a heading only with a counter such as `2 of 20` or an export's wording. With another number or a word such as `inbox` it is ambiguous:
a later message supplies its fields, and any other is a quotation, with a warning. So it is if a form feed follows `-----Original Message-----`.

**Test.** `a_forwarding_banner_with_a_date_or_a_reference_introduces_a_quotation` in `crates/sealdex-extract/tests/extract/two_readings.rs`.
