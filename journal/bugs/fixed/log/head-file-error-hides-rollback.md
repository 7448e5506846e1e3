# One failed read or write of `head` hides a rollback

Found by a model tester.

## Symptom

After one EIO on the file, a gateway served the state of servers that had all been rolled back.

## Cause

Every read error counted as a missing file, and a failed write as done. The servers' `heads` file was read in the same way.

## Fix

A read error fails the start, which the gateway repeats. A write is tried three times before an acknowledgment goes on, and then every 100 ms. A server tries its file three times before it counts as damaged: exiting would let one bad sector stop it for good.

## Test

`unreadable_file_is_an_error` and `failed_write_is_repeated_without_another_change`. The servers' three attempts have no test.
