# A heading of a text export hid its message's sender and date

Found by a model tester. The fix of [lost fields after a colon](exported-message-after-colon-loses-fields.md) caused it.

**How it showed.** `from:` missed the message after `Original Message 2 of 20:` or `Forwarded messages, exported from Inbox:`, without a warning.

**Cause.** `classify_introduction` took the words of a forwarding banner for a certain quotation before it looked for a counter or a word of an export.

**Fix.** A line with either is a heading, [unless it may be a forwarding banner](dated-forward-supplies-fields.md). If it also points ahead, as `The following messages were exported:`, it is a possible introduction:
a later message supplies its fields, and any other gives a warning.

**Test.** `a_heading_that_names_an_original_or_forwarded_message_keeps_its_fields` in `crates/sealdex-extract/tests/extract/two_readings.rs`.
