# An attachment that is produced without its message has the search fields in the load file

A model found this while fixing [the headers of messages](../fixed/files/load-file-misstates-headers.md). **Open.**

**Symptom.** The attachment's `TO` includes the `Delivered-To` address of its message. By reading, a file that only contains messages, such as an attached ZIP file,
has their senders and recipients.

**Cause.** A production parses the headers of the messages that it hands over. Any other document has only its search fields.

**Proposed fix.** Store the own headers with each member. Reading the message instead would show servers the family, and it may be deleted or walled.

**Test.** `test_attachment_without_its_message_has_no_relay_recipient` in `tests/known_bugs/test_load_files.py`.
