# A byte order mark becomes part of the passphrase

Found by a model tester.

**How it shows.** A key is protected with a `SEALDEX_PASSPHRASE_FILE` that begins with that mark. The visible passphrase is then
refused as wrong.

**Cause.** `read_passphrase` keeps the mark. `read_api_key` does too.

**Fix.** Both strip it, as does the command line for its API key. A key that does not open is tried once more with the mark before the passphrase, so existing keys open too.

**Cost.** A wrong passphrase takes two key derivations.

**Test.** `byte_order_mark_is_no_part_of_a_passphrase` and `key_that_was_protected_with_a_byte_order_mark_opens_without_it`.
