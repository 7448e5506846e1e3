# A majority never restarts if one of its servers missed the growth

Found by a model tester.

## Symptom

Server 3 of 3 was down while 4 and 5 were added. Then 1 and 2 were lost. Servers 3, 4 and 5 elected no leader.

## Cause

Server 3 asked only its seeds and its own configuration for reports. Only a leader announced addresses, and there was none without this vote.

## Fix

A request for a report carries the sender's address, and a gateway's head report carries the members' addresses. A server keeps the newest configuration that it has been told, so one lost reply does not return it to the old quorum. Gateways send members and never seeds, which may be removed servers with a second log.

## Test

`majority_restarts_although_one_of_its_servers_missed_the_growth`.
