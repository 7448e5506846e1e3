# A gateway that missed a rotation and the removal of most servers blamed the leader

Found by a model tester, by reading.

**How it showed.** A client knew servers 1 to 3. Servers 1 and 2 were replaced and the master key was rotated. The client then reported that no majority confirmed the leader, instead of the missing key.

**Cause.** It cannot verify a checkpoint under the new key. It put that down to a rotation only if a majority of the members that it knew said so, and otherwise quarantined the leader and asked the servers to depose it.

**Fix.** A majority of the servers that answer suffices. While an honest majority answers, it outvotes the liars. Otherwise no other leader could be elected, and the request gets 503 either way.

**Cost.** If only liars answer within a second, that request's error names the key. Removed servers that were not stopped still answer with the old key. If they are half of those that answer, the client blames the leader as before,
because it sees the same replies from a lying leader and honest followers.

**Test.** `client_that_missed_a_rotation_and_the_removal_of_most_servers_blames_no_leader` in `sealdex-client`.
