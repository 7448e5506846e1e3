# HTML with an element before `html` was read as XML

Found by a model tester.

**How it showed.** In an export named `.xls` or `.doc` that began with `style`, markup matched, and words that tags interrupt
were missed.

**Cause.** Only four elements could precede `html`, and XML had no reading as HTML.

**Fix.** The usual elements of HTML and the header of an EDGAR filing can precede it. Any other XML with an `html` element is
also rendered as a page.

**Test.** `a_page_after_another_element_is_rendered` in `crates/sealdex-extract/tests/extract/markup_readings.rs`.
