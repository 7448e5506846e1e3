# A replaced admin key stayed valid on other gateways

Found by a model tester.

## How it showed

A gateway started with a new `api.key`, either for the first time after an upgrade or while the servers' disks were full. The other
gateway accepted the old key from then on.

## Cause

A key counted as replaced only if the same gateway had recorded it before, and a failed write of that record was not retried.

## Fix

The write is retried each second. Each gateway also records when its `api.key` was written, and of two different keys the later
replaces the earlier. The order of the starts cannot decide, because either gateway may start first. Refusing both keys would lock
the admin out after a correct replacement.

File times can be wrong, as for an old key that is mounted afresh at each start. Then the new key gets 401 and its gateway logs an
error, so the failure is visible, and another new key on that gateway replaces both.

## Cost

Gateways cannot have different admin keys at once. The stored history has a further field.

## Tests

`of_two_admin_keys_without_a_history_the_older_is_refused` and `a_new_admin_key_is_recorded_once_the_servers_accept_writes`.
