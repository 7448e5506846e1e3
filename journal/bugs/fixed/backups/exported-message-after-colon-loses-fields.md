# An exported message lost its sender and date after a line with a colon

Found by a model tester.

**How it showed.** In a text export, `from:` and `date:` missed the message after `Attached are the drafts:`, after the heading
`Document ACME0002 (native):`, or after the empty field `Original Path:`. There was no warning.

**Cause.** To recognize a quotation in any language, `mail_syntax.rs` took every line of three words and a colon for its introduction.

**Fix.** Such a line is only a possible introduction, unless it speaks of mail or is a forwarding banner. A Bates number, an empty field after
another field, and a form feed introduce nothing. Neither does a possible introduction if the next message is not older than the previous one, since no message quotes a later one.
What remains is truly ambiguous: an export that is sorted newest first has the same bytes as a message that quotes an older one. That is read as a quotation, with a warning, so holds cover the file.

**Rejected.** A `Message-ID` is no sign of an export, because pasted headers have one too.

**Test.** `crates/sealdex-extract/tests/extract/two_readings.rs`.
