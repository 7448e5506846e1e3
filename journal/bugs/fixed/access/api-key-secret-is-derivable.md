# An API key's secret followed from a backup, the master key and a guessable `Idempotency-Key`

Found by a model review.

**How it showed.** A backup has the key's salt and the hash of the creating admin key, which with the `Idempotency-Key` gave the
live secret. The product's own clients send random keys.

**Cause.** `scope_idempotency_key` uses the same hash of the caller's secret that the directory stores, and `derive_api_key`
added only the stored salt. For a person it uses their ID, which is no secret.

**Fix.** The secret also depends on another derivation of the caller's bearer token, which is stored nowhere. Leaving salts out of backups
would have left them in the servers' files.

**Cost.** A retry under a later sign-in, or across the upgrade, gets 409 instead of the secret. Keys that the third release created stay
derivable from its backups, so the changelog says to replace those with a guessable `Idempotency-Key`.

**Test.** `stored_entries_and_a_guessed_idempotency_key_do_not_yield_a_secret` in `crates/sealdex-gateway/src/access/caller.rs`.
