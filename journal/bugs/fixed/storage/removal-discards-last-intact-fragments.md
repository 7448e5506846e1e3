# A removal discards the last intact fragments of an object

Found by a model tester.

## Symptom

One bit changed in the fragments of a minority, and no read had met it. After the removal of two intact servers, the object was lost.

## Cause

The removal counted the holders in the catalog. Nobody read the object if they were enough.

## Fix

Gateways read and authenticate every object's fragments while a server is leaving, encode it again if the remaining servers hold too few right ones, and report 64 ranges of IDs to the leader. The leader keeps those in memory and finishes only with all of them.

Rejected: a scrub on each server misses wrong fragments with valid checksums. Marking every object as unverified would double the object table in snapshots, and change how released logs replay.

My first version also read from the leaving server. A second model tester showed that its stalled disk then cost a timeout for each object.

Cost: a removal reads all fragments once. An object that is already lost blocks it, with a warning that names the object.

## Test

The two `removal_repairs_...` tests in `safe_losses.rs`.
