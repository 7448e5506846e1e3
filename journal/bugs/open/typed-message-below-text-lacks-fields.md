# A message in Outlook's layout lacks its fields below other text

Found by a model tester. **Open. No fix was built.**

**How it shows.** A text file has `From:`, `Sent:`, `To:` and `Subject:` without any transport header. Its words are indexed, but `from:`, `to:` and `date:` miss it without a warning
if it follows the lines of a cover sheet, or another message and a form feed. So does a file with neither `@` nor an extension.

**Cause.** Only a transport header, such as `Message-ID`, begins a message below other text. Outlook quotes the earlier messages of a thread in the same layout, also at the top of a page,
and a quotation must supply no fields.

**Plan.** Read such a block as a message if no sentence precedes it, or if it follows a form feed and is later than the message before it.

**Test.** `test_message_in_outlooks_layout_below_a_cover_sheet_has_its_date` in `tests/known_bugs/test_misreadings.py` is expected to fail.
