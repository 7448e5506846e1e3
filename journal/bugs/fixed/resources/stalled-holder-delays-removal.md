# `node remove` waits for a timeout at every object while a remaining server stalls

Found by a model tester.

**How it shows.** The reads of server 4 of 5 block. `node remove 5` has not finished after 45 s with 282 objects, against 0.8 s without the fault.

**Cause.** A side effect of checking every object before a removal. The check waited for the reply of each remaining holder.

**Fix.** A holder that has failed a read is left out of the following checks for as long as the others suffice. That alone did not
end the script in time, so small ranges of objects are now checked together, and their timeouts overlap.

**Test.** `removal_stops_asking_a_remaining_server_whose_reads_fail` in `crates/sealdex-client/src/tests/safe_losses.rs`.
