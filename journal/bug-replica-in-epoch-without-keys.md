# A lying majority may leave a gateway in a key epoch whose keys it lacks

Found by a model review. **This is still open.**

**How it shows.** Not reproduced. By reading, such a gateway would go on with the keys of another epoch.

**Cause.** `check_keys` in `log/verified_sync.rs` checks only the end of a reply, although `apply_commands` may stop earlier,
and `follow_state` returns silently without keys.

**Fix to try.** Check the keys at each rotation command, and make `follow_state` fail.

**Test.** None: no reply that causes it has been constructed.
