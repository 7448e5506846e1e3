# `status` counts a server that cannot write or follow the leader

Found by a model tester.

## Symptom

With one full disk among three servers, or a follower cut off from its peers, `status --check` passed and one more loss stopped the cluster.

## Cause

A server counted if it answered the gateway and its log files had their lengths.

## Fix

It counts only if it can write its log and new files, has just heard from a leader, and has the gateway's head. The status names the `fault` of any other.

## Test

`server_that_the_leader_does_not_reach_counts_as_lost` and `server_with_a_full_disk_counts_as_lost`.
