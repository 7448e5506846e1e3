# The versions of a scanned redline displaced later pages, and matched deletions

Found by a model review of [their fix](scanned-redline-joins-words.md). No release had either bug.

## Timeouts

**Cause.** The three more passes used the file's 4 hours of OCR, so at 5 s a pass, 720 pages with lines would exhaust it instead of 2,880. They also used the 20 s of a text for display, which never shows them.
With a stand-in for tesseract that takes 3 s, a debug build charged the parser's 120 s with 0.19 s for such a page, and 0.12 s for another. Scans of those lengths were not run.

**Fix.** The versions have an OCR timeout of their own, and a text for display skips them. Each image for OCR adds 0.1 s to the parser's timeout, and the operating system's limit on its CPU time is doubled.
On 11 pages with true or false lines, no word of `b6d62bf` or `ecb3858e` is missing.

**Cost.** A file can take 8 CPU hours of OCR, and one with many images 20 minutes of parsing instead of 10.

**Tests.** `crates/sealdex-extract/tests/extract/ocr_timeouts.rs`. Both tests of timeouts fail without the fix.

## Deletions

**How it showed.** A struck `Lessor` was also read as `Lesser`, and a false line made `wary` of `weary`. A deletion by query for those words would take the file.

**Cause.** A record does not say which reading has a word.

**Fix.** A file with the warning of struck text matches a deletion only by its labels, its fields and its dates. The dry run lists it in `excluded_ids`. That warning is exempt from the limit of 20.

**Cost.** Such a file is also kept if it does have the word. A deletion by words reads the records of its matches with a warning once more.
A word that OCR misreads in its ordinary passes still counts for a deletion, as in every release.

**What the fix missed at first.** A model tester found both. A small picture had versions but no warning, so a deletion took its message by a guessed word. And a deletion by a label without a name,
or by a quoted file name, kept the file. A logo with a false line now gives its message a warning too.

**Tests.** The three that begin with `test_deletion` in `tests/known_bugs/test_files.py`.
