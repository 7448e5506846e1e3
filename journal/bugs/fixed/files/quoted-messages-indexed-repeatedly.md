# A series of quoted messages was indexed 32 times

Found by a model tester.

**How it showed.** A CSV export of 6 MB reached the limit of 64 MiB of text, so later phrases were lost. Digests got the
warning "nested more than 32 levels deep".

**Cause.** The body of the first quoted message held the others. It was indexed whole, and then guessed to be a message
again.

**Fix.** `series.rs` splits the text into messages in one pass, and none is guessed again. `Output::read_guessed` adds only
the passages of a guessed reading that the plain one lacks.

**What failed, and what remains.** Only stopping the recursion left every message but the first undecoded. The split ends at
a multipart message without its closing delimiter.

**Cost.** A guessed reading is held in memory until it is compared.

**Test.** `a_series_of_quoted_messages_is_indexed_once` and `every_message_of_a_series_is_decoded` in
`crates/sealdex-extract/tests/extract/quoted_mail.rs`.
