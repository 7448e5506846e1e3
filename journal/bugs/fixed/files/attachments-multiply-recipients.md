# Expanded attachments multiply the recipients of their message

A model tester found this.

**Symptom.** A message of 1 MB with 20,000 recipients and 1,000 attachments became gigabytes of index.

**Cause.** Each attachment inherits all recipients, and nothing bounded the product.

**Fix.** Above 4 MiB, or 16 times the message, it stays whole with a warning. Fewer recipients would have narrowed the walls on
them.

**Test.** `message_stays_whole_if_its_attachments_would_multiply_its_recipients` in
`crates/sealdex-extract/tests/extract/attachments.rs`.
