# Two transfers can wait for each other's memory

Found by a model review. **This is still open.**

**How it shows.** Not reproduced. By reading, both stall until one fails after 30 s.

**Cause.** A transfer's share of the memory budget grows while it is held.

**Fix to try.** Let the later of two growing transfers fail at once.

**Test.** None: no schedule that causes it has been built.
