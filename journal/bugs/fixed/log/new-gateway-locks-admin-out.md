# A new gateway locked the admin out after a key replacement

Found by a model tester. It came from the fix for [a replaced key that stayed valid](../access/replaced-admin-key-stays-valid.md).

**How it showed.** An operator wrote a new key into every `api.key`, ran `sealdex bundle gateway`, and started that gateway before restarting the others. Both keys got 401 for good.

**Cause.** The bundle's `api.key` is as old as its `gateway.json`, so it counted as a copy. A copied key that differs from the recorded one retires both.

**Fix.** `bundle gateway` writes the time of the edit and the key's hash into `gateway.json` as `admin_key_edit`, and the gateway registers that time if its key has the hash. File times would not survive
the copy to the gateway's machine. The edit counts only if every file of the deployment directory that has this key shows one, so rewriting one file with the old key, or copying the directory, proves nothing.
`bundle server` rewrites each `gateway.json`, and so records the edit there first. The rules of the stored history are unchanged: a key that it lists as replaced stays so.

**What was rejected.** Letting a gateway that replaces its own key revive one that a conflict has retired. A rollback could then revive a stolen key, and it does nothing if the only other gateway is the stolen one.

**What remains.** Without evidence of an edit both keys are still refused until a third is written, as when the deployment directory was copied after the edit. That looks the same as a copy with an old key.
An old key that no gateway has ever recorded passes for an edit if every file with it is rewritten, as it already did in a gateway's own bundle.

**Cost.** `gateway.json` has a further optional field.

**Tests.** `crates/sealdex/tests/cli/admin_key.rs`.
