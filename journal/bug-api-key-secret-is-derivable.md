# An API key's secret follows from a backup, the master key and a guessable `Idempotency-Key`

Found by a model review. **This is still open.**

**How it shows.** Not reproduced. By reading, a backup has the key's salt and the hash of the creating admin key, which with the
`Idempotency-Key` give the live secret. The product's own clients send random keys.

**Cause.** `scope_idempotency_key` uses the same hash of the caller's secret that the directory stores, and `derive_api_key`
adds only the stored salt.

**Fix to try.** Scope with another derivation of the caller's secret, or leave salts out of backups.

**Test.** None: it needs a reader of decrypted backups, which no interface offers.
