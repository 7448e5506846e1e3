# PDF gets no date or a wrong date without a warning

Found by a model tester.

**How it showed.** A creation date without `D:` or only in XMP (PDF 2.0) gives no date. `D:2031-03-04` gives 1 January. ISO and
written dates are lost too.

**Cause.** `pdf/objects.rs` uses hayro, which returns nothing without `D:` and substitutes 1 for an unreadable month or day.

**Fix.** `pdf/dates.rs` reads the raw string, with or without the prefix, then ISO and written forms, then XMP. An invalid or
ambiguous date gives a warning. hayro does not expose the trailer, so its `/Info` reference is found in the bytes.

**Test.** `creation_date_is_read_in_any_form_or_reported` in `crates/sealdex-extract/tests/extract/pdf_layout.rs`.
