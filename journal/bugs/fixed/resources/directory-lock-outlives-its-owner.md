# A data directory stays locked after its owner has closed it

Found by a failure of `no_route_applies_after_its_retry` in CI.

## Symptom

A server in a test process refused its new data directory with "another server uses it".

## Cause

By reading: formatting had locked the directory, while another thread forked a parser. The child's copy of the descriptor kept the lock until its exec.
A server that runs as its own process forks nothing.

## Fix

The owner unlocks explicitly, which ends the lock for every copy.

## Test

`directory_lock_ends_although_a_forked_process_has_its_descriptor`.
