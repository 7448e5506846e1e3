# A gateway without a head can delete the files of the newest updates

Found by a model review. **This is still open.**

**How it shows.** Not reproduced. By reading: all servers show an old prefix of the log to a gateway without a head, the writer
of the last updates has vanished, and that gateway collects their files as garbage.

**Cause.** Heads are deposited on the servers up to 2 s late, and reach the disk up to 5 s later (`log/head_exchange.rs`,
`servers/garbage.rs`). Only a deposit proves that the log is longer.

**Fix to try.** Deposit a head before acknowledging an update that references a new file, or delete a file only long after it
was first seen unreferenced.

**Test.** None: nobody has built the schedule, which needs every server to lie within those seconds.
