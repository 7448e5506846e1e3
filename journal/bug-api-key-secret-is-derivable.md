# An API key's secret follows from a backup, the master key and a guessable `Idempotency-Key`

Found by a model review. **This is still open.**

**How it shows.** A backup has the key's salt and the hash of the creating admin key, which with the `Idempotency-Key` give the
live secret. The product's own clients send random keys.

**Cause.** `scope_idempotency_key` uses the same hash of the caller's secret that the directory stores, and `derive_api_key`
adds only the stored salt.

**Fix to try.** Scope with another derivation of the caller's secret, or leave salts out of backups.

**Test.** `stored_entries_and_a_guessed_idempotency_key_do_not_yield_a_secret` in `crates/sealdex-gateway/src/access/caller.rs`,
marked `should_panic`.
