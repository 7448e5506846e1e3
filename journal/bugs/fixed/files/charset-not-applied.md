# Text was decoded in the wrong character set without a warning

Found by a model tester.

**How it showed.** One stray byte garbled a whole line of UTF-8. Mail in `unicode-1-1-utf-7`, `ISO-2022-JP-2` or `ibm437`,
RTF with `\fcharset0` in a Cyrillic document, and a non-Unicode MSG lost their non-ASCII words.

**Cause.** An invalid line was decoded wholly in a guessed code page, and an unknown label fell back to a guess. RTF and MSG
each trusted one of two hints.

**Fix.** Such a line is also read as UTF-8, and is displayed so if it is mostly UTF-8. `charset.rs` resolves aliases and code
page numbers. An unsupported set, or bytes that are invalid in the declared one, give a warning. RTF is indexed in both code
pages, and MSG in those of its script, its locale and its internet code page.

**What failed, and what remains.** HZ, ISO-2022-KR and the Korean and Chinese parts of ISO-2022-JP-2 are reported and not
decoded. The MSG inputs are built by the tests; Outlook was not run.

**Cost.** Text in a legacy multibyte encoding gets one more reading, of nonsense.

**Test.** `crates/sealdex-extract/tests/extract/charsets.rs`.
