# Small faults that have no test yet

Found by model testers and a model review. **These are still open.**

| How it shows | Cause |
|---|---|
| `update-by-query` on a record above 128 MiB changes all its documents and then returns 504, in 2 of 2 runs | Its own update has filled the tail |
| By reading, closing an upload report on the page after a sign-in has expired cancels running downloads | That reload does not wait for them |

**Test.** None has been written.
