# The authenticated log

## Problem

In 0.1.0 a gateway believed its leader. By reading the code: the leader could drop, repeat or reorder
updates, shorten the list of deletion deltas in a whole state, substitute a setting that had lost its race, name itself as the only
voter, or report a commit that never happened. Any server certificate could drop every fragment of every object.

## Options

All were compared on paper unless a figure says measured.

| Question | Rejected | Chosen |
|---|---|---|
| How to authenticate a command | Ed25519, so that honest servers refuse forgeries: an estimated 30 µs on every server for each update, in the serial apply loop | A keyed BLAKE3 tag. A forgery that reaches honest servers is removed afterwards by `Restore`, which is a compare-and-swap on the forged digest |
| How to accept a whole state | An incremental commitment in every command: it needs a Merkle form of each table | A checkpoint command with the hash of the state. Servers keep that state and replay commands onto it, so they need not know its index in advance |
| When to checkpoint | At every seal: an idle cluster would keep commands forever, and an import would hash the state for each publication | By bytes of commands, or after a minute |
| Replays | Sequence numbers for each gateway: they miss a user's retry through another gateway | The servers' window of request IDs became part of the hashed state |
| A lone leader that forks a gateway | Rolling the gateway back: its decrypted snapshots only move forward | Apply only what a majority has applied |
| A fork older than the 65,536 kept digests | Sparse older digests: a stored head is at an arbitrary index | The state keeps each author's commands after the last head that it signed |
| Migration of the write-ahead log | Rewriting it | A marker where format 5 has `first_index`. Commands of format 5 are not hashed, because another server may have them in its snapshot |
| Preventing a second adoption | A flag in the gateway's bundle: a gateway must work from its original bundle | The version byte of every later ciphertext, the head file, and the other servers |
| Reading around wrong fragments | A tag on each fragment: repaired and released objects would have none | Random sets of `k` fragments. This was too slow for the largest minorities of large clusters: see [wrong fragments](../storage/wrong-fragments.md) |

## Wrong guesses

- Tags alone seemed enough. But a leader may append a valid *server* command for one gateway only, after which that gateway
  refuses the honest majority forever. That forced the confirmation by a majority.
- openraft sends a commit index to followers at once, so the confirmation looked free. Our network layer suppressed those
  messages, and a lone update waited for the next heartbeat.
- Finding the request ID in the chain seemed to prove a commit. The leader can put a command of its own under that ID, so IDs
  with and without a tag are now separate.
- Refusing newer ciphertext seemed to make a second adoption harmless. A model review showed, with tests, that adoption was a
  signing oracle: servers gave a client without a head an emptied state with the true digests, and a running gateway then accepted that
  checkpoint. Adoption now discards the earlier digests, and gateways remember which adoption they descend from.
- The first audit blamed a leader after one comparison. A follower can apply a command before its stalled leader does, so a finding must now persist.
- A verification that compared only layouts could be delayed and applied after a server had restored an equal layout whose
  fragments were gone. It now names the index of the change. Likewise, fragments stored under a closed session could be deleted by a delayed order.
- Blaming the holders that differ from a decoded *range* would accuse honest ones: a set can contain wrong fragments that do not affect that range. Only a whole authentic object assigns blame.

## Cost

Measured in the development profile on a shared machine with a load average of 75 on 32 cores; ranges of five runs, with full windows.

| Step | Cost |
|---|--:|
| Tagging an update of 1,094 bytes | 4.1 to 4.5 µs, and 80 more bytes |
| Verifying and applying it on a gateway | 5.9 to 6.4 µs |
| Copying a state of 13 MB for a checkpoint, under the replica's read lock | 2.8 to 11.7 ms |
| Hashing that copy on a blocking thread | 30 to 33 ms |

### The rounds after a commit

A writer runs a barrier, and then fsyncs its head while it tells the other gateways. Witnesses that had not applied
the commit yet forced a second round trip in that barrier. Measured with 21 servers in one process on one disk, sequential
puts, the variants interleaved; ranges of three runs of 200 puts each, on the same shared machine:

