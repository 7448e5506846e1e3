# Stalls whose cause is not established

Found by a model review. **This is still open.**

**How it shows.** Each was seen once. A gateway that was cut off for 17 s during a server's removal served no update for three
minutes. An emptied server took 56 s to rejoin. A purge timed out after 30 s. Searches stalled for up to 1.9 s in a large
rotation. Puts took up to 88 s under overload with faults.

**Cause.** Unknown. The likely cause of the first was fixed in `log/sync.rs`, and 8 of 8 directed trials then passed. The second
did not recur in 600 rounds, nor the third in 5,800 runs.

**Fix to try.** Keep the logs of the next occurrence, and replay its schedule.

**Test.** None: none of them can be reproduced.
