# Failed gateways delay all writers, and the delays add up

Found by a model review. **This is still open.**

**How it shows.** When a gateway dies while it publishes an import, conditional updates wait for about 3 s. Successive failures
gave waits of 36 and 42 s in fault campaigns. A directed run saw only the 3 s.

**Cause.** By reading, updates wait for the expiry of each dead gateway's session in turn, and each new leader restarts those
timers (`log/sessions.rs`, `update/conditional.rs`).

**Fix to try.** Let a waiting update close the session of a silent publisher, and carry the timers across elections.

**Test.** None: no known schedule gives the long waits, and a test of the short one would assert speed.
