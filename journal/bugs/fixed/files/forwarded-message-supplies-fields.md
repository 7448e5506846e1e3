# A message that a text only quotes supplied `from:`, `to:` and `date:`

Found by a model tester.

**How it showed.** In a text file, the headers after "Begin forwarded message:", "-----Original Message-----", "See the email
below:" or an introduction in another language than English became fields.

**Cause.** The fix for exports recognized a quotation only by a short list of English words and a colon.

**Fix.** `introduces_quotation` also accepts the forwarding banners of common languages, and any line of three or more words that
ends with a colon, unless it is a counter such as `Message 2 of 20:` or names an export or a folder.

**Cost.** It remains a guess. A message after another heading of three words and a colon is taken for a quotation, and one after a
shorter unknown introduction supplies fields.

**Test.** `a_forwarded_message_supplies_no_fields_in_any_language` in `crates/sealdex-extract/tests/extract/lookalikes.rs`.
