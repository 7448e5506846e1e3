# A mailbox with `Content-Length` is split inside a body

A model tester found this.

**Symptom.** The rest of a message that quotes an envelope line became a message of the quoted sender, without its attachment and
its walls.

**Cause.** `read_messages` ignored the header.

**Fix.** It counts if it ends exactly at a separator, and the first section is not complete by itself. Pieces that are already
stored stay, with their IDs, labels and deletions.

**Test.** `content_length_delimits_a_body_only_if_it_ends_at_a_separator` in `crates/sealdex-extract/tests/extract/splitting.rs`.
