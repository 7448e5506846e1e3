# A head from another gateway does not stop a rollback

Found by a model tester.

## Symptom

Gateway 2 had received the head of an acknowledged batch. The writer and both holders crashed, and one returned with an old disk. The servers overwrote the batch, and after its restart gateway 2 served the old state.

## Cause

Received heads were in memory only, and were never reported to servers.

## Fix

The head file, now of version 2, keeps the latest received head. The gateway reports the later of the two entries, and waits up to 25 ms for the fsync before it answers the exchange. Waiting without a bound would make writers mark it as slow and stop waiting at all.

Cost: with several gateways, each exchange that brings a new head adds an fsync on the receiver.

## Test

`received_head_outlives_a_restart_of_the_gateway`, and `slot_of_the_previous_version_keeps_its_head` for the migration.
