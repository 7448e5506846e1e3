# The bytes of a container were served with a deleted member

Found by model testers.

**How it showed.** After a member's deletion, the file was added again. A reader downloaded the deleted member with it during the expansion, and permanently if a hold or an unreadable member kept the bytes.

**Cause.** Only restricted callers were tested against the members.

**Fix.** While a split may find a deleted member, nobody gets the bytes. Bytes that it has to keep are marked as withheld, and neither downloads nor exports return them. The mark needs cluster version 11,
after which one pass sets it on each container that has fewer members than its bytes.

**Test.** `bytes_with_a_deleted_member_are_never_served_and_outlive_a_held_one`.
