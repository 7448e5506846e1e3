# A clause number in words or in another script was indexed as digits

Found by a model tester.

**How it showed.** Chinese article numbers, Russian letters and ordinal words above twenty were not found.

**Cause.** Every format but the Latin ones fell back to digits, silently.

**Fix.** `office/numerals.rs` writes English words up to 3,999, and the Chinese, Japanese, Korean, Russian, Hebrew, Arabic
and Thai formats. Any other format gets a warning, and so do words and ordinals in a DOC or DOCX whose default language is
not English.

**Test.** `crates/sealdex-extract/tests/extract/clause_numbers.rs`.
