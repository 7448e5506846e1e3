# `rotate-key` uses the keys of the gateway's start, whatever the files hold

Found by a model tester.

## Symptom

The operator replaced `next-master.key` and skipped the restart. The cluster switched to the discarded key, and no gateway could open it again. Without a restart between two rotations, the command rotated nothing and exited with 0.

## Cause

A gateway reads its key files only at its start.

## Fix

It records their hashes then, and refuses a rotation once one differs. Reading the keys again would need the passphrase, and the other gateways would still lack them.

## Test

`gateways_rotate_to_protected_keys_with_rolling_restarts`.
