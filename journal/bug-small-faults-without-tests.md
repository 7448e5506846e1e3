# Small faults that have no test yet

Found by model testers and a model review. **These are still open.**

| How it shows | Cause |
|---|---|

**Test.** None has been written.
