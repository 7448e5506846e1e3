# A message in Outlook's layout lacks its fields below other text

Found by a model tester.

**How it showed.** A text file has `From:`, `Sent:`, `To:` and `Subject:` without any transport header. `from:`, `to:` and `date:` missed it without a warning
if it followed a cover sheet, or another message and a form feed. So did a file with neither `@` nor an extension.

**Cause.** Only a transport header, such as `Message-ID`, began a message below other text, because Outlook quotes the earlier messages of a thread in the same layout.

**Fix.** Such a block is a message if no sentence precedes it on the first pages, or if it begins a page and is no earlier than the message before it. Below one sentence, or earlier, it is a quotation with a warning.
Below an introduction or several sentences it is a quotation without one, as stored headers are.

**Tests.** `an_outlook_text_...` in `crates/sealdex-extract/tests/extract/typed_headers.rs`.
