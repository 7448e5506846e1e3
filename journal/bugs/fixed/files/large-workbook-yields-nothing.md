# An XLSX past a limit yielded no text at all

Found by a model tester.

**How it showed.** A workbook of 200 KB with a cell in the last column of each row gave "the parser failed", and no word.

**Cause.** The library writes a tab for each empty cell, and all text was one event, which exceeded the longest line of the
worker's output. It refuses a sheet of over 512 MiB.

**Fix.** Text is sent in events of at most 32 MiB. A workbook with over a million empty cells is compacted first. If its
sheets exceed 512 MiB or the library fails, `cells.rs` reads the stored values in the first 256 MiB of each, with a warning.

**What failed, and what remains.** Collapsing the tabs afterwards would not help, because the library counts them against its
own limit. Its notice about padded rows concerns a model that is not used, and no longer gives a warning.

**Cost.** Several sheets of over 512 MiB in all lose their number formats and names.

**Test.** `crates/sealdex-extract/tests/extract/size_limits.rs`, and `text_that_exceeds_one_line_of_the_worker_is_read` in
`crates/sealdex/tests/extract.rs`.
