# A gateway with a wrong key adopts the log of 0.1.0

Found by a model tester.

## Symptom

After an upgrade, the first gateway had another master key and reached only the leader. It committed the first checkpoint, and no gateway could read the data afterwards.

## Cause

A failed key check counted only if a second server answered. Otherwise the code fell through to the adoption.

## Fix

Without a second opinion, the gateway neither adopts nor exits, and tries again.

## Test

`log_of_another_key_is_not_adopted_without_a_second_opinion`.
