# Small faults that have no test yet

Found by model testers and a model review. **These are still open.**

| How it shows | Cause |
|---|---|
| By reading, closing an upload report on the page after a sign-in has expired cancels running downloads | That reload does not wait for them |

**Test.** None has been written.
