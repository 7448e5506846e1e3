# A member keeps a label that a concurrent import removes from its container

Found by a model tester. **This is still open.**

**How it shows.** One gateway adds a label to a container while another imports a new version of it without that label. Both get 200. The container and its new members lack the label, and the surviving
members keep it. That happened in 2 of 200 random rounds, both of which also deleted a member. No member lost a label that its container has.

**Cause.** Not investigated.

**Test.** None in the project, because the race is rare.