| Witnesses | Puts with a second round | Witness calls for each put | Median ms |
|---|--:|--:|--:|
| answer at once | 133 to 143 | 15.7 to 16.5 | 7.1 to 8.5 |
| wait for the writer's index (chosen) | 1 to 8 | 12.4 to 13.0 | 7.3 to 8.3 |
| are those that the leader names as having stored the entry | 80 to 98 | 14.1 to 14.8 | 6.9 to 8.4 |
| both | 4 to 7 | 12.2 to 13.1 | 6.5 to 8.4 |

Over loopback the times are within the noise. The leader's hint adds nothing measurable to waiting, but it should with separate disks: 20 of 23
arbitrary witnesses wait for about the 87th percentile of their fsyncs. It is in `experiments/replica-hints.patch`, together with an unmeasured
change that skips the exchange with a gateway that has already reported the head.

Rejected on paper: storing and sending the leader's claimed head during the barrier. One false claim would then stop the
other gateways, and after a crash the writer too.

## Do the tests notice a missing check?

`cargo test -p sealdex-client --lib lying_log` edits the replies of real servers. With `-- --ignored` it also gives 1,000,000 randomly
edited syncs, each with a consistent chain, directly to the verifier (33 s). None left contents that the true log never had.

Each check below was disabled by itself, and the named test failed. The two marked ones passed at first, because a
later check made the search fail anyway; they now also assert that the state was not installed.

| Disabled check | Failing test |
|---|---|
| A command's tag | `commands_are_refused::alter_command` |
| The kinds of untagged commands | `commands_are_refused::forge_command` |
| The author's head | `commands_are_refused::omit_command`, `reorder_commands` |
| New request IDs | `commands_are_refused::replay_command` |
| Commands lead to the head | `commands_are_refused::withhold_commands_under_the_true_head` |
| The state's hash | `state_is_refused::shorten_deletions`, `setting_that_lost_its_race_is_refused` |
| The checkpoint's tag | `state_is_refused::forge_checkpoint` |
| Ciphertext versions at adoption | `altered_state_is_not_adopted_...` |
| Servers compare the first checkpoint | `first_checkpoint_of_an_altered_state_...` |
| No witness is ahead | `running_client_recovers::withhold_last_commands` |
| A majority of the verified members | `running_client_recovers::withhold_commands_as_the_only_voter` |
| Confirmation before applying | `running_client_recovers::fork_with_a_server_command` |
| Witnesses name the leader | `follower_that_claims_the_highest_term_...` |
| A witness's certificate | `server_cannot_witness_for_another` |
| The stored entry is the witnesses' lowest | `leader_cannot_make_a_client_demand_...` |
| The commit is in the chain; separate request IDs (two checks) | `update_is_not_acknowledged_on_the_word_of_the_leader` |
| A reused request ID is in the chain | `request_does_not_count_as_applied_...` |
| A whole state has the stored head (marked) | `reader_refuses_the_checkpoint_of_another_branch` |
| A whole state has the own last command (marked) | `writer_refuses_the_checkpoint_of_another_branch_...` |
| The log is not shorter; peers compare digests (two checks) | `fork_is_refused_by_the_writer_...` |
| Other gateways' heads | `gateway_without_a_head_learns_...` |
| Heads are sent before an acknowledgment | `writer_tells_the_other_gateways_...` |
| `Restore` | `forged_command_that_honest_servers_have_applied_is_removed` |
| Its compare-and-swap | `restore_does_not_change_a_log_...` |
| The gateway checks listed garbage | `only_a_gateway_orders_deletions_...` |
| The verified layout is kept; parity (two checks) | `object_survives_a_repair_with_wrong_data_or_wrong_parity` |
| The session of repaired fragments | `fragments_that_a_delayed_order_could_delete_...` |
| The index of the change | `state_keeps_the_verified_fragments_...` |
| Decoding from other holders | `object_is_read_although_the_largest_minority_...` |
| Servers' permissions | `server_changes_only_its_own_files_...` in `sealdex-server` |

Only [one test](../../bugs/open/forged-term-stops-log.md) breaks the Raft protocol towards another server. The other test servers lie to gateways, and put forged commands in the log.
