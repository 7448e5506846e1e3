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

A model review then found that an old key which is copied or mounted afresh has the later time, and displaced the new one. Equal times kept both. Now the later
key stays valid only if it was written over a second after its bundle's `gateway.json`, which shows an edit. Otherwise the order is unknown, and both keys are refused until
another key is written. An old `api.key` that is rewritten alone, on a gateway that has recorded no key yet, equals an edit in everything that a gateway can see.

That second was wrong for a script that starts a new bundle, stops it and replaces the key at once: on an idle machine, both keys were refused. A key also counts as edited if its
file is older than the data directory, and was written after that was created.

## Cost

Gateways cannot have different admin keys at once. The stored history has a further field.

## Tests

`of_two_admin_keys_without_a_history_the_older_is_refused`, `key_counts_as_edited_if_it_is_rewritten_after_a_start_but_not_if_it_is_copied`, `a_copied_admin_key_does_not_stay_valid_by_its_file_time` and `a_new_admin_key_is_recorded_once_the_servers_accept_writes`.
